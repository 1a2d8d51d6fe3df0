package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// A flood of batches must get what the replicas can answer before their senders give up, and
// refusals for the rest. Otherwise every batch is done late, and then again in another cell.
func TestFloodOfBatchesIsAnsweredInPartAndInTime(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{2, 2, 2}, bits: 2})
	var searches []api.Request
	for _, label := range c.accounts(50) {
		searches = append(searches, api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode()})
	}
	c.Net.MinDelay, c.Net.MaxDelay = 10*time.Millisecond, 10*time.Millisecond
	// Computing takes no time in the simulation, so one replica's processors are taken by hand, and so is the syncs' own turn.
	busy := c.machines(c.Layout.Logs[0].Replicas())[1].Env()
	for _, class := range []admission.Class{admission.Write, admission.Sync} {
		busy.Host.Go(func() {
			_ = busy.Scheduler.Each(ctx, class, 8, func(int, *admission.Turn) error { return host.Sleep(ctx, busy.Host, time.Second) })
		})
	}
	question := protocol.Question{Request: api.Request{Op: api.OpBatch, Body: api.EncodeBatch(searches)}}
	var results []api.BatchResult
	c.must(host.Each(c.Operator.Host, 40, 40, func(int) error {
		answer, err := protocol.Ask.Call(ctx, c.Operator.Net, "old-a-1", &question, 600*time.Millisecond)
		if err != nil {
			return err
		}
		more, err := api.ParseBatchResults(answer.Body)
		results = append(results, more...)
		return err
	}))
	refused := slices.DeleteFunc(slices.Clone(results), func(r api.BatchResult) bool { return r.Err == nil })
	if len(refused) == 0 || len(refused) == len(results) {
		t.Fatalf("%d of %d queries were refused", len(refused), len(results))
	}
	if slices.ContainsFunc(refused, func(r api.BatchResult) bool { return r.Err.Code != api.Overloaded || r.Err.RetryAfter == 0 }) {
		t.Error("a refusal does not say when to come back")
	}
}

// After a seal every phone asks for its proof at once, so that must not fall to the label's holder.
func TestEveryReplicaProvesTheSealByItself(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{4}, bits: 2})
	c.accounts(20)
	replicas := c.Layout.Logs[0].Replicas()
	expectSealed := func(replica string, want bool) {
		t.Helper()
		head, err := c.newPhone(replica).Refresh(ctx, 0)
		if err != nil || head.Sealed != want {
			t.Fatalf("%s: sealed is %t, and the error %v", replica, head.Sealed, err)
		}
	}
	for _, replica := range replicas {
		expectSealed(replica.Name, false)
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Resting })
	_, err := c.operator.Seal(ctx, "old")
	c.must(err)
	c.Sleep(time.Second)
	for _, replica := range replicas {
		expectSealed(replica.Name, true)
	}
	for i, machine := range c.machines(replicas) {
		for _, other := range c.machines(replicas) {
			other.Pause()
		}
		machine.Resume()
		expectSealed(replicas[i].Name, true)
	}
}
