package gateway

import (
	"bytes"
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/token"
)

func TestThePathChoosesTheBackend(t *testing.T) {
	byPath := func(c *Config) {
		c.Mount = func(at Address) *Mount {
			path := string(at.Path)
			if path == "" && bytes.Contains(at.Host, []byte(":")) {
				path = "/old"
			}
			if path != "/old" && path != "/v1" && path != "/keys/new" {
				return nil
			}
			return &Mount{Backend: func(_ context.Context, _ *api.Request, _ *token.Pass, out []byte) (api.Reply, error) {
				return api.Reply{Body: append(out, path...)}, nil
			}}
		}
	}
	for _, piped := range []bool{false, true} {
		r := newRigOf(t, patient{}, 1, 1<<30, nil, byPath)
		if piped {
			r.piped(false)
		}
		ask := func(path string, op api.Op) (*api.Reply, error) {
			return r.transport.RoundTrip(t.Context(), "https://"+r.address+path, &api.Request{Op: op, Token: r.minter.Lookup(time.Hour, 0)})
		}
		for _, path := range []string{"/old", "/v1", "/keys/new"} {
			for _, op := range []api.Op{api.OpSearch, api.OpHead} {
				if reply, err := ask(path, op); err != nil || string(reply.Body) != path {
					t.Errorf("piped %v: %s at %s got %v, %v", piped, op, path, reply, err)
				}
			}
		}
		if _, err := ask("/third", api.OpSearch); api.ReasonOf(err) != api.UnknownPath {
			t.Errorf("piped %v: an unknown path got %v", piped, err)
		}
		if open := r.server.GetOpenConnectionsCount(); piped && open != 1 {
			t.Errorf("the requests took %d pipelines", open)
		}
		if reply, err := ask("", api.OpSearch); err != nil || string(reply.Body) != "/old" {
			t.Errorf("piped %v: an address that only its port tells apart got %v, %v", piped, reply, err)
		}
	}
}
