package api

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestAnAnonymousRequestSharesNoConnectionOrSession(t *testing.T) {
	type caller struct {
		address string
		resumed bool
	}
	callers := make(chan caller, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		callers <- caller{r.RemoteAddr, r.TLS.DidResume}
		answer(200, ContentType, "proof")(w, r)
	}))
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	transport := NewHTTPTransport(HTTPOptions{Roots: roots})
	defer transport.Close()

	var seen []string
	for i, anonymous := range []bool{false, true, true, false} {
		if _, err := transport.RoundTrip(t.Context(), server.URL, &Request{Op: OpDistinguished, Anonymous: anonymous}); err != nil {
			t.Fatal(err)
		}
		got := <-callers
		if anonymous && (got.resumed || slices.Contains(seen, got.address)) {
			t.Errorf("request %d came from %+v, after %q", i, got, seen)
		}
		seen = append(seen, got.address)
	}
	if seen[3] != seen[0] {
		t.Errorf("the other requests did not keep their connection: %q", seen)
	}
}
