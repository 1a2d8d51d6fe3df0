package relay

import (
	"context"
	"slices"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/kt"
)

var errResults = api.Errorf(api.Unavailable, "a server did not answer each request of a batch")

// answerBatch passes a batch on under the phone's token, so the server refuses each part that the token does not allow.
// It leaves out the parts that the edge can answer. Those are at the final head, so it asks for the rest at that head too.
func (c *call) answerBatch(ctx context.Context) (*api.Reply, error) {
	parts, err := api.ParseBatch(c.request.Body)
	if err != nil {
		return nil, err
	}
	var (
		own    = map[int]*api.Reply{}
		shared = map[int]*query.Query{} // that the edge would keep
		rest   = parts[:0]
		q      query.Query
	)
	leased := c.leased()
	c.traits.ahead = uint64(c.request.MinSize) > c.latest.Load() // even if no part is well formed
	for i, part := range parts {
		part.MinSize = c.request.MinSize
		if q = (query.Query{}); c.parse(&q, &part) == nil {
			if reply, _ := c.kept.peek(c.log, &q, leased); reply != nil {
				own[i] = reply
				continue
			}
			if c.include(&q); c.kept.isClosing(&q) {
				shared[i] = new(q)
			}
		}
		rest = append(rest, part)
	}
	c.traits.writes = false // the server refuses such a part
	if len(own)+len(shared) == 0 {
		return c.forward(ctx)
	}
	room, _ := rooms.Get().(*[]byte)
	out := c.request.Room[:0]
	answers, err := c.forwardAtFinalHead(ctx, rest, room)
	if err != nil {
		return nil, err
	}
	results := make([]api.BatchResult, len(parts))
	for i := range results {
		if own[i] != nil {
			results[i].Reply = *own[i]
			continue
		}
		if results[i], answers = answers[0], answers[1:]; shared[i] != nil && results[i].Err == nil {
			c.kept.remember(c.log, shared[i], &results[i].Reply)
		}
	}
	defer rooms.Put(room)
	return &api.Reply{Body: api.AppendBatchResults(out, results), Sealed: true}, nil
}

// rooms has the buffers for answers that are then joined with the edge's own. None grows past largestRoom.
var rooms = sync.Pool{New: func() any { return new([]byte) }}

const largestRoom = 1 << 20

// forwardAtFinalHead returns results that may be in room.
func (c *call) forwardAtFinalHead(ctx context.Context, parts []api.Request, room *[]byte) ([]api.BatchResult, error) {
	if len(parts) == 0 {
		return nil, nil
	}
	c.request.Body, c.request.Short, c.request.Room = api.EncodeBatch(parts), false, *room
	c.request.MinSize = max(c.request.MinSize, kt.Size(c.kept.final.Load()))
	reply, err := c.forward(ctx)
	if err != nil {
		return nil, err
	}
	*room = slices.Grow(*room, min(len(reply.Body), largestRoom)) // for the next answer
	results, err := api.ParseBatchResults(reply.Body)
	if err != nil || len(results) != len(parts) || !reply.Sealed {
		return nil, errResults
	}
	return results, nil
}

// failureIn returns a refusal within the answer to a batch that another server might not give, or nil.
// A sound server is behind for the few labels that have just moved, but not for most of a batch.
func (c *call) failureIn(reply *api.Reply) error {
	refusals, _ := reply.BatchRefusals() // the phone judges a malformed answer
	behind := 0
	for _, refusal := range refusals {
		switch {
		case refusal == nil, api.ReasonOf(refusal) == api.Leaderless, api.ReasonOf(refusal) == api.NotHeld:
		case refusal.Code == api.Unavailable:
			return refusal
		case refusal.Code == api.Behind && !c.traits.ahead:
			if behind++; 2*behind > len(refusals) {
				return refusal
			}
		}
	}
	return nil
}
