package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// These are about a log whose nodes may still go back to an earlier release, and the step that ends that.

func (c *cluster) endRollback() {
	_, err := protocol.StartReserving.Call(ctx, c.Operator.Net, c.leader("old").Name, &rpc.None{}, 10*time.Second)
	c.must(err)
	c.Sleep(3 * time.Second)
}

func TestAMoveAtRestKeepsShortLeasesWhileAnEarlierReleaseCanReadTheLog(t *testing.T) {
	c := startUnreserved(t)
	expect := func(want time.Duration) {
		t.Helper()
		if promise, err := protocol.Lease.Call(ctx, c.Operator.Net, c.leader("old").Name, &rpc.None{}, time.Second); err != nil || promise.Duration != want {
			t.Errorf("got %+v and %v, want a lease of %v", promise, err, want)
		}
	}
	_, err := protocol.Steer.Call(ctx, c.Operator.Net, c.leader("old").Name, &protocol.Plan{Successor: kt.Hash{2}, Until: epoch.EndRank, Paused: true}, time.Second)
	c.must(err)
	c.Sleep(30 * time.Second)
	expect(c.Layout.Log("old").MoveLease)
	c.endRollback()
	expect(c.Layout.Log("old").IdleLease)
}

func TestABallotWithNoIncarnationIsTakenOnlyUntilTheLogReserves(t *testing.T) {
	c := startUnreserved(t)
	vote := func() error {
		_, err := protocol.Vote.Call(ctx, c.Machine("old-a-1").Env().Net, c.leader("old").Name, &protocol.Ballot{Cell: "a"}, time.Second)
		return err
	}
	c.must(vote())
	c.endRollback()
	if err := vote(); !api.Is(err, api.Forbidden) {
		t.Errorf("got %v", err)
	}
}
