package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Some of each round's labels are at the other replica, so a round takes some time.
func TestACallsLaterRoundGoesBeforeACrowdOfFirstOnes(t *testing.T) {
	const server, crowd = "old-a-1", 400
	c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{2}, bits: 2})
	labels := c.accounts(8)
	c.Sleep(time.Second)
	size := status(c, protocol.SequencerStatus, c.leader("old").Name).Head.Size
	first := []api.Request{{Op: api.OpSearch, Body: kt.SearchRequest{Last: size, Label: chain.TopicSealed.Label(c.Layout.Logs[0].ID())}.Encode()}}
	for _, label := range labels {
		page := kt.OwnerMonitorRequest{Last: size, Label: []byte(label), Start: kt.Some(size.Last()), Greatest: kt.Some[kt.Version](0)}
		first = append(first, api.Request{Op: api.OpOwnerMonitor, Body: page.Encode()})
	}
	ask := func(parts []api.Request) error {
		_, err := c.RoundTrip(ctx, server, &api.Request{Op: api.OpBatch, Body: api.EncodeBatch(parts)})
		return err
	}
	c.takeEveryTurn(server)
	c.Sleep(time.Second)
	answered := 0
	for range crowd {
		c.Operator.Host.Go(func() {
			if ask(first) == nil {
				answered++
			}
		})
	}
	c.Sleep(100 * time.Millisecond)
	if err := ask(first[1:]); err != nil || answered > crowd/3 {
		t.Errorf("%d first rounds were answered before the later one, which ended with %v", answered, err)
	}
	if c.Sleep(2 * time.Second); answered != crowd {
		t.Errorf("%d first rounds were answered in all", answered)
	}
}
