package bench

import (
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
)

func TestCallersOpenNoConnectionUnderTheirOwnLoad(t *testing.T) {
	const count = 8
	for http2, want := range map[bool]int32{false: count, true: 1} {
		var opened atomic.Int32
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", api.ContentType)
			w.Write([]byte("answer"))
		}))
		server.EnableHTTP2, server.Config.ConnState = http2, func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				opened.Add(1)
			}
		}
		server.StartTLS()
		t.Cleanup(server.Close)
		roots := x509.NewCertPool()
		roots.AddCert(server.Certificate())

		c := newCallers(count, roots, http2)
		if err := c.connect(t.Context(), server.URL); err != nil {
			t.Fatal(err)
		}
		before := opened.Load()
		err := host.Each(host.OS{}, 50*count, count, func(int) error {
			_, err := c.RoundTrip(t.Context(), server.URL, &api.Request{Op: api.OpSearch, Body: []byte("search")})
			return err
		})
		if c.close(); err != nil || before != want || opened.Load() != want {
			t.Errorf("with HTTP/2 %v, %d connections were opened ahead and %d in all, not %d: %v", http2, before, opened.Load(), want, err)
		}
	}
}
