package api

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// Whatever stands between a phone and a replica, its failures must count as "try again",
// never as a verdict on the request.
func TestTransportBlamesTheWayForAnythingButARefusal(t *testing.T) {
	for name, serve := range map[string]http.HandlerFunc{
		"a proxy's page": func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<h1>Not found</h1>", http.StatusNotFound) },
		"a redirect":     func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/portal", http.StatusFound) },
		"half a reply":   func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Length", "1000000000000") },
		"a wrong encoding": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Encoding", CompactEncoding)
			io.WriteString(w, "\xff\xff\xff")
		},
		"silence": func(_ http.ResponseWriter, r *http.Request) {
			<-r.Context().Done()
			panic(http.ErrAbortHandler) // returning would send an empty reply
		},
	} {
		server, roots := httptest.NewTLSServer(serve), x509.NewCertPool()
		roots.AddCert(server.Certificate())
		transport := NewHTTPTransport(HTTPOptions{Roots: roots, Timeout: 300 * time.Millisecond})
		_, err := transport.RoundTrip(t.Context(), server.URL, &Request{Op: OpSearch})
		if !Is(err, Unavailable) || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: got %v", name, err)
		}
		server.Close()
	}
}
