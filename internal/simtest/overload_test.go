package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/protocol"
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
