package client

import (
	"context"
	"time"

	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/kt"
)

// Runtime is the client's only source of time and tasks, and its only way to wait. With it and
// crypto/rand replaced, a client runs deterministically inside a simulator.
type Runtime interface {
	// Now reads the wall clock, against which heads' timestamps are checked.
	Now() time.Time
	// Uptime reads a clock that never jumps. It may stand still while the device sleeps.
	Uptime() time.Duration
	// Go starts a task.
	Go(task func())
	// Wait returns nil once done is closed, and an error after limit or when ctx ends.
	// A nil done is never closed, and a negative limit never passes.
	Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error
}

const (
	effortLookup  = fetch.Lookup
	effortBatch   = fetch.Batch
	effortUpdate  = fetch.Update
	effortCatchUp = fetch.CatchUp
)

type effort = fetch.Effort

func during(ctx context.Context, call effort) context.Context { return fetch.During(ctx, call) }

// delivery gets a round to a log, however often it has to be asked.
type delivery struct {
	*fetch.Delivery
	log     *endpoint
	strikes int // see strikesToAccuse
}

// newDelivery returns a delivery for a request that is a call by itself.
func (c *Client) newDelivery(log *endpoint, e effort, label []byte) *delivery {
	return c.deliveryDuring(context.Background(), log, e, label)
}

func (c *Client) deliveryDuring(ctx context.Context, log *endpoint, e effort, label []byte) *delivery {
	return &delivery{Delivery: c.network.Begin(ctx, &log.target, e, label, c.order), log: log}
}

// target says where a log's requests go.
func (o *Options) target(log Log, config *kt.Configuration, urls []string) fetch.Log {
	target := fetch.Log{ID: log.ID, Config: config, URLs: urls, Refused: log.refused, Health: new(fetch.Health)}
	if o.Locate != nil {
		target.Locate = func() []string { return o.Locate(log) }
	}
	if o.Route != nil {
		target.Route = func(label []byte) []string { return o.Route(log, label) }
	}
	return target
}

func (o *Options) network() *fetch.Network {
	return fetch.New(fetch.Options{
		Transport: o.Transport, Runtime: o.Runtime, Archive: o.Archive,
		LaterURLs: o.LaterURLs, WithdrawnURLs: o.WithdrawnURLs, Registrar: o.Registrar,
		AddressKey: o.AddressKey, AddressRevision: o.AddressRevision,
		ReadPatience: o.ReadPatience, WritePatience: o.WritePatience, MonitorPatience: o.MonitorPatience,
	})
}
