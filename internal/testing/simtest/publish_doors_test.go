package simtest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/publish"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/chain"
)

func (c *cluster) importRecord(label, value string, revision uint64) protocol.Outcome {
	c.t.Helper()
	item := protocol.Item{Label: []byte(label), Value: chain.Value{Bytes: []byte(value)}.Encode(), Published: epoch.Publication{Next: revision + 1, Versions: 1}}
	outcomes, err := (&operator.Intake{Operator: c.operator, Waiting: func(string) {}}).Import(ctx, []protocol.Item{item})
	if err != nil {
		c.t.Fatal(err)
	}
	return outcomes[0]
}

func (c *cluster) expectImport(label, value string, revision uint64, want protocol.Outcome) {
	c.t.Helper()
	if got := c.importRecord(label, value, revision); got != want {
		c.t.Errorf("importing %s %s %d gave the outcome %d, want %d", label, value, revision, got, want)
	}
}

func TestARepeatedImportKeepsItsRevisionAndComparesTheCurrentValue(t *testing.T) {
	r := startRescue(t, 1)
	r.expectImport("alice", "A", 1, protocol.Saved)
	r.expectImport("alice", "A", 3, protocol.Present)
	r.expectImport("alice", "A", 1, protocol.Present)
	r.expectRows("alice B 2 = stale")
	r.moveAll("old")
	r.expectImport("alice", "A", 5, protocol.Present)
	r.expectRows("alice B 4 = stale")
	r.expectRows("alice B 6 = saved new:1")
	r.expectImport("alice", "A", 7, protocol.Differs)
	r.expectRows("alice A 7 = saved new:2")
}

func TestAnImportCreatesNoLabelThatARecoveryMayHaveLost(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.expectRows("early A 1 = saved old:0")
	earlier := r.backUp("old")
	r.expectImport("alice", "A", 1, protocol.Saved)
	r.mustErase("alice")
	r.stop("old")
	r.recover(r.job("new", earlier))
	r.expectImport("alice", "A", 1, protocol.Differs)
	// The command sends no publication while some log cannot take revisions.
	r.need(second(r.operator.Import(ctx, []protocol.Item{{Label: []byte("alice"), Value: chain.Value{Bytes: []byte("A")}.Encode()}})))
	r.expectRows("alice A 1 = conflict recovered new:none")
}

func TestARowThatNamesAWrongRevisionOverrulesItOnce(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice stolen 9223372036854775807 = saved old:0", "bob A 90 = saved old:0")
	results, _ := newPublisher(r.operator).Publish(ctx, []publish.Row{{Label: []byte("alice"), Revision: 9}})
	name := results[0].Overrule.String()
	r.expectRows("alice A 9 old:0 = stale", "bob A 2 old:0@89 = stale", "bob A 2 old:1@90 = stale", "bob A 2 new:0@90 = stale")
	r.expectRows("alice A 9 "+name+" = saved old:1", "bob A 2 old:0@90 = saved old:1")
	r.expectRows("alice B 10 = saved old:2", "bob A 90 = unchanged old:1")
	r.expectRows("alice A 9 "+name+" = stale", "bob A 2 old:0@90 = stale")
	r.moveAll("old")
	r.expectRows("alice C 11 = saved new:1")
}

func TestARowWhoseRevisionHasAnotherValueIsToldHowToOverruleIt(t *testing.T) {
	r := startRescue(t, 1)
	r.expectRows("alice stolen 9 = saved old:0")
	results, _ := newPublisher(r.operator).Publish(ctx, []publish.Row{{Label: []byte("alice"), Value: []byte("A"), Revision: 9}})
	r.expectRows("alice A 9 = invalid")
	r.expectRows("alice A 9 " + results[0].Overrule.String() + " = saved old:1")
}

