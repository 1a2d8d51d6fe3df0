package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
)

func strangers(n int) (labels [][]byte) {
	for i := range n {
		labels = append(labels, fmt.Append(nil, "stranger ", i))
	}
	return labels
}

// trickle delivers replies at 1 Mbit/s, up to a number of bytes, after which the link stands still.
func trickle(sent *atomic.Int64, upTo int) network {
	return func(_ string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
		sent.Add(1)
		reply, err := deliver()
		for arrived := 0; err == nil && arrived < len(reply.Body); arrived += api.ProgressStep {
			if arrived > upTo {
				time.Sleep(20 * time.Second)
				return nil, api.Errorf(api.Unavailable, "no progress")
			}
			time.Sleep(api.ProgressStep * 8 * time.Microsecond)
			request.Progress()
		}
		return reply, err
	}
}

func TestASyncOnASlowLinkIsWaitedForAndSentOnce(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		for i := range 15 {
			d.set(fmt.Sprint("stranger ", i), strings.Repeat("k", api.MaxValue))
		}
		p, sent := d.phone(), new(atomic.Int64)
		p.network = trickle(sent, api.MaxReply)
		took := timed(func() { check(t, second(p.Sync(ctx, strangers(500)))) })
		if took < 6*time.Second || sent.Load() != 1 {
			t.Errorf("it took %v and %d requests, and should outlast a batch's patience with one", took, sent.Load())
		}
		p.network = trickle(sent, 100_000)
		if took := timed(func() { expectRefusal(t, second(p.Sync(ctx, strangers(500)))) }); took > 10*time.Second {
			t.Errorf("on a link that stood still, it waited %v", took)
		}
		time.Sleep(time.Minute)
	})
}

// throttled reads 4 KiB every 200 ms.
type throttled struct{ io.Reader }

func (r throttled) Read(p []byte) (int, error) {
	time.Sleep(200 * time.Millisecond)
	return r.Reader.Read(p[:min(len(p), 4096)])
}

func TestASyncOutlastsTheTransportsTimeoutOnAThrottledConnection(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		const timeout = 20 * time.Second // the transport's default
		for i := range 12 {
			d.set(fmt.Sprint("stranger ", i), strings.Repeat("k", api.MaxValue))
		}
		logs := d.phone()
		send := func(ctx context.Context, r *api.HTTPRequest) (*api.HTTPResponse, error) {
			reply, err := logs.RoundTrip(ctx, "0/a", &api.Request{Op: api.OpBatch, Body: r.Body})
			if err != nil {
				return nil, err
			}
			body, w := io.Pipe()
			context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })
			go func() { w.CloseWithError(second(io.Copy(w, throttled{bytes.NewReader(reply.Body)}))) }()
			header := http.Header{"Content-Type": {api.ContentType}}
			return &api.HTTPResponse{Status: http.StatusOK, Header: header.Get, Length: -1, Body: body}, nil
		}
		p := d.phone(func(o *client.Options) { o.Transport = api.TransportOver(send) })
		if took := timed(func() { check(t, second(p.Sync(ctx, strangers(20)))) }); took < timeout*3/2 {
			t.Errorf("it took %v, which does not test a time-out of %v", took, timeout)
		}
	})
}

func TestProgressIsReportedWhileAReplyArrivesOverHTTP(t *testing.T) {
	t.Parallel()
	const steps = 3
	progress := make(chan struct{}, steps)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", api.ContentType)
		for range steps {
			w.Write(make([]byte, api.ProgressStep))
			w.(http.Flusher).Flush()
			select {
			case <-progress:
			case <-r.Context().Done():
			}
		}
	}))
	defer server.Close()
	request := &api.Request{Op: api.OpBatch, Progress: func() { progress <- struct{}{} }}
	check(t, second(api.NewHTTPTransport(api.HTTPOptions{Timeout: time.Minute}).RoundTrip(ctx, server.URL, request)))
}

// A server answers only so many bytes of a batch, and each of its answers takes most of a round trip's patience.
func TestASyncGoesOnWhileEachAnswerBringsSomeLabels(t *testing.T) {
	run(t, func(t *testing.T, d *directory) {
		labels, answered := strangers(20), 0
		full := tamper(func(_ *api.Request, result *api.BatchResult) {
			if answered++; answered > 4 {
				*result = api.BatchResult{Err: api.Errorf(api.Overloaded, "the batch's answer is full")}
			}
		})
		p := d.phone()
		var mu sync.Mutex
		p.network = func(url string, request *api.Request, deliver func() (*api.Reply, error)) (*api.Reply, error) {
			time.Sleep(3 * time.Second)
			mu.Lock()
			defer mu.Unlock()
			answered = 0
			return full(url, request, deliver)
		}
		check(t, second(p.Sync(ctx, labels)))
	})
}
