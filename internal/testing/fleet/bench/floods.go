package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

const (
	floodFactor = 5
	recovery    = 2 * time.Second
	// floodConnections is about as many as a replica of 512 MiB keeps open.
	floodConnections = 2000
)

// source makes a flood's requests. Its results are answers or requests a second.
type source struct {
	capacity func(d time.Duration) float64
	offer    func(rate float64, d time.Duration) (sent, answered float64)
}

// calling returns a source that has a task for each call.
func (t *target) calling(ctx context.Context, maxInFlight int, call func() error) source {
	return source{
		capacity: func(d time.Duration) float64 { return capacity(32*t.Cores, d, call) },
		offer: func(rate float64, d time.Duration) (sent, answered float64) {
			y := offer(ctx, rate, d, maxInFlight, call)
			return float64(y.sent) / d.Seconds(), float64(y.answered-y.late) / d.Seconds()
		},
	}
}

// flood measures a source's capacity, then offers floodFactor times that, and then measures it again.
// Meanwhile another caller asks for heads, which go first as updates do.
func (t *target) flood(ctx context.Context, s source) (LoadResult, error) {
	others, err := t.newPool(ctx, 16)
	if err != nil {
		return LoadResult{}, err
	}
	defer others.close()
	head := post(api.Request{Op: api.OpHead, Body: kt.HeadRequest{Last: t.size}.Encode()}, "")
	s.capacity(time.Second / 2) // warms the replica
	r := LoadResult{Capacity: s.capacity(t.Duration / 2)}

	var heads *tally
	var loads sync.WaitGroup
	loads.Go(func() { r.Sent, r.During = s.offer(floodFactor*r.Capacity, t.Duration) })
	loads.Go(func() {
		heads = offer(ctx, 100, t.Duration, cap(others.idle), func() error { return others.send(ctx, head, nil) })
	})
	time.Sleep(t.Duration + recovery)
	r.After = s.capacity(t.Duration / 2)
	loads.Wait()
	r.Millis, r.Missed = heads.p99(), heads.missed()
	return r, ctx.Err()
}

func (t *target) handshakes(ctx context.Context) (LoadResult, error) {
	token := t.newToken(edgeRate)
	return t.flood(ctx, t.calling(ctx, 16_000, func() error { return t.once(ctx, post(t.anySearch(), token)) }))
}

func (t *target) openConnections(ctx context.Context) (LoadResult, error) {
	p, err := t.newPool(ctx, floodConnections)
	if err != nil {
		return LoadResult{}, err
	}
	defer p.close()
	token := t.newToken(edgeRate)
	return t.flood(ctx, t.calling(ctx, floodConnections, func() error { return p.send(ctx, post(t.anySearch(), token), nil) }))
}

func (t *target) pipelined(ctx context.Context) (LoadResult, error) {
	return t.floodPipe(ctx, t.newRawPipe(api.PipelineProtocol, t.newToken(edgeRate)))
}

func (t *target) windowed(ctx context.Context) (LoadResult, error) {
	return t.floodPipe(ctx, t.newRawPipe(api.NamedPipelineProtocol, t.site.Minter().Edge(time.Hour, edgeRate)))
}

func (t *target) floodPipe(ctx context.Context, p *rawPipe) (LoadResult, error) {
	var flood answers
	r, err := t.flood(ctx, source{
		capacity: func(d time.Duration) float64 {
			_, got := p.run(ctx, 0, 200*t.Cores, d)
			return float64(got.inTime) / d.Seconds()
		},
		offer: func(rate float64, d time.Duration) (sent, answered float64) {
			sent, flood = p.run(ctx, rate, 0, d)
			return sent, float64(flood.inTime) / d.Seconds()
		},
	})
	r.Note = fmt.Sprintf("%d%% of the answers came within %v", 100*flood.prompt/max(flood.inTime, 1), promptAnswer)
	return r, err
}
