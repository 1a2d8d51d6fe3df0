package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/pipeline"
)

// othersRate is the lookups a second of those who do no harm, and leadIn how long a load runs before they are timed.
const (
	othersRate = 500
	leadIn     = time.Second
)

// neighbour makes a load until ctx ends, and says what came of it.
type neighbour func(*target, context.Context) (note string, err error)

// beside times lookups on open connections, first alone and then beside a neighbour.
func beside(load neighbour) func(*target, context.Context) (LoadResult, error) {
	return func(t *target, ctx context.Context) (LoadResult, error) {
		p, err := t.newPool(ctx, 64)
		if err != nil {
			return LoadResult{}, err
		}
		defer p.close()
		token := t.newToken(0)
		return t.compare(ctx, othersRate, load, func() error { return p.send(ctx, post(t.anySearch(), token), nil) })
	}
}

func (t *target) compare(ctx context.Context, rate float64, load neighbour, call func() error) (r LoadResult, err error) {
	const maxInFlight = 1000
	offer(ctx, rate, leadIn, maxInFlight, call) // warms the replica
	r.QuietMillis = offer(ctx, rate, t.Duration, maxInFlight, call).p99()
	loaded, stop := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		r.Note, err = load(t, loaded)
	}()
	time.Sleep(leadIn)
	others := offer(ctx, rate, t.Duration, maxInFlight, call)
	stop()
	<-ended
	r.Millis, r.Missed = others.p99(), others.missed()
	return r, err
}

// holdOpen opens connections at a rate, sends some bytes on each, and reads nothing until ctx ends.
func (t *target) holdOpen(ctx context.Context, rate float64, count int, request func() []byte) string {
	var opened atomic.Int64
	offer(ctx, rate, time.Duration(float64(count)/rate*float64(time.Second)), count, func() error {
		c, err := t.dial(ctx)
		if err != nil {
			return err
		}
		defer c.NetConn().Close()
		opened.Add(1)
		_, err = c.Write(request())
		<-ctx.Done()
		return err
	})
	return fmt.Sprintf("%d connections opened", opened.Load())
}

// stallUploads declares long bodies and short ones, which between them would fill any memory to the brim.
func (t *target) stallUploads(ctx context.Context) (string, error) {
	const sent = 9000
	token := t.newToken(0)
	return t.holdOpen(ctx, 1000, 1000, func() []byte {
		declared := max(api.MaxRequest>>rand.N(12), sent+1)
		return append(postHeader(api.Request{Op: api.OpUpdate}, token, declared), make([]byte, sent)...)
	}), nil
}

// idleConnections opens them all before it times the new phones.
func (t *target) idleConnections(ctx context.Context) (LoadResult, error) {
	const count, rate = 8192, 800
	token := t.newToken(0)
	newPhones := func() *tally {
		return offer(ctx, 100, t.Duration, 1000, func() error { return t.once(ctx, post(t.anySearch(), token)) })
	}
	r := LoadResult{QuietMillis: newPhones().p99()}
	held, stop := context.WithCancel(ctx)
	note := make(chan string)
	go func() { note <- t.holdOpen(held, rate, count, func() []byte { return nil }) }()
	time.Sleep(count*time.Second/rate + leadIn)
	others := newPhones()
	stop()
	r.Millis, r.Missed, r.Note = others.p99(), others.missed(), <-note
	return r, ctx.Err()
}

func batchOf(items ...api.Request) api.Request {
	return api.Request{Op: api.OpBatch, Body: api.EncodeBatch(items), Nonce: api.TimeNonce(time.Now())}
}

func (t *target) leaveUnread(ctx context.Context) (string, error) {
	const items, perSecond = 120, 32
	batch := batchOf(slices.Repeat([]api.Request{t.search(largeAccount)}, items)...)
	request := post(batch, t.newToken(perSecond*items))
	request = bytes.Replace(request, []byte("\r\n"), []byte("\r\nAccept-Encoding: "+api.CompactEncoding+"\r\n"), 1)
	return t.holdOpen(ctx, perSecond, 1000, func() []byte { return request }), nil
}

