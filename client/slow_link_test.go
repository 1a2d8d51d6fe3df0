package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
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

// throttled writes 4 KiB every 10 ms.
type throttled struct{ http.ResponseWriter }

func (w throttled) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; rest = rest[min(len(rest), 4096):] {
		time.Sleep(10 * time.Millisecond)
		w.ResponseWriter.Write(rest[:min(len(rest), 4096)])
		w.ResponseWriter.(http.Flusher).Flush()
	}
	return len(p), nil
}

func TestASyncOutlastsTheTransportsTimeoutOnAThrottledConnection(t *testing.T) {
	t.Parallel()
	d := newDirectory(t)
	for i := range 12 { // which take about twice the time-out
		d.set(fmt.Sprint("stranger ", i), strings.Repeat("k", api.MaxValue))
	}
	var logs api.Transport
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		reply, err := logs.RoundTrip(context.Background(), "0/a", &api.Request{Op: api.OpBatch, Body: body})
		if err == nil {
			w.Header().Set("Content-Type", api.ContentType)
			throttled{w}.Write(reply.Body)
		}
	}))
	defer server.Close()
	p := d.phone(func(o *client.Options) {
		logs, o.URLs = o.Transport, []string{server.URL}
		o.Transport = api.NewHTTPTransport(api.HTTPOptions{SlowTimeout: time.Second})
	})
	check(t, second(p.Sync(ctx, strangers(20))))
}
