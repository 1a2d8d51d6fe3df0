package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestAServerThatIsCutOffShowsNoValueByItsVersion(t *testing.T) {
	k := startKeyed(t, sim.New(t, 1), keyedShape)
	label := k.confide(1)[0]
	for _, server := range []string{"old-lookup-1", "old-c-1"} {
		if k.Sleep(3 * time.Second); !k.showsFirstValue(server, "leaked", label) {
			t.Fatalf("%s withheld the value while it had a lease", server)
		}
		k.Net.Isolate(k.Machine(server))
		if k.Sleep(k.Layout.Log("old").IdleLease); k.showsFirstValue(server, "leaked", label) {
			t.Errorf("%s showed the value after its lease", server)
		}
	}
}

// An owner that has missed a version must read it here before it can update its moved label.
func TestAMovingLogWithNoLeaderShowsValuesUnderTheNextLogsLease(t *testing.T) {
	k := startKeyed(t, sim.New(t, 1), keyedShape)
	label := k.confide(1)[0]
	k.must(k.operator.Start(ctx, "old", operator.Pace{}))
	k.must(second(k.operator.Await(ctx, "old", func(operator.Progress) {})))
	k.Sleep(5 * time.Second)
	k.eachSequencer((*sim.Machine).Kill)
	k.drop("old-c-1", "old-lookup-1")
	k.Sleep(3 * k.Layout.Log("old").IdleLease)
	for _, server := range []string{"old-c-1", "old-lookup-1"} {
		if k.showsFirstValue(server, "leaked", label) || !k.showsFirstValue(server, "kept", label) {
			t.Errorf("%s did not refuse the dropped key alone", server)
		}
	}
}

// cutOffInAMove has a voter reach only the next log for a lease. Its machine may have been replaced under its name, and
// the replacement then confirms erasures for it.
func cutOffInAMove(t *testing.T, cells []int, missesRevision bool) {
	k := startKeyed(t, sim.New(t, 1), shape{logs: 2, sequencers: 1, movers: 1, cells: cells, bits: 2})
	label, server := k.confide(1)[0], "old-a-1"
	k.must(k.operator.Start(ctx, "old", operator.Pace{}))
	k.Sleep(10 * time.Second)
	k.Net.Intercept = func(m sim.Message) bool {
		return m.From.Log != m.To.Log || m.From.Name != server && m.To.Name != server
	}
	if missesRevision {
		k.drop(server)
	}
	if k.Sleep(k.Layout.Log("old").IdleLease); k.showsFirstValue(server, "kept", label) {
		t.Errorf("as one of %d voters, it showed the value after its lease", len(cells))
	}
}

func TestTheNextLogsLeaseIsNotEnoughForAServerThatIsCutOffFromItsOwn(t *testing.T) {
	cutOffInAMove(t, []int{1, 1, 1}, false)
	cutOffInAMove(t, []int{1}, true)
}

func TestAReplacedOnlyVoterWithTheLatestFilesShowsNoErasedValue(t *testing.T) {
	for _, percent := range []float64{0.001, 100} {
		k := startKeyed(t, sim.New(t, 1), shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}, bits: 2})
		labels, lost := k.confide(2), k.Machine("old-a-1")
		k.unattended = true
		k.must(k.operator.Start(ctx, "old", operator.Pace{Percent: percent}))
		k.Sleep(10 * time.Second)
		asker := []*sim.Machine{k.Machine("operator")}
		k.Net.Isolate(lost)
		k.Net.Partition([]*sim.Machine{lost}, asker)
		replacement := lost.Clone()
		replacement.Restart()
		k.awaitServing()
		k.mustErase(labels[0])
		k.Net.Heal()
		k.Net.Partition([]*sim.Machine{lost}, append(k.machines(k.Layout.Log("old").Sequencers), replacement))
		k.Net.Partition([]*sim.Machine{replacement}, asker)
		k.Sleep(k.Layout.Log("old").IdleLease)
		if k.showsFirstValue(lost.Name, "kept", labels[0]) {
			t.Errorf("with %v%% moved, it showed the erased value", percent)
		}
		if percent == 100 && !k.showsFirstValue(lost.Name, "kept", labels[1]) {
			t.Error("it withheld a value that its owner needs in order to follow the move")
		}
	}
}

func TestASearchWithACommitmentGetsItsTombstoneOrOneRefusal(t *testing.T) {
	c := start(t, 1, withLookups)
	expectRefusal := func(label string, seen kt.Hash) {
		t.Helper()
		for _, server := range []string{"old-lookup-1", "old-a-1"} {
			search := &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label), Seen: seen}.Encode()}
			if _, err := c.RoundTrip(ctx, server, search); !api.Is(err, api.Forbidden) {
				t.Errorf("%s answered about %s with %v", server, label, err)
			}
		}
	}
	update := firstUpdate("alice", 1)
	c.must(second(c.RoundTrip(ctx, "old-a-1", &api.Request{Op: api.OpUpdate, Body: update.Encode()})))
	c.Sleep(3 * time.Second)
	// A proof that was made and then withheld would still fill a batch, and so show that the value has not changed.
	expectRefusal("alice", kt.Commit(update.Opening(c.Layout.Log("old").ID(), 0), update.Label, 0, chain.Value{Bytes: []byte("key")}.Encode()))

	c.moveAll("old")
	for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
		m.Kill()
	}
	c.Sleep(2 * c.Layout.Log("old").IdleLease)
	expectRefusal("alice", kt.Hash{1})
	expectRefusal("nobody", kt.Hash{1})
}

func TestAThawedServerHonoursNoDroppedKeyWhenBothItsClocksAreBehind(t *testing.T) {
	for _, sound := range []string{"its wall clock", "neither clock"} {
		k := startKeyed(t, sim.New(t, 1), keyedShape)
		label, m := k.confide(1)[0], k.Machine("old-lookup-1")
		k.migrate("old", operator.Pace{})
		k.Sleep(time.Minute)
		k.eventually(time.Minute, "it shows the value", func() bool { return k.showsFirstValue(m.Name, "leaked", label) })
		k.Net.Isolate(m)
		began, thaw := k.Elapsed(), m.Freeze()
		k.drop(m.Name)
		if k.Sleep(time.Minute); sound == "neither clock" {
			m.Skew += began - k.Elapsed()
		}
		if thaw(); k.showsFirstValue(m.Name, "leaked", label) {
			t.Fatalf("with %s sound, it showed a dropped key the value", sound)
		}
	}
}