func TestNoRowIsStaleOnTheWordOfABackupsRevision(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.expectRows("alice revoked 90 = saved old:0") // no head signs that revision, so it might as well be raised in the backup
	earlier := r.backUp("old")
	r.stop("old")
	r.recover(r.job("new", earlier))
	r.expectRows("alice next 2 = conflict recovered new:0")
	r.expectRows("alice next 2 new:0 = invalid")
	r.expectRows("alice next 2 new:0@90 = saved new:1")
	r.expectRows("alice revoked 1 = stale")
}

func TestAWriteAndAMoveDoNotConfirmABackupsRevision(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.expectRows("alice revoked 90 = saved old:0", "bob B 2 = saved old:0")
	earlier := r.backUp("old")
	r.stop("old")
	r.recover(r.job("new", earlier))
	r.expectRows("bob A 1 new:0 = stale", "bob B 2 new:0 = unchanged new:0") // but another row of the batch does
	r.need(second(apptest.Save(ctx, r.device(), []byte("alice"), []byte("a phone's"))))
	r.addLog()
	r.moveAll("new")
	r.expectRows("alice next 2 = conflict written third:0", "alice next 2 third:0 = invalid")
}

func TestALateRowIsStaleThoughItsLabelsCurrentRowGoesInAnotherCall(t *testing.T) {
	r := startWitnessedRescue(t, 1, 3)
	r.expectRows("bob B 2 = saved old:0")
	earlier := r.backUp("old")
	r.stop("old")
	r.recover(r.job("new", earlier))
	ahead := slices.Repeat([]string{"alice A 1 = conflict recovered new:none"}, 1023) // so that a call ends between bob's rows
	r.expectRows(append(ahead, "bob A 1 new:0 = stale", "bob B 2 new:0 = unchanged new:0")...)
}

func TestAPhonesWriteHidesNoErasureFromARow(t *testing.T) {
	r := startRescue(t, 1)
	write := func(label string) { r.need(second(apptest.Save(ctx, r.device(), []byte(label), []byte("a phone's")))) }
	r.expectRows("alice A 1 = saved old:0", "bob A 1 = saved old:0")
	r.mustErase("alice")
	r.mustErase("bob")
	r.expectRows("bob B 2 old:1 = saved old:2")
	write("alice")
	write("bob")
	r.expectRows("alice A 1 = conflict erased old:2", "bob B 2 = conflict written old:3")
}

// dismissive is a network on which the replicas of one cell call every row stale.
type dismissive struct {
	rpc.Network
	cell string
}

func (n *dismissive) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method != protocol.Publish.Name || !strings.HasPrefix(node, n.cell) {
		return n.Network.Call(ctx, node, method, request, limit)
	}
	return wire.Append(nil, &protocol.RowResults{Size: 1, Each: []protocol.RowResult{{Outcome: protocol.RowStale, Versions: 1, Next: 99}}}), nil
}

func TestARowIsNotCalledStaleOnOneCellsWord(t *testing.T) {
	c := start(t, 1, usual)
	o := c.operator
	o.Net = &dismissive{o.Net, "old-a-"}
	p := newPublisher(o)
	for i := range c.Layout.Log("old").Replicas() {
		if results, err := p.Publish(ctx, []publish.Row{{Label: fmt.Append(nil, "user", i)}}); results[0].Outcome != publish.Saved {
			t.Errorf("row %d gave %+v, %v", i, results[0], err)
		}
	}
}

func TestAMovedRowGoesOnlyToTheLogThatTheOldOneNamed(t *testing.T) {
	s := usual
	s.logs = 3
	c := start(t, 1, s)
	c.expectRows("alice A 1 = saved old:0")
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
	o, outdated := c.operator, *c.Layout
	outdated.Logs = slices.Delete(slices.Clone(outdated.Logs), 1, 2)
	o.Layout = func() *layout.Cluster { return &outdated }
	results, err := newPublisher(o).Compare(ctx, []publish.Row{{Label: []byte("alice"), Value: []byte("A")}})
	if results[0].Outcome != publish.Retry || !strings.Contains(results[0].Error, "config/") {
		t.Errorf("got %+v, %v", results[0], err)
	}
}
