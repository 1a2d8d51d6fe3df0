package client_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
)

func expectClosed(t *testing.T, d *directory, report client.Report) {
	t.Helper()
	if len(report.Logs) != len(d.logs) {
		t.Fatalf("the report has %d logs of %d", len(report.Logs), len(d.logs))
	}
	for i, l := range d.logs {
		if report.Closed(i) != l.sealed || report.Logs[i].Root != l.Head().Root {
			t.Fatalf("log %d: %v at size %d of %d", i, report.Logs[i].History, report.Logs[i].Size, l.Size())
		}
	}
}

// life is everything that happens to an account over two moves, with the news that each step makes.
func life(d *directory) (steps []func() (news []string)) {
	quiet := func(step func()) { steps = append(steps, func() []string { step(); return nil }) }
	write := func(value string) {
		steps = append(steps, func() []string { d.set("alice", value); d.sleep(9); return []string{value} })
	}
	for _, move := range []string{"first", "second"} {
		write("before the " + move)
		quiet(d.declare)
		quiet(func() { d.move("alice") })
		write("during the " + move)
		quiet(d.finish)
	}
	write("afterwards")
	return steps
}

func TestOneCallCatchesUpFromAnyStepToAnyOther(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		type sleeper struct {
			*client.Client
			news []string
		}
		var sleepers []*sleeper
		awake := d.phone()
		awake.update("alice", "mine")
		d.set("bob", "b")
		sleepers = append(sleepers, &sleeper{Client: awake.Clone()})
		for _, step := range life(d) {
			news := step()
			for _, s := range sleepers {
				s.news = append(s.news, news...)
				woken := &phone{Client: s.Clone(), t: t}
				report := woken.monitor(s.news...)
				expectClosed(t, d, report)
				if len(report.Owned) != 1 || !slices.Equal(user(string(report.Owned[0].Value)), d.home("alice").latest("alice")) {
					t.Fatalf("it owns %+v", report.Owned)
				}
			}
			awake.monitor(news...)
			check(t, second(awake.Lookup(ctx, []byte("bob"))))
			restored, err := awake.Restore(awake.Export())
			check(t, err)
			sleepers = append(sleepers, &sleeper{Client: restored})
		}
	})
}

func TestNewDeviceReadsRecordsFromBeforeItsTime(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		for _, step := range life(d) {
			step()
			expectClosed(t, d, d.phone().monitor())
		}
	})
}

func TestChangesAreReportedUntilAcknowledged(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		d.set("alice", "before this device")
		p.own("alice")
		d.set("alice", "one")
		early, err := p.Monitor(ctx)
		check(t, err)
		d.set("alice", "two")
		if report, _ := p.Monitor(ctx); len(report.Changes) != 2 {
			t.Fatalf("got %q", valuesOf(report))
		}
		check(t, p.Acknowledge(ctx, early))
		p.restart()
		p.monitor("two")
		p.restart()
		p.monitor()

		check(t, p.Disown(ctx, []byte("alice")))
		d.set("alice", "three")
		p.restart()
		p.monitor()
	})
}

func TestASleeperAsksTheNewLogOnlyWhatItNeeds(t *testing.T) {
	for _, later := range [][]string{nil, {"one", "two", "three"}} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "mine")
				p.monitor()
				d.sleep(60)
				d.migrate()
				for _, value := range later {
					d.set("alice", value)
				}
				var asked [][]api.Op
				p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
					if !request.Anonymous && slices.Contains(urls(1), url) {
						var own []api.Op
						for _, question := range questionsOf(request) {
							if bytes.Contains(question.Body, []byte("alice")) {
								own = append(own, question.Op)
							}
						}
						asked = append(asked, own)
					}
					return deliver()
				}
				expectClosed(t, d, p.monitor(later...))
				if len(asked) > 3 || later == nil && fmt.Sprint(asked) != "[[search update owner-monitor]]" {
					t.Errorf("it asked %v", asked)
				}
			})
		})
	}
}

func TestLongSleepIsPaged(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		p.update("work", "mine too")
		var news []string
		for i := range 80 {
			news = append(news, fmt.Sprint(i))
			if i%3 == 0 { // several in one entry, which guesses about the next version must skip
				d.logs[0].Put([]byte("alice"), user(news[i]))
			} else {
				d.set("alice", news[i])
			}
		}
		d.pass(300*window, 300) // more distinguished entries than one response can hold
		d.migrate()
		expectClosedWithin(t, d, p, 30, news)
	})
}

