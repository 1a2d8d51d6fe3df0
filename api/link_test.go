package api

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func emptyReply() *HTTPResponse {
	return &HTTPResponse{Status: statusOK, Body: io.NopCloser(strings.NewReader("")), Header: func(name string) string {
		return map[string]string{"Content-Type": ContentType}[name]
	}}
}

func wait(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestTheTimeOutStretchesToASlowNetworkAndBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay time.Duration
		over := TransportOver(func(ctx context.Context, _ *HTTPRequest) (*HTTPResponse, error) {
			return emptyReply(), wait(ctx, delay)
		})
		for _, step := range []struct {
			delay    time.Duration
			failures int
		}{{2100 * time.Millisecond, 1}, {6300 * time.Millisecond, 0}, {time.Millisecond, 0}, {15 * time.Second, 3}, {time.Hour, 5}} {
			delay = step.delay
			failures := 0
			for range 5 {
				began := time.Now()
				if _, err := over.RoundTrip(t.Context(), "log", &Request{Op: OpSearch}); err != nil {
					failures++
				}
				if time.Since(began) > defaultSlowTimeout {
					t.Errorf("a search was waited for for %v", time.Since(began))
				}
			}
			if failures != step.failures {
				t.Errorf("with replies after %v, %d searches failed, want %d", delay, failures, step.failures)
			}
		}
	})
}

// browser takes an idle connection for each request, and closes it if the request is given up.
type browser struct {
	mu             sync.Mutex
	dead, requests int
}

func (b *browser) send(ctx context.Context, _ *HTTPRequest) (*HTTPResponse, error) {
	b.mu.Lock()
	delay := 10 * time.Millisecond
	if b.requests++; b.dead > 0 {
		b.dead, delay = b.dead-1, time.Hour
	}
	b.mu.Unlock()
	return emptyReply(), wait(ctx, delay)
}

func TestReconnectingGetsPastAllOfABrowsersDeadConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := new(browser)
		over := TransportOver(b.send)
		search := func(reconnect bool) error {
			_, err := over.RoundTrip(t.Context(), "log", &Request{Op: OpSearch, Reconnect: reconnect})
			return err
		}
		if search(false) != nil || search(true) != nil || b.requests != 2 {
			t.Fatalf("two searches at an address that answers took %d requests", b.requests)
		}
		b.dead = platformConnections
		if first, second := search(false), search(true); first == nil || second != nil {
			t.Errorf("after the connections died, the searches gave %v and %v", first, second)
		}
		time.Sleep(time.Minute)
	})
}
