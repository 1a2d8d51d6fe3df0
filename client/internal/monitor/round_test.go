package monitor_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
)

const window = 7 * 24 * time.Hour

// device runs rounds by hand, with no locks, storage or network.
type device struct {
	t *testing.T
	state.State
}

func newLog() *kttest.Log {
	log := kttest.New(kt.P256, 0, window)
	log.Advance(4, time.Second)
	return log
}

func set(log *kttest.Log, label, value string) {
	log.Put([]byte(label), chain.Value{Bytes: []byte(value)}.Encode())
	log.Commit(time.Second)
}

func newDevice(t *testing.T, log *kttest.Log) *device {
	trust := new(state.Trust)
	check(t, trust.Ship(log.Config, nil))
	return &device{t, state.New(trust, false)}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (d *device) stored() string {
	var all strings.Builder
	for _, key := range d.Keys() {
		fmt.Fprintf(&all, "%q %x\n", key, d.Encode(key))
	}
	return all.String()
}

// ask plans a round, and returns it with the log's answers.
func (d *device) ask(log *kttest.Log, task monitor.Task) (*monitor.Round, []api.BatchResult) {
	d.t.Helper()
	r, err := monitor.Plan(&d.State, 0, log.Now(), task, false)
	check(d.t, err)
	results := make([]api.BatchResult, len(r.Requests))
	for i, request := range r.Requests {
		if results[i].Body, results[i].Absent, err = log.Answer(string(request.Op), request.Body, request.Closing); err != nil {
			results[i].Err = api.Errorf(api.NotFound, "%v", err)
		}
	}
	return r, results
}

// checked is ask for a round whose answers must pass, and must leave the state as it was.
func (d *device) checked(log *kttest.Log, task monitor.Task) *monitor.Round {
	d.t.Helper()
	r, results := d.ask(log, task)
	before := d.stored()
	if check(d.t, r.Check(results, log.Now())); d.stored() != before {
		d.t.Fatal("checking a round changed the state")
	}
	return r
}

func (d *device) commit(r *monitor.Round) {
	d.t.Helper()
	if done, err := r.Commit(r.Basis.View); !done {
		d.t.Fatalf("the round did not commit: %v", err)
	}
}

func (d *device) work(log *kttest.Log, task monitor.Task) {
	d.t.Helper()
	for range 10 {
		r := d.checked(log, task)
		if r.Empty() {
			return
		}
		d.commit(r)
	}
	d.t.Fatal("the task does not end")
}

func (d *device) pass() monitor.Task {
	pass := monitor.NewPass(monitor.Whole)
	pass.Queue(pass.Due(&d.State, d.Logs[0]))
	return pass.Plan
}

func lookUp(labels ...string) (queries []*monitor.Query, task monitor.Task) {
	for _, label := range labels {
		queries = append(queries, &monitor.Query{Label: []byte(label)})
	}
	return queries, monitor.LookUp(queries, monitor.Running)
}

func second[T any](_ any, value T) T { return value }

func expectLie(t *testing.T, err error, lie state.Lie) {
	t.Helper()
	if alarm, ok := errors.AsType[*monitor.Alarm](err); !ok || alarm.Lie != lie {
		t.Fatalf("got %v, want %q", err, lie)
	}
}

func TestALookupLeavesADutyThatOnlyADistinguishedEntryEnds(t *testing.T) {
	log := newLog()
	set(log, "alice", "a")
	d := newDevice(t, log)
	queries, task := lookUp("alice")
	if d.work(log, task); string(queries[0].Sighting.Opened.Bytes) != "a" {
		t.Fatalf("the lookup found %+v", queries[0])
	}
	watched := func() bool { return d.Logs[0].Contacts["alice"].Watch != nil }
	if d.work(log, d.pass()); !watched() {
		t.Fatal("the duty ended before the owner had to look")
	}
	log.Advance(20, window/10)
	if d.work(log, d.pass()); watched() {
		t.Fatal("the duty outlived a distinguished entry")
	}
}

func TestAnOwnerIsToldOfEachVersionOnce(t *testing.T) {
	log := newLog()
	set(log, "alice", "first")
	d := newDevice(t, log)
	d.work(log, monitor.CatchUp([]byte("alice"), true).Plan)
	set(log, "alice", "second")
	set(log, "alice", "third")
	// Two calls learn of the same versions side by side.
	one, other := d.checked(log, d.pass()), d.checked(log, d.pass())
	d.commit(one)
	d.commit(other)
	d.work(log, d.pass())
	var news []string
	for _, n := range d.Notices {
		news = append(news, string(n.Value))
	}
	if got := strings.Join(news, " "); got != "second third" {
		t.Errorf("the news is %q", got)
	}
}

func TestAnAbandonedRoundChangesNothingAndIsAskedAgain(t *testing.T) {
	log := newLog()
	set(log, "alice", "a")
	for name, task := range map[string]monitor.Task{
		"lookup": second(lookUp("alice")), "survey": monitor.Survey(), "pass": newDevice(t, log).pass(),
		"owner": monitor.CatchUp([]byte("alice"), true).Plan,
	} {
		d := newDevice(t, log)
		before, r := d.stored(), d.checked(log, task)
		r.Abandon(nil)
		d.commit(r)
		if again := d.checked(log, task); d.stored() != before || fmt.Sprint(again.Requests) != fmt.Sprint(r.Requests) {
			t.Errorf("%s went on from a round that was abandoned", name)
		}
	}
}

func TestOnlyTheQuestionThatWasPutOffIsAskedAgain(t *testing.T) {
	log := newLog()
	set(log, "alice", "a")
	set(log, "bob", "b")
	d := newDevice(t, log)
	queries, task := lookUp("alice", "bob")
	r, results := d.ask(log, task)
	results[len(results)-1] = api.BatchResult{Err: api.Errorf(api.Overloaded, "later")}
	check(t, r.Check(results, log.Now()))
	if d.commit(r); r.Deferred == nil || !queries[0].Done || queries[1].Done {
		t.Fatalf("the queries are %+v and %+v", queries[0], queries[1])
	}
	if again := d.checked(log, task); len(again.Requests) != 1 || string(again.Subject()) != "bob" {
		t.Errorf("it asks %d questions", len(again.Requests))
	}
}

func TestOneContradictedClaimKeepsEveryFindingOut(t *testing.T) {
	log := newLog()
	set(log, "alice", "a")
	heir := kt.Hash{1}
	log.Put(chain.TopicSealed.Label(log.Config.Hash()), chain.Value{Kind: chain.KindRecord, Bytes: heir[:]}.Encode())
	log.Commit(time.Second)
	d := newDevice(t, log)
	queries, task := lookUp("alice", "bob")
	r := d.checked(log, task)
	d.Logs[0].Recorded = new(log.At(2).Head()) // as another round may find meanwhile
	before := d.stored()
	expectLie(t, second(r.Commit(nil)), state.LieFinalHead)
	if d.stored() != before || queries[0].Log != 0 {
		t.Error("some of the round was kept")
	}
}

func TestRoundsOnTwoBranchesCannotBothCommit(t *testing.T) {
	log := newLog()
	d := newDevice(t, log)
	d.work(log, monitor.Refresh())
	branch := log.Fork()
	set(log, "alice", "honest")
	set(log, "bob", "b")
	set(branch, "alice", "forged")
	queries, task := lookUp("alice")
	forged := d.checked(branch, task)
	d.work(log, monitor.Refresh())
	if done, err := forged.Commit(forged.Basis.View); done || err != nil || queries[0].Done {
		t.Fatalf("a head that was never tied to the view gave %v, %v", done, err)
	}
	r, results := d.ask(log, monitor.Reconcile(forged.View.Head(), new(*kt.View)))
	expectLie(t, r.Check(results, log.Now()), state.LieFork)
}

func TestUnsignedBytesAreNeverAnAlarm(t *testing.T) {
	log := newLog()
	set(log, "alice", "a")
	d := newDevice(t, log)
	d.work(log, second(lookUp("alice")))
	set(log, "alice", "b")
	_, results := d.ask(log, second(lookUp("alice")))
	for i := range results[0].Body {
		r, damaged := d.ask(log, second(lookUp("alice")))
		damaged[0].Body[i] ^= 1
		if err := r.Check(damaged, log.Now()); err == nil || errors.As(err, new(*monitor.Alarm)) {
			t.Fatalf("damage to byte %d gave %v", i, err)
		}
	}
}

func TestAnAbsenceThatLooksLikeASealAnswersOnlyTheQuestionAsked(t *testing.T) {
	log := newLog()
	d, q := newDevice(t, log), &monitor.Query{Label: []byte("alice")}
	lookUp := monitor.LookUp([]*monitor.Query{q}, monitor.Running)

	_, unsealed := d.ask(log, monitor.Refresh())
	r, _ := d.ask(log, lookUp)
	if r.TakeSeal(&unsealed[0].Reply); r.Check(unsealed, log.Now()) == nil {
		t.Error("the seal's absence passed for an answer, so the lookup would be asked again for ever")
	}

	r, absent := d.ask(log, lookUp)
	absent[0].Absent = false // a proxy has dropped the flag
	r.TakeSeal(&absent[0].Reply)
	check(t, r.Check(absent, log.Now()))
	if d.commit(r); q.Sighting.Found == nil || !q.Sighting.Absent {
		t.Errorf("the label's absence was not taken: %+v", q)
	}
}

// Each label takes a scan of all the notices so far, if they have no index, and then this takes minutes.
func TestJudgingALossCostsTheSameHoweverManyAreWaiting(t *testing.T) {
	d, began := newDevice(t, newLog()), time.Now()
	const labels = 200_000
	sighting := func(i int) monitor.Sighting {
		return monitor.Sighting{Found: new(kt.Found), Log: d.Logs[0].Name, Label: fmt.Append(nil, "user ", i), Opened: chain.Value{Bytes: []byte("revived")}}
	}
	for i := range 2 * labels {
		if monitor.TellReverted(&d.State, sighting(i%labels)); time.Since(began) > time.Minute {
			t.Fatalf("it has judged only %d in a minute", i)
		}
	}
	if len(d.Notices) != labels {
		t.Fatalf("there are %d notices", len(d.Notices))
	}
	d.Acknowledge(1)
	for _, s := range []state.State{d.State, d.Clone()} {
		if s.Reverted.Has(sighting(0).Label, []byte("revived")) || !s.Reverted.Has(sighting(1).Label, []byte("revived")) {
			t.Error("the index does not follow an acknowledgement")
		}
	}
}
