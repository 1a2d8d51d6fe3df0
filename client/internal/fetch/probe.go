package fetch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/kt"
)

// mostProbes bounds the addresses that are asked whether a log with an archive still runs.
const mostProbes = 8

// stillServes reports whether some address shows, within leastSilence, a head that the log has signed.
// It may outlive the delivery, so it reads only the fields that never change.
func (d *Delivery) stillServes(ctx context.Context) bool {
	verifier, err := kt.NewVerifier(d.log.Config, nil)
	urls := slices.Collect(d.Network.replicas(d.log, nil, NewOrder()))
	if urls = urls[:min(len(urls), mostProbes)]; err != nil || len(urls) == 0 {
		return false
	}
	var (
		shown    atomic.Bool
		failures atomic.Int64
	)
	known := make(chan struct{})
	conclude := sync.OnceFunc(func() { close(known) })
	for _, url := range urls {
		d.options.Runtime.Go(func() {
			reply, err := d.carry(ctx, url, &api.Request{Op: api.OpHead, Body: kt.HeadRequest{}.Encode()})
			if err == nil {
				_, err = verifier.Head(kt.Basis{AnyAge: true}, reply.Body)
			}
			if err == nil {
				shown.Store(true)
			}
			if err == nil || failures.Add(1) == int64(len(urls)) {
				conclude()
			}
		})
	}
	_ = clock.Pause(ctx, d.options.Runtime, known, leastSilence)
	return shown.Load()
}
