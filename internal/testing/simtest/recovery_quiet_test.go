package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/recovery"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// quietAfter is max_behind and max_ahead together, in the logs of these tests.
const quietAfter = 3 * time.Minute

// fillBesideARunningLog fills the new log while the old one runs on, reached by phones but by no witness and no operator.
func fillBesideARunningLog(t *testing.T, witnesses int) (*rescue, *chain.Notice) {
	return fillBesideALogThatIsAhead(t, witnesses, 0)
}

// fillBesideALogThatIsAhead is fillBesideARunningLog after all of that log's clocks have leapt forward.
func fillBesideALogThatIsAhead(t *testing.T, witnesses int, by time.Duration) (*rescue, *chain.Notice) {
	s := lean
	s.witnesses, s.maxBehind = witnesses, 2*time.Minute
	r := startRescueOf(t, 1, s)
	r.shape = s
	r.set("alice", "replaced")
	if by > 0 {
		for _, m := range r.machines(r.nodesOf("old")) {
			m.Skew = by
		}
		r.Sleep(3 * time.Minute) // for the leader to follow them
	}
	r.Net.Partition(r.keepersOf("old"), r.machines(r.Layout.Log("old").Witnesses))
	last := r.backUp("old")
	last.running = false
	r.Net.Intercept = func(m sim.Message) bool {
		return m.From.Name != r.Operator.Self.Name || m.To.Log != "old" || m.To.Role == layout.Witness || m.Method == protocol.Ask.Name
	}
	notice := r.fill(r.job("new", last)).Notice
	r.need(notice.Sign(holderKey))
	return r, notice
}

// unsure is the job of an operator who does not say that any log is off.
func unsure(job *recovery.Recovery) *recovery.Recovery {
	job.IsOff = nil
	return job
}

// tryToPublish is step 7, which repeats the fill's checks.
func (r *rescue) tryToPublish(notice *chain.Notice) error {
	r.fill(unsure(r.job("new")))
	return second(unsure(r.job("new")).Publish(ctx, notice))
}

// acceptsOldLog reports whether a phone that lacks the notice accepts the old log's value.
func (r *rescue) acceptsOldLog() bool {
	answer, err := r.newPhone().Lookup(ctx, []byte("alice"))
	return err == nil && string(answer.Value) == "replaced"
}

func TestNoPhoneAcceptsAReplacedKeyFromAnAbandonedLogThatStillRuns(t *testing.T) {
	r, notice := fillBesideARunningLog(t, 3)
	if !r.acceptsOldLog() {
		t.Fatal("the old log does not serve, so this test shows nothing")
	}
	began := r.Elapsed()
	for err := r.tryToPublish(notice); err != nil; err = r.tryToPublish(notice) {
		if !api.Is(err, api.Unfinished) || r.Elapsed()-began > quietAfter {
			t.Fatalf("after %v: %v", r.Elapsed()-began, err)
		}
		r.Sleep(5 * time.Second)
	}
	if r.acceptsOldLog() {
		t.Errorf("the new log took over after %v, while a phone still accepts the old log's key", r.Elapsed()-began)
	}
	r.Sleep(11 * time.Second)
	r.set("alice", "replacement")
	r.expect("alice", "replacement")
}

// Phones refuse such a log's last head at first, and accept it once its date has come.
func TestTheWaitForAnAbandonedLogOutlastsAHeadThatIsDatedAhead(t *testing.T) {
	const ahead = 2 * quietAfter
	r, notice := fillBesideALogThatIsAhead(t, 3, ahead)
	if r.Sleep(ahead); !r.acceptsOldLog() {
		t.Fatal("the old log does not serve, so this test shows nothing")
	}
	r.failsWith(r.tryToPublish(notice), "for another")
	r.Sleep(quietAfter)
	if r.need(r.tryToPublish(notice)); r.acceptsOldLog() {
		t.Error("the new log took over while a phone still accepts the old log's key")
	}
}

func TestTheWaitForAnAbandonedLogStartsAgainIfItsWitnessesWereOpen(t *testing.T) {
	r, notice := fillBesideARunningLog(t, 3)
	r.Sleep(quietAfter)
	r.setClosure(protocol.Open, r.machines(r.Layout.Log("old").Witnesses)...)
	end, _ := notice.End(r.Layout.Log("old").ID())
	job := unsure(r.job("new"))
	job.Heads["old"] = recovery.Head{Size: end.Size, Root: end.Root}
	r.fill(job)
	r.failsWith(second(job.Publish(ctx, notice)), "for another")
}

func TestAnOperatorsFastClockDoesNotShortenTheWaitForAnAbandonedLog(t *testing.T) {
	r, notice := fillBesideARunningLog(t, 3)
	job := unsure(r.job("new"))
	job.Host = skewedHost{job.Host, time.Hour}
	r.failsWith(second(job.Publish(ctx, notice)), "for another")
}

func TestNoWaitEndsALogThatSignsWithoutWitnesses(t *testing.T) {
	r, notice := fillBesideARunningLog(t, 0)
	r.Sleep(2 * quietAfter)
	r.failsWith(r.tryToPublish(notice), "add --is-off old")
}

// Two of five witnesses have left the operator's cluster file, and the log has yet to get that revision.
// The operator reaches two of the three that are left, and the log signs on with the other three of its five.
func TestNoWaitEndsALogThatSignsWithItsFormerWitnesses(t *testing.T) {
	t.Run("that the folder lists", func(t *testing.T) { waitForALogWithFormerWitnesses(t, true) })
	t.Run("that release 0.6.1 did not list", func(t *testing.T) { waitForALogWithFormerWitnesses(t, false) })
}

func waitForALogWithFormerWitnesses(t *testing.T, listed bool) {
	s := lean
	s.witnesses, s.maxBehind = 5, 2*time.Minute
	r := startRescueOf(t, 1, s)
	r.set("alice", "replaced")
	old := *r.Layout.Log("old")
	reached := old.Witnesses[:2]
	if listed {
		old.FormerWitnesses = [][]string{layout.Names(old.Witnesses)}
	}
	old.Witnesses = old.Witnesses[:3]
	r.Net.Partition(r.keepersOf("old"), r.machines(reached))
	last := r.backUp("old")
	last.running = false
	r.Net.Intercept = func(m sim.Message) bool {
		return m.From.Name != r.Operator.Self.Name || m.To.Log != "old" || slices.Contains(layout.Names(reached), m.To.Name) || m.Method == protocol.Ask.Name
	}
	job := unsure(r.job("new", last))
	job.Layout = func() *layout.Cluster { return &layout.Cluster{Logs: []*layout.Log{&old, job.Target}} }
	notice := r.fill(job).Notice
	r.need(notice.Sign(holderKey))
	if r.Sleep(2 * quietAfter); !r.acceptsOldLog() {
		t.Fatal("the old log does not serve, so this test shows nothing")
	}
	r.failsWith(second(job.Publish(ctx, notice)), "add --is-off old")
}

func TestTheWordThatALogIsOffIsRefusedWhileItsReplicaAnswers(t *testing.T) {
	r, notice := fillBesideARunningLog(t, 3)
	r.Machine("old-seq-1").Kill()
	r.Net.Intercept = nil
	job := r.job("new")
	job.IsOff = []string{"old"}
	r.failsWith(second(job.Publish(ctx, notice)), "old-a-1 is running")
	r.stop("old")
	r.need(second(job.Publish(ctx, notice)))
}