// sendBatches offers batches until ctx ends, and counts the items that were answered.
func (t *target) sendBatches(ctx context.Context, rate float64, request func() []byte) (string, error) {
	p, err := t.newPool(ctx, 64)
	if err != nil {
		return "", err
	}
	defer p.close()
	var answered, refused atomic.Int64
	y := offer(ctx, rate, time.Hour, cap(p.idle), func() error {
		return p.send(ctx, request(), func(body []byte) {
			results, _ := api.ParseBatchResults(body) // a malformed answer counts for nothing
			for _, result := range results {
				if result.Err == nil {
					answered.Add(1)
				} else {
					refused.Add(1)
				}
			}
		})
	})
	return fmt.Sprintf("%d of %d batches answered, p99 %.0f ms; %d items answered, %d refused",
		y.answered, y.due, y.p99(), answered.Load(), refused.Load()), nil
}

func (t *target) monitorLongLabel(ctx context.Context) (string, error) {
	const items, perSecond = 50, 20
	monitor := kt.OwnerMonitorRequest{Last: t.size, Label: label(longAccount), Greatest: kt.Some[kt.Version](longVersions - 1)}
	batch := batchOf(slices.Repeat([]api.Request{{Op: api.OpOwnerMonitor, Body: monitor.Encode()}}, items)...)
	request := post(batch, t.site.Minter().Owner(monitor.Label, time.Hour))
	return t.sendBatches(ctx, perSecond, func() []byte { return request })
}

func (t *target) sync(ctx context.Context) (string, error) {
	const size, present = 500, 50
	token := t.newToken(edgeRate)
	return t.sendBatches(ctx, 3*float64(t.Cores), func() []byte {
		items := make([]api.Request, size)
		for i := range items {
			items[i] = t.search(firstAbsent + rand.N(1<<30))
			if i < present {
				items[i] = t.anySearch()
			}
		}
		return post(batchOf(items...), token)
	})
}

// awaitHeads asks for the head after the latest, so each new head ends many waits at once.
func (t *target) awaitHeads(ctx context.Context) (string, error) {
	const promptly = 100 * time.Millisecond
	pipe, token := pipeline.New(pipeline.Options{Roots: t.site.Credentials().Roots(), Timeout: patience}), t.newToken(5000)
	defer pipe.Close()
	var next atomic.Uint64
	next.Store(uint64(t.size))
	y := offer(ctx, 5000, time.Hour, 10_000, func() error {
		q, began := t.anySearch(), time.Now()
		q.Token, q.MinSize = token, kt.Size(next.Load())
		_, err := pipe.RoundTrip(ctx, "https://"+t.address, &q)
		if err == nil && time.Since(began) < promptly {
			next.CompareAndSwap(uint64(q.MinSize), uint64(q.MinSize)+1)
		}
		return err
	})
	return fmt.Sprintf("%d of %d searches answered", y.answered, y.sent), nil
}

// updateLargest creates labels with as many of the largest values as an update may have.
func (t *target) updateLargest(ctx context.Context) (string, error) {
	const inFlight, perSecond = 400, 200
	p, err := t.newPool(ctx, inFlight)
	if err != nil {
		return "", err
	}
	defer p.close()
	values := slices.Repeat([][]byte{chain.Value{Bytes: make([]byte, api.MaxValue)}.Encode()}, api.MaxUpdateValues)
	y := offer(ctx, perSecond, time.Hour, inFlight, func() error {
		update := kt.UpdateRequest{Last: t.size, Label: label(firstAbsent + rand.N(1<<30)), Values: values}
		return p.send(ctx, post(api.Request{Op: api.OpUpdate, Body: update.Encode()}, t.site.Minter().Owner(update.Label, time.Hour)), nil)
	})
	return fmt.Sprintf("%d of %d updates saved in time", y.answered, y.due), nil
}
