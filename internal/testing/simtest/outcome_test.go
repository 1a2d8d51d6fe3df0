package simtest

import (
	"slices"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestAnUpdateIsCalledSavedOnlyIfAllItsValuesAre(t *testing.T) {
	c := start(t, 1, lean)
	expect := func(want api.Outcome, label string, further ...string) {
		t.Helper()
		update := firstUpdate(label, 1)
		for _, value := range further {
			update.Values = append(update.Values, chain.Value{Bytes: []byte(value)}.Encode())
		}
		reply, err := c.RoundTrip(ctx, "old-a-1", &api.Request{Op: api.OpUpdate, Body: update.Encode()})
		if c.must(err); reply.Outcome != want {
			t.Errorf("%s with %q is %q, want %q", label, further, reply.Outcome, want)
		}
	}
	expect(api.OutcomeSaved, "alice")
	expect(api.OutcomeConflict, "alice", "revoked")
	expect(api.OutcomeSaved, "bob", "second")
	expect(api.OutcomeSaved, "bob", "second")
	expect(api.OutcomeConflict, "bob", "revoked")
}

func TestAReplicaThatLagsDoesNotCallACorrectUpdateInvalid(t *testing.T) {
	c := start(t, 1, usual)
	send := func(server string, greatest kt.Optional[kt.Version]) error {
		update := firstUpdate("alice", 1)
		update.Greatest = greatest
		return second(c.RoundTrip(ctx, server, &api.Request{Op: api.OpUpdate, Body: update.Encode()}))
	}
	old := c.Layout.Log("old")
	lagging := c.machines(layout.ReplicasOf(old.Cells[2:]))
	c.Net.Partition(lagging, c.machines(slices.Concat(old.Sequencers, layout.ReplicasOf(old.Cells[:2]))))
	c.must(send("old-a-1", kt.Optional[kt.Version]{}))
	if err := send(lagging[0].Name, kt.Some[kt.Version](0)); err == nil || !api.AsError(err).Code.Temporary() {
		t.Errorf("the next update got %v", err)
	}
	if err := send("old-a-1", kt.Some[kt.Version](5)); !api.Is(err, api.Invalid) {
		t.Errorf("an update after a version that does not exist got %v", err)
	}
}
