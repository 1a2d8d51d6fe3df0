package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// These loads come from many phones at once, none of which does anything wrong.

// crowd is open connections, and the tokens of many phones.
func (t *target) crowd(ctx context.Context, request func() api.Request) (p *pool, call func() error, err error) {
	tokens := make([]string, floodConnections)
	for i := range tokens {
		tokens[i] = t.newToken(0)
	}
	p, err = t.newPool(ctx, floodConnections/2)
	return p, func() error { return p.send(ctx, post(request(), tokens[rand.N(len(tokens))]), nil) }, err
}

// besideAnEdge overloads the replica by half with phones' requests, while an edge server asks for a tenth of the lookups that it can answer.
func besideAnEdge(request func(*target) api.Request) func(*target, context.Context) (LoadResult, error) {
	return func(t *target, ctx context.Context) (r LoadResult, err error) {
		phones, call, err := t.crowd(ctx, func() api.Request { return request(t) })
		if err != nil {
			return r, err
		}
		defer phones.close()
		edge, err := t.newPool(ctx, floodConnections/4)
		if err != nil {
			return r, err
		}
		defer edge.close()
		token := t.newToken(edgeRate)
		search := func() error { return edge.send(ctx, post(t.anySearch(), token), nil) }
		rate, most := capacity(32*t.Cores, time.Second, search)/10, capacity(32*t.Cores, t.Duration/2, call)
		return t.compare(ctx, rate, func(*target, context.Context) (string, error) {
			y := offer(ctx, 1.5*most, t.Duration+leadIn, cap(phones.idle), call)
			return fmt.Sprintf("the phones got %.0f answers a second, and %.0f alone", float64(y.answered-y.late)/(t.Duration+leadIn).Seconds(), most), nil
		}, search)
	}
}

// anyMonitoring watches eight contacts, each from when it was added.
func (t *target) anyMonitoring() api.Request {
	items := make([]api.Request, 8)
	for i := range items {
		account := rand.N(longAccount)
		request := kt.ContactMonitorRequest{Last: t.size, Label: label(account), Entries: []kt.MapEntry{{Position: kt.Position(account)}}}
		items[i] = api.Request{Op: api.OpContactMonitor, Body: request.Encode()}
	}
	return batchOf(items...)
}

// burst keeps the replica three quarters busy with new connections, and triples them for a while.
// As a client does, a caller that has waited for hedgeAfter tries again on another connection.
func (t *target) burst(ctx context.Context) (r LoadResult, err error) {
	const busy, length, hedgeAfter = 0.75, 3 * time.Second, 60 * time.Millisecond
	token := t.newToken(edgeRate)
	once := func() error { return t.once(ctx, post(t.anySearch(), token)) }
	hedged := func() error {
		results := make(chan error, 2)
		go func() { results <- once() }()
		pending := 1
		select {
		case err := <-results:
			if pending--; err == nil {
				return nil
			}
		case <-time.After(hedgeAfter):
		}
		go func() { results <- once() }()
		if err := <-results; err == nil || pending == 0 {
			return err
		}
		return <-results
	}
	rate := busy * capacity(32*t.Cores, t.Duration/2, once)
	const maxInFlight = 8000
	before := offer(ctx, rate, length, maxInFlight, hedged)
	var loads sync.WaitGroup
	defer loads.Wait()
	loads.Go(func() { offer(ctx, 2*rate, length, maxInFlight, hedged) })
	loads.Go(func() { offer(ctx, rate, length+recovery, maxInFlight, hedged) })
	time.Sleep(length + recovery)
	after := offer(ctx, rate, length, maxInFlight, hedged)
	return LoadResult{
		QuietMillis: before.p99(), Millis: after.p99(), Missed: after.missed(),
		Note: fmt.Sprintf("at %.0f a second, a median of %.1f ms before and %.1f ms after", rate, before.waits.Millis(0.5), after.waits.Millis(0.5)),
	}, ctx.Err()
}