func expectClosedWithin(t *testing.T, d *directory, p *phone, mostTrips int, news []string) {
	t.Helper()
	var report client.Report
	if trips, _ := d.cost(func() { report = p.monitor(news...) }); trips > mostTrips {
		t.Errorf("%d round trips", trips)
	}
	expectClosed(t, d, report)
}

// Versions that are far apart have long paths to follow, and a response has room for few.
func TestMonitoringKeepsUpWithManyVersions(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		var news []string
		for i := range 150 {
			news = append(news, fmt.Sprint(i))
			d.pass(window/50, 100)
			d.set("alice", news[i])
		}
		d.migrate()
		expectClosedWithin(t, d, p, 8, news)
	})
}

// A version that a recap tells of is only a claim, and an update must not wait for monitoring to prove it.
func TestUpdateCatchesUpWithoutMonitoring(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		p.network = func(url string, request *api.Request, send func() (*api.Reply, error)) (*api.Reply, error) {
			items, _ := api.ParseBatch(request.Body)
			if url[0] == '0' && slices.ContainsFunc(append(items, *request), func(r api.Request) bool { return r.Op.Monitors() }) {
				t.Error("it asked the old log for monitoring")
			}
			return send()
		}
		for log, value := range []string{"tablet", "laptop"} {
			d.pass(time.Minute, 2+int(d.logs[0].Size()%2)) // so that its entry is a leaf, and never distinguished
			d.set("alice", value)
			if d.pass(3*window, 40); log == 1 {
				d.migrate()
				check(t, second(p.Refresh(ctx, 0)))
			}
			answer, err := p.Own(ctx, []byte("alice"))
			check(t, err)
			expectAnswer(t, answer, value, log)
		}
	})
}

// Once closing has gone past a version that a recap told of, only a recap can tell of the next.
func TestUpdateTakesOverFromAnInterruptedClosing(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		sleeper := d.phone()
		sleeper.update("alice", "mine")
		d.pass(window, 1024-int(d.logs[0].Size()))
		for i := range 6 { // one before each entry of the final frontier
			d.set("alice", fmt.Sprint(i))
			d.pass(time.Second, 1<<(8-i)-1)
		}
		d.migrate()
		check(t, second(sleeper.Refresh(ctx, 0)))
		left := 0
		sleeper.network = func(_ string, request *api.Request, send func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Anonymous {
				return send()
			}
			if left--; left == -1 {
				return nil, api.Errorf(api.Forbidden, "cut off")
			}
			return send()
		}
		for allowed := range 4 {
			p := sleeper.Clone()
			left = allowed
			_, _ = p.Monitor(ctx)
			left = -1
			answer, err := p.Own(ctx, []byte("alice"))
			check(t, err)
			expectAnswer(t, answer, "5", 1)
		}
	})
}

func TestContactsAreMonitoredUntilSettled(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.pass(0, 4)
		var labels [][]byte
		for i := range 110 {
			labels = append(labels, fmt.Append(nil, i))
			d.logs[0].Put(labels[i], user("v"))
		}
		d.pass(0, 1)
		p := d.phone()
		check(t, second(p.Sync(ctx, labels)))
		p.monitor()
		watching := len(p.Export())
		d.sleep(20)
		p.monitor()
		if settled := len(p.Export()); settled > watching/4 {
			t.Errorf("the state has %d bytes while watching, and %d afterwards", watching, settled)
		}
	})
}

func TestClosingWaitsForTheRecordOfTheFinalHead(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "a")
		d.declare()
		d.move("alice")
		d.seal()
		report, err := p.Monitor(ctx)
		if expectRefusal(t, err); report.Closed(0) {
			t.Fatal("closed without the cross-check")
		}
		d.recordFinal()
		expectClosed(t, d, p.monitor())
		d.logs[0].down = true
		p.restart()
		expectClosed(t, d, p.monitor())
	})
}

