package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
)

// crossedLabels is how many a phone syncs as it crosses the seal.
const crossedLabels = 8

// cross has a phone that has not heard of the seal ask one server, alone or in a batch. It is either new, or
// has met the successor, and only then does it let the old log answer with the seal.
func (p *probes) cross(ctx context.Context, random *rand.Rand) func() {
	i, labels := random.IntN(len(p.informed)), make([][]byte, crossedLabels)
	for j, first := 0, random.IntN(len(p.labels)); j < len(labels); j++ {
		labels[j] = p.labels[(first+j)%len(p.labels)]
	}
	crosser := like(p.informed[i], "crossing")
	if random.IntN(3) == 0 {
		crosser = like(p.stubborn[i], "crossing")
	}
	switch marks := p.Watch.Marks(); {
	case marks.Fenced < epoch.EndRank:
		if p.below(marks.Swept) > 0 && len(p.informed[i].Logs()) == 1 {
			return func() { p.Phones.Lookup(ctx, p.informed[i], p.labels[0], time.Now()) }
		}
		return func() {}
	case random.IntN(2) == 0:
		return func() { p.Phones.Lookup(ctx, crosser, labels[0], time.Now()) }
	}
	return func() { p.Phones.Sync(ctx, crosser, labels, time.Now()) }
}

// crossings counts the replies that take a phone across a seal.
type crossings struct {
	api.Transport
	lookups, syncs atomic.Uint64 // from the sealed log
	records        atomic.Uint64 // from the next, with the record of the final head
}

// RoundTrip implements api.Transport.
func (c *crossings) RoundTrip(ctx context.Context, url string, request *api.Request) (*api.Reply, error) {
	reply, err := c.Transport.RoundTrip(ctx, url, request)
	switch {
	case err != nil || !request.Crossing:
	case reply.Sealed && request.Op == api.OpBatch:
		c.syncs.Add(1)
	case reply.Sealed:
		c.lookups.Add(1)
	case len(reply.Attached) > 0 && !reply.Absent:
		c.records.Add(1)
	}
	return reply, err
}

func (c *crossings) String() string {
	return fmt.Sprintf("%d lookups and %d syncs have crossed the seal, and %d answers came with its record", c.lookups.Load(), c.syncs.Load(), c.records.Load())
}

// check fails a drill that in which no lookup, or no sync, has crossed.
func (c *crossings) check() error {
	if c.lookups.Load() == 0 || c.syncs.Load() == 0 {
		return errors.New("only " + c.String())
	}
	return nil
}
