package gateway

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/pipeline"
)

func TestAPipelineCarriesAHybridSignatureOnceForEachHead(t *testing.T) {
	log := kttest.New(kt.Ed25519MLDSA44, 1, time.Hour)
	log.Put([]byte("alice"), []byte("value"))
	r, sent := newRig(t, 1<<30, proveFrom(log)), 0
	transport := pipeline.New(pipeline.Options{
		Roots: r.credentials.Roots(), Timeout: time.Minute, Received: func(_ context.Context, bytes int) { sent = bytes },
	})
	defer transport.Close()
	r.transport = transport
	for range 12 {
		log.Commit(time.Second)
		q := kt.SearchRequest{Label: []byte("alice")}.Encode()
		want, _, _ := log.Answer("search", q, false)
		for i := range 3 {
			got := must(r.send(api.Request{Op: api.OpSearch, Body: q})).Body
			if !bytes.Equal(got, want) || (sent > kt.MaxSignatureSize) != (i == 0) {
				t.Fatalf("search %d at size %d took %d bytes, or is not the draft's", i, log.Size(), sent)
			}
		}
	}
}

func TestSearchesThatQueueShareTheNextHeadsSignature(t *testing.T) {
	const searches = 40
	log := kttest.New(kt.Ed25519MLDSA44, 1, time.Hour)
	log.Put([]byte("alice"), []byte("value"))
	var (
		queued  sync.WaitGroup
		proving sync.Mutex
		long    atomic.Int64
	)
	prove := proveFrom(log)
	r := newRig(t, 1<<30, func(ctx context.Context, q *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
		if q.Op != api.OpSearch {
			return api.Reply{}, api.Errorf(api.Unavailable, "no tops")
		}
		ctx.Done()
		queued.Done()
		queued.Wait()
		proving.Lock()
		defer proving.Unlock()
		return prove(ctx, q, pass, out)
	})
	transport := pipeline.New(pipeline.Options{Roots: r.credentials.Roots(), Timeout: time.Minute, Received: func(_ context.Context, bytes int) {
		long.Add(int64(bytes / kt.MaxSignatureSize))
	}})
	defer transport.Close()
	r.transport = transport
	q := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte("alice")}.Encode(), Token: r.minter.Lookup(time.Hour, 0)}
	for _, together := range append([]int{1}, slices.Repeat([]int{searches}, 12)...) {
		log.Commit(time.Second)
		want, _, _ := log.Answer("search", q.Body, false)
		queued.Add(together)
		_ = host.Each(host.OS{}, together, together, func(int) error {
			if got, err := r.send(q); err != nil || !bytes.Equal(got.Body, want) {
				t.Errorf("an answer at size %d is not the draft's: %v", log.Size(), err)
			}
			return nil
		})
		if copies := long.Swap(0); copies != 1 {
			t.Fatalf("%d searches at size %d took %d copies of its signature", together, log.Size(), copies)
		}
	}
}

// An edge that missed the note of an answer would put an older head's signature into the next, and a phone would accuse the log.
func TestASignatureIsKeptFromTheAnswerToACallThatWasGivenUp(t *testing.T) {
	log := kttest.New(kt.Ed25519MLDSA44, 1, time.Hour)
	log.Put([]byte("alice"), []byte("value"))
	prove, arrived, release := proveFrom(log), make(chan struct{}), make(chan struct{})
	r := newRig(t, 1<<30, func(ctx context.Context, q *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
		if q.Op != api.OpSearch {
			return api.Reply{}, api.Errorf(api.Unavailable, "no tops")
		}
		reply, err := prove(ctx, q, pass, out)
		if bytes.Contains(q.Body, []byte("late")) {
			ctx.Done()
			arrived <- struct{}{}
			<-release
		}
		return reply, err
	})
	sent := 0
	transport := pipeline.New(pipeline.Options{
		Roots: r.credentials.Roots(), Timeout: time.Minute, Received: func(_ context.Context, bytes int) { sent = bytes },
	})
	defer transport.Close()
	r.transport = transport
	q := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte("alice")}.Encode(), Token: r.minter.Lookup(time.Hour, 0)}
	late := q
	late.Body = kt.SearchRequest{Label: []byte("late")}.Encode()
	log.Commit(time.Second)
	must(r.send(q))
	// The late answer is not always the first. So this goes on until it has been, often enough to fill each slot twice.
	for spared, end := 0, time.Now().Add(time.Minute); spared < 16; {
		if time.Now().After(end) {
			t.Fatalf("only %d answers were spared their signature", spared)
		}
		log.Commit(time.Second)
		ctx, giveUp := context.WithCancel(t.Context())
		go func() { <-arrived; giveUp() }()
		if _, err := transport.RoundTrip(ctx, "https://"+r.address, &late); !errors.Is(err, context.Canceled) {
			t.Fatalf("the call that was given up ended with %v", err)
		}
		release <- struct{}{}
		time.Sleep(10 * time.Millisecond)
		want, _, _ := log.Answer("search", q.Body, false)
		if got, err := r.send(q); err != nil || !bytes.Equal(got.Body, want) {
			t.Fatalf("the answer at size %d is not the draft's: %v", log.Size(), err)
		}
		if sent < kt.MaxSignatureSize {
			spared++
		}
	}
}

func TestAPhoneCanReportAHybridHead(t *testing.T) {
	report := api.EncodeReport(kttest.New(kt.Ed25519MLDSA44, 1, time.Hour).Commit(time.Second))
	for _, r := range []*rig{newRig(t, 1<<30, mirror), newRig(t, 1<<30, mirror).piped(true)} {
		if _, err := r.send(api.Request{Op: api.OpReport, Body: report}); err != nil {
			t.Error(err)
		}
		if _, err := r.send(api.Request{Op: api.OpHead, Body: report}); !api.Is(err, api.TooLarge) {
			t.Errorf("another request with no token may be as long: %v", err)
		}
	}
}
