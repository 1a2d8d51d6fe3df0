package api

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// Whatever stands between a phone and a replica, its failures must count as "try again",
// never as a verdict on the request.
func TestTransportBlamesTheWayForAnythingButARefusal(t *testing.T) {
	for name, serve := range map[string]http.HandlerFunc{
		"a proxy's page":               func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<h1>Not found</h1>", http.StatusNotFound) },
		"a sign-in page":               answer(200, "text/html; charset=utf-8", "<p>Accept the terms"),
		"a health check":               answer(200, "application/json", `{"status": "ok"}`),
		"an empty 200":                 func(http.ResponseWriter, *http.Request) {},
		"a gateway's 504":              answer(504, "application/json", `{"code": "gateway_timeout"}`),
		"a gateway's 503":              answer(503, "application/json", `{"code": "no_healthy_upstream"}`),
		"a gateway's 404":              answer(404, "application/json", `{"code": "NoSuchRoute"}`),
		"our code with another status": answer(502, "application/json", `{"code": "invalid"}`),
		"a verdict of the client's":    answer(503, "application/json", `{"code": "misbehaved"}`),
		"a redirect":                   func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/portal", http.StatusFound) },
		"half a reply":                 func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Length", "1000000000000") },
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

func answer(status int, contentType, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", contentType)
		w.WriteHeader(status)
		io.WriteString(w, body)
	}
}

func TestTransportReadsRetryAfter(t *testing.T) {
	for value, want := range map[string]time.Duration{
		"7": 7 * time.Second, "Sat, 01 Jan 2000 00:02:00 GMT": 2 * time.Minute,
		"Fri, 31 Dec 1999 00:00:00 GMT": 0, "-3": 0, "soon": 0, "99999999999999999999": 0,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", value)
			w.Header().Set("Date", "Sat, 01 Jan 2000 00:00:00 GMT")
			http.Error(w, "slow down", http.StatusTooManyRequests)
		}))
		_, err := NewHTTPTransport(HTTPOptions{}).RoundTrip(t.Context(), server.URL, &Request{Op: OpSearch})
		if got := AsError(err).RetryAfter; got != want {
			t.Errorf("%q gave %v, want %v", value, got, want)
		}
		server.Close()
	}
}

func TestTransportReconnectsOnRequestButNotWithoutLimit(t *testing.T) {
	server := httptest.NewServer(answer(200, ContentType, "proof"))
	defer server.Close()
	transport := NewHTTPTransport(HTTPOptions{})
	defer transport.Close()
	connections := func(requests int, reconnect bool) int {
		var opened atomic.Int64
		for range requests {
			request := &Request{Op: OpSearch, Reconnect: reconnect, Connecting: func() { opened.Add(1) }}
			if _, err := transport.RoundTrip(t.Context(), server.URL, request); err != nil {
				t.Fatal(err)
			}
		}
		return int(opened.Load())
	}
	if plain, renewed := connections(5, false), connections(renewalBurst, true); plain != 1 || renewed != renewalBurst {
		t.Errorf("%d connections without Reconnect, and %d with", plain, renewed)
	}
	began := time.Now()
	if more := connections(50, true); more > 1+int(time.Since(began)/renewalGap) {
		t.Errorf("%d more connections in %v", more, time.Since(began))
	}
}
