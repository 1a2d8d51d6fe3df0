package client_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt/chain"
)

const (
	watchedContacts = 8
	answersWasted   = "answers were thrown away"
)

// postponed is what a busy log puts off, two times in three.
type postponed int

const (
	nothingPostponed  postponed = iota
	requestsPostponed           // as by the server that a request reaches
	partsPostponed              // each question about a user's label, as by the servers that hold those
)

// busyLog counts the questions of monitoring that it answers.
type busyLog struct {
	postponed postponed

	mu       sync.Mutex
	random   *rand.Rand
	answered int
}

// refusal returns nil for a request that is to be answered. whole says that it is no part of a batch.
func (b *busyLog) refusal(request *api.Request, whole bool) *api.Error {
	exposed := b.postponed == requestsPostponed && whole || b.postponed == partsPostponed && asksAboutAUser(request)
	if !exposed || b.random.IntN(3) == 0 {
		return nil
	}
	return &api.Error{Code: api.Overloaded, RetryAfter: time.Duration(2+b.random.IntN(14)) * time.Second}
}

func asksAboutAUser(question *api.Request) bool {
	named := bytes.Contains(question.Body, []byte("alice"))
	for i := range watchedContacts {
		named = named || bytes.Contains(question.Body, []byte(contactLabel(i)))
	}
	return named && question.Op != api.OpBatch
}

func (b *busyLog) network(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
	batch := request.Op == api.OpBatch && api.BatchMonitors(request.Body)
	if !batch && !request.Op.Monitors() {
		return deliver()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if refusal := b.refusal(request, true); refusal != nil {
		return nil, refusal
	}
	reply, err := deliver()
	if err != nil || !batch {
		b.answered++
		return reply, err
	}
	parts, _ := api.ParseBatch(request.Body)
	results, _ := api.ParseBatchResults(reply.Body)
	for i := range parts {
		if refusal := b.refusal(&parts[i], false); refusal != nil {
			results[i] = api.BatchResult{Err: refusal}
		} else {
			b.answered++
		}
	}
	reply.Body = api.AppendBatchResults(nil, results)
	return reply, nil
}

// phoneBeforeAMove returns a phone that last monitored a day before a move was declared, and has contacts to watch.
func (d *directory) phoneBeforeAMove(tune ...func(*client.Options)) *phone {
	p := d.phone(tune...)
	p.update("alice", "mine")
	d.sleep(8)
	p.monitor()
	for i := range watchedContacts {
		d.set(contactLabel(i), "key")
		p.expect(contactLabel(i), "key", 0)
	}
	d.sleep(1)
	d.declare()
	return p
}

func returnInTheMove(d *directory) {
	d.move("alice")
	d.pass(time.Hour, 40)
}

func returnAfterTheSeal(d *directory) {
	d.finish()
	d.sleep(30)
}

// busyReturn is a phone that repeats its monitoring until that succeeds.
type busyReturn struct {
	meanwhile func(*directory)
	patience  time.Duration // its MonitorPatience; zero for the default
	budget    time.Duration // of each call; zero for none
}

// answers returns how many questions the logs answer, over a few seeds.
func (r busyReturn) answers(t *testing.T, what postponed) (sum int) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Hour) // for the requests that the client has stopped waiting for
			d, log := newDirectory(t), &busyLog{postponed: what, random: rand.New(rand.NewPCG(seed, 1))}
			p := d.phoneBeforeAMove(func(o *client.Options) { o.MonitorPatience = r.patience })
			r.meanwhile(d)
			p.network = log.network
			r.persist(t, p)
			synctest.Wait()
			sum += log.answered
		})
	}
	return sum
}

func (r busyReturn) persist(t *testing.T, p *phone) {
	for range 1000 {
		var err error
		if r.budget == 0 {
			_, err = p.Monitor(ctx)
		} else {
			_, err = p.MonitorWithin(ctx, client.Budget{Time: r.budget})
		}
		if err == nil {
			return
		}
		if !errors.Is(err, client.ErrPaused) {
			time.Sleep(expectRefusal(t, err).RetryAfter)
		}
	}
	t.Fatalf("%s: the phone never finished", answersWasted)
}

// expectAtMost compares the answers of a busy log with those of one that refuses nothing.
func (r busyReturn) expectAtMost(t *testing.T, times int, what postponed) {
	t.Helper()
	needed, given := r.answers(t, nothingPostponed), r.answers(t, what)
	t.Logf("it took %d answers, against %d with no refusals", given, needed)
	if needed == 0 || given > times*needed {
		t.Error(answersWasted)
	}
}

func TestACallKeepsWhatABusyLogHasAnswered(t *testing.T) {
	for name, meanwhile := range map[string]func(*directory){"in the move": returnInTheMove, "after the seal": returnAfterTheSeal} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			oneCall := busyReturn{meanwhile: meanwhile, patience: time.Hour}
			oneCall.expectAtMost(t, 1, requestsPostponed)
			oneCall.expectAtMost(t, 2, partsPostponed) // an answer about an owned label can rest on a postponed one
			busyReturn{meanwhile: meanwhile}.expectAtMost(t, 2, requestsPostponed)
		})
	}
}

func TestShortCallsKeepWhatABusyLogHasAnswered(t *testing.T) {
	busyReturn{meanwhile: returnInTheMove, budget: 30 * time.Second}.expectAtMost(t, 2, partsPostponed)
}

func TestACallAfterAPostponedOneMissesNothingSince(t *testing.T) {
	for name, meanwhile := range map[string]func(*directory){
		"nothing else": func(*directory) {}, "a window": func(d *directory) { d.sleep(20) },
		"a move": func(d *directory) { d.move("alice") }, "the seal": (*directory).finish,
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phoneBeforeAMove()
				p.postpone()
				meanwhile(d)
				d.set("alice", "forged")
				afresh, err := p.Restore(p.Export())
				check(t, err)
				want, err := afresh.Monitor(ctx)
				check(t, err)
				got, err := p.MonitorWithin(ctx, halfAMinute)
				if check(t, err); !reflect.DeepEqual(got, want) || len(got.Changes) != 1 {
					t.Errorf("got %+v, want %+v", got, want)
				}
			})
		})
	}
}

var halfAMinute = client.Budget{Time: 30 * time.Second}

// postpone has a busy log put a call of MonitorWithin off, once that has checked the owned labels.
func (p *phone) postpone() {
	p.network = tamper(func(request *api.Request, result *api.BatchResult) {
		if request.Op == api.OpContactMonitor && bytes.Contains(request.Body, []byte(contactLabel(0))) {
			*result = api.BatchResult{Err: &api.Error{Code: api.Overloaded, RetryAfter: time.Minute}}
		}
	})
	if _, err := p.MonitorWithin(ctx, halfAMinute); !api.Is(err, api.Overloaded) {
		p.t.Fatal(err)
	}
	p.network = nil
}

func TestACallAfterAPostponedOneRaisesEachAlarmAtOnce(t *testing.T) {
	for lie, tell := range map[client.Lie]func(*directory){
		client.LieAfterTombstone: func(d *directory) { d.logs[0].put("alice", user("forged")) },
		client.LieSuccessor:      func(d *directory) { d.logs[0].record(chain.TopicSuccessor, d.logs[0], introduction(d.addLog(9), 2)) },
	} {
		t.Run(string(lie), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phoneBeforeAMove()
				d.move("alice")
				p.own("alice")
				p.postpone()
				tell(d)
				expectLie(t, second(p.MonitorWithin(ctx, halfAMinute)), lie)
			})
		})
	}
}
