package overload

import (
	"context"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/pipeline"
)

const (
	floodFactor = 5
	recovery    = 2 * time.Second
	// floodConnections is about as many as a replica of 512 MiB keeps open.
	floodConnections = 2000
)

// flood measures a call's capacity, then offers floodFactor times that, and then measures it again.
// Meanwhile another caller asks for heads, which go first as updates do.
func (t *target) flood(ctx context.Context, callers, maxInFlight int, call func() error) (Result, error) {
	others, err := t.newPool(ctx, 16)
	if err != nil {
		return Result{}, err
	}
	defer others.close()
	head := post(api.Request{Op: api.OpHead, Body: kt.HeadRequest{Last: t.size}.Encode()}, "")
	capacity(callers, time.Second/2, call) // warms the replica
	r := Result{Capacity: capacity(callers, t.Duration/2, call)}

	var during, heads *tally
	var loads sync.WaitGroup
	loads.Go(func() { during = offer(ctx, floodFactor*r.Capacity, t.Duration, maxInFlight, call) })
	loads.Go(func() {
		heads = offer(ctx, 100, t.Duration, cap(others.idle), func() error { return others.send(ctx, head, nil) })
	})
	time.Sleep(t.Duration + recovery)
	r.After = capacity(callers, t.Duration/2, call)
	loads.Wait()
	r.Sent, r.During = float64(during.sent)/t.Duration.Seconds(), float64(during.answered-during.late)/t.Duration.Seconds()
	r.Millis, r.Missed = heads.p99(), heads.missed()
	return r, ctx.Err()
}

func (t *target) handshakes(ctx context.Context) (Result, error) {
	token := t.newToken(edgeRate)
	return t.flood(ctx, 32*t.Cores, 16_000, func() error { return t.once(ctx, post(t.anySearch(), token)) })
}

func (t *target) openConnections(ctx context.Context) (Result, error) {
	p, err := t.newPool(ctx, floodConnections)
	if err != nil {
		return Result{}, err
	}
	defer p.close()
	token := t.newToken(edgeRate)
	return t.flood(ctx, 32*t.Cores, floodConnections, func() error { return p.send(ctx, post(t.anySearch(), token), nil) })
}

func (t *target) newPipeline() *pipeline.Transport {
	return pipeline.New(pipeline.Options{Roots: t.site.Credentials().Roots(), Timeout: patience})
}

func (t *target) pipelined(ctx context.Context) (Result, error) {
	pipe, token := t.newPipeline(), t.newToken(edgeRate)
	defer pipe.Close()
	return t.flood(ctx, 128*t.Cores, 30_000, func() error {
		q := t.anySearch()
		q.Token = token
		_, err := pipe.RoundTrip(ctx, "https://"+t.address, &q)
		return err
	})
}
