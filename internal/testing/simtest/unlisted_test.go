package simtest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/apptest"
	"keyferry.example/keyferry/kt"
)

// The worlds differ only in alice, whom the prober once looked up. Nothing that it is told may show which world it is in.
func TestWorldsThatDifferInAnUnlistedLabelGiveTheSameRefusals(t *testing.T) {
	var first []string
	for _, world := range []string{"unchanged", "changed", "erased", "absent"} {
		t.Run(world, func(t *testing.T) {
			told := probeWorld(t, world)
			if first == nil {
				first = told
			}
			for i := range told {
				if told[i] != first[i] {
					t.Errorf("%s\nbut if she is unchanged, %s", told[i], first[i])
				}
			}
		})
	}
}

func probeWorld(t *testing.T, world string) (told []string) {
	c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{2, 1, 1}, bits: 2})
	save := func(label string, value []byte) {
		c.must(second(apptest.Save(ctx, c.newPhone(), []byte(label), value)))
	}
	save("mallory", bytes.Repeat([]byte("m"), 65_000))
	seen := kt.Hash{1}
	if world != "absent" {
		save("alice", []byte("key"))
		c.Sleep(3 * time.Second)
		found, err := c.operator.Greatest(ctx, c.Layout.Log("old"), []byte("alice"))
		c.must(err)
		seen = found[0].Commitment
	}
	switch world {
	case "changed":
		save("alice", []byte("another key"))
	case "erased":
		c.mustErase("alice")
	}
	old := c.Layout.Log("old")
	for _, stage := range []struct {
		name  string
		begin func()
	}{
		{"with no fault", func() {}},
		{"with a replica cut off", func() { c.Net.Isolate(c.Machine("old-a-2")) }},
		{"after the move", func() {
			c.Net.Heal()
			c.awaitServing()
			c.must(c.operator.Start(ctx, "old", operator.Pace{}))
			c.must(second(c.operator.Await(ctx, "old", func(operator.Progress) {})))
		}},
		{"with no leader", func() {
			for _, m := range c.machines(old.Sequencers) {
				m.Kill()
			}
		}},
	} {
		stage.begin()
		c.Sleep(2 * old.IdleLease)
		for _, server := range []string{"old-lookup-1", "old-a-1", "old-b-1"} {
			told = append(told, fmt.Sprintf("%s, %s gives %v", stage.name, server, c.probe(server, seen)))
		}
	}
	return told
}

// probe counts the outcomes of guesses about alice, alone and at the end of a batch that is all but full.
func (c *cluster) probe(server string, seen kt.Hash) map[string]int {
	alice, outcomes := []byte("alice"), map[string]int{}
	own := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte("mallory")}.Encode()}
	ask := func(requests []api.Request) []api.BatchResult {
		reply, err := c.RoundTrip(ctx, server, &api.Request{Op: api.OpBatch, Body: api.EncodeBatch(requests)})
		if err != nil {
			return slices.Repeat([]api.BatchResult{{Err: api.AsError(err)}}, len(requests))
		}
		results, err := api.ParseBatchResults(reply.Body)
		c.must(err)
		return results
	}
	refused := func(r api.BatchResult) bool { return r.Err != nil }
	filling := slices.Repeat([]api.Request{own}, max(slices.IndexFunc(ask(slices.Repeat([]api.Request{own}, 200)), refused)-2, 0))
	for i, guess := range []api.Request{
		{Op: api.OpSearch, Body: kt.SearchRequest{Label: alice, Seen: seen}.Encode()},
		{Op: api.OpSearch, Body: kt.SearchRequest{Label: alice, Seen: kt.Hash{2}}.Encode()},
		{Op: api.OpContactMonitor, Body: kt.ContactMonitorRequest{Label: alice, Entries: []kt.MapEntry{{Position: 3, Version: 1}}, Seen: kt.Hash{2}}.Encode()},
	} {
		outcomes[fmt.Sprintf("guess %d alone: %v", i, second(c.RoundTrip(ctx, server, &guess)))]++
		for _, result := range ask(slices.Concat(filling, slices.Repeat([]api.Request{guess}, 800)))[len(filling):] {
			outcomes[fmt.Sprintf("guess %d in a batch: %v", i, result.Err)]++
		}
	}
	return outcomes
}
