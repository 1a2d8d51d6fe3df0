package simtest

import (
	"testing"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/publish"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// watchingPublisher returns a publisher whose folder holds no record of an erasure.
func (r *rescue) watchingPublisher() *publish.Publisher {
	p := newPublisher(r.operator)
	p.Erasures = r.colleague().WatchErasures(r.operator).Erasures
	return p
}

func (r *rescue) expectConflict(p *publish.Publisher, label string, want publish.Reason) {
	r.t.Helper()
	results, err := p.Publish(ctx, []publish.Row{{Label: []byte(label), Value: []byte("A"), Revision: 9}})
	if r.need(err); results[0].Outcome != publish.Conflict || results[0].Reason != want {
		r.t.Errorf("the row of %s came to %+v, want the conflict %s", label, results[0], want)
	}
}

func TestALabelThatARecoveryLeftOutStaysErased(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("returned A 1 = saved old:0")
	r.erase("returned")
	r.expectRows("returned B 2 old:1 = saved old:2")
	earlier := r.backUp("old")
	r.expectRows("alice A 1 = saved old:0", "bob A 1 = saved old:0")
	r.erase("alice")
	r.stop("old")
	r.recover(r.job("new", earlier))
	p := r.watchingPublisher()
	r.expectConflict(p, "alice", publish.Erased)
	r.expectConflict(p, "bob", publish.Recovered)
	r.expectConflict(p, "returned", publish.Recovered)
	r.set("alice", "P")
	r.addLog()
	r.migrate("new", operator.Pace{})
	p.Survey(ctx)
	r.expectConflict(p, "alice", publish.Erased)
	r.expectRows("alice B 3 third:0 = saved third:1")
	r.set("alice", "Q")
	r.expectConflict(p, "alice", publish.Written)
}

// Release 0.6.1 gave the copy of a label that had no revision no publication at all.
func TestALabelThatRelease061MovedWithoutARevisionStaysErased(t *testing.T) {
	r := startRescue(t, 1)
	r.migrate("old", operator.Pace{})
	r.failToErase("alice", "new-a-1") // so that only the record tells of it
	for _, label := range []string{"alice", "bob"} {
		r.need(second(r.operator.Put(ctx, "new", protocol.Copy, []protocol.Item{{Label: []byte(label), Value: chain.Value{Bytes: []byte("P")}.Encode()}})))
	}
	p := r.watchingPublisher()
	r.expectConflict(p, "alice", publish.Erased)
	r.expectConflict(p, "bob", publish.Written)
}
