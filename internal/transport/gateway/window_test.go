package gateway

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/token"
)

func TestOnlyAnEdgesSearchOnANamedPipelineGetsAGrant(t *testing.T) {
	r := newRig(t, 1<<30, func(_ context.Context, _ *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		return api.Reply{Body: append(out, 'a')}, nil
	})
	r.window = func(*admission.Ticket) int { return 0x0102 }
	edges, phones := r.minter.Edge(time.Hour, 0), r.minter.Lookup(time.Hour, 0)
	for _, test := range []struct {
		protocol, token string
		op              api.Op
		want            string
	}{
		{"keyferry-pipeline/2", edges, api.OpSearch, "7 2 \x88\x01\x02\x00a"},
		{"keyferry-pipeline/1", edges, api.OpSearch, "7 2 \x00a"},
		{"keyferry-pipeline/2", phones, api.OpSearch, "7 2 \x00a"},
		{"keyferry-pipeline/2", edges, api.OpHead, "7 2 \x00a"},
	} {
		conn := must(tls.Dial("tcp", r.address, &tls.Config{RootCAs: r.credentials.Roots(), NextProtos: []string{test.protocol}}))
		defer conn.Close()
		must(conn.Write(append(frame(hello, 0, []byte("search")), frame(request, 7, (&api.PipedRequest{Op: test.op, Token: []byte(test.token)}).Append(nil))...)))
		if got := must(next(conn)); got != test.want {
			t.Errorf("%s on %s: got %q, not %q", test.op, test.protocol, got, test.want)
		}
	}
}

func TestAnEdgeKeepsItsExcessFromTheServer(t *testing.T) {
	const before, burst, window = 1, 300, 5
	var stalled atomic.Bool
	release := make(chan struct{})
	r := newRig(t, 1<<30, func(ctx context.Context, _ *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
		if stalled.Load() {
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
		return api.Reply{Body: append(out, 0)}, nil
	}).piped(false)
	r.window = func(*admission.Ticket) int { return window }
	search := api.Request{Op: api.OpSearch, Token: r.minter.Edge(time.Hour, 0)}
	must(r.send(search))
	stalled.Store(true)
	var shed atomic.Int64
	var all sync.WaitGroup
	for range burst {
		all.Go(func() {
			if _, err := r.send(search); api.Is(err, api.Overloaded) {
				shed.Add(1)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
	until(func() bool { return r.calls.Load()+shed.Load() == before+burst })
	close(release)
	if all.Wait(); r.calls.Load() != before+window {
		t.Errorf("the edge shed %d of %d, and the server had %d", shed.Load(), burst, r.calls.Load()-before)
	}
}