func TestErasureStrandsNobody(t *testing.T) {
	for moved, news := range map[bool][]string{
		false: {"(erased)", "(erased)"},
		true:  {"(erased)", "(erased)", "(erased)"}, // the copy too
	} {
		t.Run(fmt.Sprint("moved=", moved), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				p := d.phone()
				p.update("alice", "mine")
				d.sleep(10)
				d.set("alice", "never seen")
				if d.declare(); moved {
					d.move("alice")
				}
				d.erase("alice")
				if fresh := d.phone().own("alice"); !fresh.Erased || fresh.Found {
					t.Errorf("a fresh device sees %+v", fresh)
				}
				d.finish()
				expectClosed(t, d, p.monitor(news...))
				p.overwrite("alice", "again")
				d.phone().expect("alice", "again", 1)
			})
		})
	}
}

func TestLatePhoneUsesTheArchive(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		late, punctual := d.phone(), d.phone()
		early := late.update("alice", "mine")
		punctual.own("alice")
		d.set("alice", "unseen")
		for log := range 2 {
			d.sleep(100)
			d.migrate()
			check(t, second(punctual.Monitor(ctx)))
			d.retire(log)
		}
		d.set("alice", "latest")
		d.phone().expect("alice", "latest", 2)
		for _, news := range [][]string{{"unseen", "latest"}, nil} {
			report := late.monitor(news...)
			if report.Logs[0].History != client.HistoryUnverified || report.Logs[1].History != client.HistoryUnverified {
				t.Fatalf("got %+v", report.Logs)
			}
			late.restart()
		}
		late.overwrite("alice", "back")
		expectClosed(t, d, punctual.monitor("unseen", "latest", "back"))
		for _, p := range []*phone{late, punctual, d.phone()} {
			final, err := p.ProveHead(ctx, 0, early.SignedRoot)
			if err != nil || !final.Sealed || final.Root != d.logs[0].Head().Root {
				t.Fatalf("got %+v, %v", final, err)
			}
		}
	})
}

func TestEveryHeadIsProvenToTheFinalOne(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		holders := []*client.Client{}
		p := d.phone()
		for range 30 {
			check(t, second(p.Refresh(ctx, 0)))
			holders = append(holders, p.Clone())
			d.sleep(1)
		}
		d.migrate()
		d.sleep(10)
		expectFinal := func(head client.Head, err error) {
			t.Helper()
			if err != nil || !head.Sealed || head.Root != d.logs[0].Head().Root {
				t.Fatalf("got %+v, %v", head, err)
			}
		}
		trips, _ := d.cost(func() {
			for _, holder := range holders {
				expectFinal(holder.Refresh(ctx, 0))
			}
			for size := range d.logs[0].Size() {
				expectFinal(d.phone().ProveHead(ctx, 0, d.logs[0].At(size+1).Head()))
			}
		})
		if proofs := len(holders) + int(d.logs[0].Size()); trips != proofs {
			t.Errorf("%d proofs took %d round trips", proofs, trips)
		}
		unsigned := d.logs[0].At(3).Head()
		unsigned.Root = kt.Hash{1}
		if _, err := p.ProveHead(ctx, 0, unsigned); !errors.Is(err, client.ErrNotSigned) {
			t.Errorf("got %v", err)
		}
	})
}

// Three devices share an account. Each sleeps, wakes, writes and restarts at random while the
// directory moves twice, and must hear exactly once of every value that the others wrote.
func TestHonestLogRaisesNoAlarm(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(t, func(t *testing.T, d *directory) {
				s := &schedule{d: d, rand: rand.New(rand.NewPCG(seed, 1)), news: map[*phone][]string{}}
				for range 3 {
					s.phones = append(s.phones, d.phone())
					s.phones[len(s.phones)-1].own("alice")
				}
				fence := func() { old, _ := d.moving(); old.fenced = true }
				move := func() { d.move("bob") }
				for _, event := range []func(){d.declare, move, fence, d.finish, d.declare, fence, move, d.finish, func() {}} {
					for range s.rand.IntN(9) {
						s.step()
					}
					event()
				}
				for _, p := range s.phones {
					expectClosed(t, d, p.monitor(s.news[p]...))
				}
				d.expectWritten("alice", s.written...)
			})
		})
	}
}

var seeds = flag.Int("seeds", 16, "how many random schedules to run")

type schedule struct {
	d       *directory
	rand    *rand.Rand
	phones  []*phone
	news    map[*phone][]string
	written []string
}

