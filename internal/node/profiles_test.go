package node

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/internal/layout"
)

func TestProfilesAreServedOnlyWhereTheNameLeads(t *testing.T) {
	resolver := lookUp
	defer func() { lookUp = resolver }()
	lookUp = func(context.Context, string, string) ([]net.IP, error) { return []net.IP{net.ParseIP("10.0.0.1")}, nil }
	for _, c := range []struct {
		setting, arrival, path string
		want                   int
	}{
		{"private.example:9300", "10.0.0.1", "/debug/pprof/", http.StatusOK},
		{"private.example:9300", "127.0.0.1", "/debug/pprof/", http.StatusOK},
		{"private.example:9300", "192.0.2.1", "/debug/pprof/", http.StatusForbidden},
		{"private.example:9300", "192.0.2.1", "/debug/pprof/goroutine", http.StatusForbidden},
		{"private.example:9300", "192.0.2.1", "/debug/%70prof/goroutine", http.StatusForbidden},
		{"private.example:9300", "192.0.2.1", "/healthz", http.StatusOK},
		{"0.0.0.0:9300", "192.0.2.1", "/debug/pprof/", http.StatusOK},
	} {
		n := &node{self: &layout.Node{Metrics: c.setting}, process: prometheus.NewRegistry()}
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP(c.arrival)})
		reply := httptest.NewRecorder()
		n.observatory().ServeHTTP(reply, httptest.NewRequestWithContext(ctx, http.MethodGet, c.path, nil))
		if reply.Code != c.want {
			t.Errorf("%+v got %d", c, reply.Code)
		}
	}
}
