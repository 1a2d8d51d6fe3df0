package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/publish"
)

// intactSince returns what a conflict says, for a label that a phone writes now.
func (r *rescue) intactSince(label string) time.Time {
	r.t.Helper()
	r.set(label, "her phone's")
	results, err := newPublisher(r.operator).Publish(ctx, []publish.Row{{Label: []byte(label), Value: []byte("A"), Revision: 1}})
	if r.need(err); results[0].Outcome != publish.Conflict {
		r.t.Fatalf("the row of %s got %+v", label, results[0])
	}
	return results[0].IntactSince
}

func TestAConflictSaysSinceWhenNothingWasLost(t *testing.T) {
	r := startRescue(t, 1)
	r.set("alice", "first")
	if since := r.intactSince("bob"); !since.Equal(time.UnixMilli(1)) {
		t.Errorf("with no recovery, the log is intact since %v", since)
	}
	expectBetween := func(label string, lost time.Time) {
		t.Helper()
		now := r.operator.Host.Now()
		r.Sleep(time.Minute)
		if since := r.intactSince(label); since.Before(lost) || since.After(now.Add(time.Second)) {
			t.Errorf("%s is intact since %v, which is not between %v and %v", label, since, lost, now)
		}
	}
	recoverFrom := func(log, target string) (lost time.Time) {
		kept := r.backUp(log)
		r.set("alice", "lost in "+log)
		lost = r.operator.Host.Now()
		r.stop(log)
		r.recover(trusting(r.job(target, kept), kept))
		return lost
	}
	lost := recoverFrom("old", "new")
	expectBetween("carol", lost)

	// The move gives the next log its record of the first loss, well before the second.
	third := r.addLog()
	r.moveShare("new", 0.001)
	r.Sleep(time.Minute)
	lost = recoverFrom("new", third)
	expectBetween("dave", lost)

	r.addLog()
	r.moveAll(third)
	expectBetween("alice", lost)
}