func (s *schedule) step() {
	switch p := s.phones[s.rand.IntN(len(s.phones))]; s.rand.IntN(8) {
	case 0:
		s.d.sleep(1 + s.rand.IntN(20))
	case 1:
		s.d.pass(0, 1+s.rand.IntN(5))
	case 2:
		p.monitor(s.news[p]...)
		s.news[p] = nil
	case 3:
		p.restart()
	case 4:
		s.d.set("bob", "b")
	case 5:
		check(p.t, second(p.Sync(ctx, [][]byte{[]byte("alice"), []byte("bob")})))
	default:
		s.write(p)
	}
}

func (s *schedule) write(p *phone) {
	value := fmt.Sprint("value ", len(s.written))
	p.loseReplies(s.rand.IntN(2), s.rand.IntN(2) == 0)
	if _, err := p.Update(ctx, []byte("alice"), []byte(value)); errors.As(err, new(*client.ConflictError)) {
		p.update("alice", value)
	} else {
		check(p.t, err)
	}
	p.network, s.written = nil, append(s.written, value)
	for _, other := range s.phones {
		if other != p {
			s.news[other] = append(s.news[other], value)
		}
	}
}

// The thief saves as much as one update may hold in every epoch, and some epochs pass in each of the phone's round trips.
func TestAnOwnerCatchesUpWithAThiefWhoNeverStops(t *testing.T) {
	calls := map[string]func(context.Context, *phone) error{
		"Own":     func(ctx context.Context, p *phone) error { return second(p.Own(ctx, []byte("alice"))) },
		"Monitor": func(ctx context.Context, p *phone) error { return second(p.Monitor(ctx)) },
	}
	for name, call := range calls {
		for _, pace := range []struct{ epochs, values int }{{2, 8}, {6, 1}, {10, 8}} {
			t.Run(fmt.Sprint(name, pace), func(t *testing.T) {
				run(t, func(t *testing.T, d *directory) {
					p := d.phone()
					p.update("alice", "mine")
					d.sleep(8)
					var written []string
					limited, cancel := context.WithCancel(ctx)
					defer cancel()
					var turn sync.Mutex
					p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
						turn.Lock()
						defer turn.Unlock()
						for epoch := 0; epoch < pace.epochs && !request.Anonymous && limited.Err() == nil; epoch++ {
							for range pace.values {
								written = append(written, fmt.Sprint("thief ", len(written)))
								d.logs[0].Put([]byte("alice"), user(written[len(written)-1]))
							}
							d.logs[0].Commit(time.Second)
						}
						if len(written) > 12*pace.epochs*pace.values {
							cancel()
						}
						return deliver()
					}
					check(t, call(limited, p))
					p.network = nil
					p.monitor(written...)
				})
			})
		}
	}
}

func TestMonitorEndsBesideAThiefThoughEachRoundTripTakesAWindow(t *testing.T) {
	for _, pace := range []struct{ trip, window int }{{4, 4}, {1, 1}, {3, 2}, {5, 8}, {8, 4}, {7, 7}} {
		t.Run(fmt.Sprint(pace), func(t *testing.T) { monitorBesideAThief(t, pace.trip, pace.window) })
	}
}

// monitorBesideAThief has a thief write in every epoch. A round trip and a window each take so many epochs.
func monitorBesideAThief(t *testing.T, perTrip, perWindow int) {
	run(t, func(t *testing.T, d *directory) {
		p := d.phone()
		p.update("alice", "mine")
		d.sleep(8)
		limited, cancel := context.WithCancel(ctx)
		defer cancel()
		var turn sync.Mutex
		written := 0
		p.network = func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			turn.Lock()
			defer turn.Unlock()
			for epoch := 0; epoch < perTrip && !request.Anonymous && limited.Err() == nil; epoch++ {
				written++
				d.logs[0].Put([]byte("alice"), user(fmt.Sprint("thief ", written)))
				d.logs[0].Commit(window / time.Duration(perWindow))
			}
			if written > 25*perTrip {
				cancel()
			}
			return deliver()
		}
		if _, err := p.Monitor(limited); limited.Err() != nil {
			t.Fatalf("Monitor is still chasing the thief after %d versions", written)
		} else {
			check(t, err)
		}
	})
}
