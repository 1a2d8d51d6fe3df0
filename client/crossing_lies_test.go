package client_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt/chain"
)

// The dropped answer comes from a long branch with no seal. The phone never keeps that head, so nothing
// would show the fork, and the proof that came with it must not vouch for later absences.
func TestADroppedAnswerLeavesNothingBehind(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p, side := unaware(t, d), d.fork()
		side.logs[1].Advance(200, 0)
		d.recordFinal()
		p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			if !request.Crossing || !strings.HasPrefix(url, "1/") {
				return deliver()
			}
			reply, err := side.RoundTrip(ctx, url, request)
			reply.Attached = heldSearch(t, side.logs[1], chain.TopicSealed.Label(side.logs[1].Config.Hash()))
			return reply, err
		}
		p.expect("nobody", "", 1)
		d.migrate()
		d.set("newcomer", "n")
		p.network = attaching(nil)
		p.expect("newcomer", "n", 2)
	})
}

func TestATombstoneIsCheckedOnTheWayThroughASealedLog(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		d.set("alice", "a")
		d.declare()
		d.logs[0].put("alice", tombstone(d.logs[0], 0))
		d.logs[1].put("alice", user("a"))
		d.migrate()
		p := d.phone()
		check(t, second(p.Refresh(ctx, 2)))
		expectLie(t, second(p.Lookup(ctx, []byte("alice"))), client.LieSuccessor)
	})
}

// The first log's server ignores the mark, so the search ahead is taken by a round that would not have made it.
func TestASealInAnswerToASearchAheadIsNoStrike(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		p := unaware(t, d, guessing(true))
		d.recordFinal()
		d.migrate()
		var doubts atomic.Int64
		p.network = func(url string, request *api.Request, _ func() (*api.Reply, error)) (*api.Reply, error) {
			if request.Op == api.OpHead {
				doubts.Add(1)
			}
			own := *request
			own.Crossing = own.Crossing && !strings.HasPrefix(url, "0/")
			return d.RoundTrip(ctx, url, &own)
		}
		if p.expect("alice", "a", 2); doubts.Load() > 0 {
			t.Error("an honest answer was taken for a false proof")
		}
	})
}
