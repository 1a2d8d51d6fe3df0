package vault

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"keyferry.example/keyferry/internal/testing/nameless"
)

// transitAt starts a server, and returns a Transit that reaches it by a name.
func transitAt(t *testing.T, server *httptest.Server, addresses byte) (_ *Transit, nameServerDown *atomic.Bool) {
	server.StartTLS()
	t.Cleanup(server.Close)
	dir, down := t.TempDir(), nameless.ResolveToLoopback(t, addresses)
	o := Options{Address: strings.Replace(server.URL, "127.0.0.1", server.Certificate().DNSNames[0], 1), TokenFile: filepath.Join(dir, "token"), CAFile: filepath.Join(dir, "ca")}
	for path, content := range map[string][]byte{o.TokenFile: []byte("token"), o.CAFile: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	transit, err := New(o)
	if err != nil {
		t.Fatal(err)
	}
	return transit, down
}

// A balancer has led the first connection to a server that is now sealed, and leads later ones to its successor.
func TestASignerLeavesAServerThatRefuses(t *testing.T) {
	type sealed struct{}
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTemporaryRedirect} {
		var connections atomic.Int64
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Context().Value(sealed{}) == true {
				w.WriteHeader(status)
			}
			w.Write([]byte("{}"))
		}))
		server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, sealed{}, connections.Add(1) == 1)
		}
		transit, _ := transitAt(t, server, 1)
		_, first := transit.Unwrap(t.Context(), "keyferry-a", nil)
		if _, second := transit.Unwrap(t.Context(), "keyferry-a", nil); first == nil || second != nil {
			t.Errorf("with the status %d, the calls gave %v and %v", status, first, second)
		}
	}
}

// Only package dial outlasts a name server. Its own tests show that it also passes over a name's dead addresses.
func TestASignerDialsAsTheNodesDo(t *testing.T) {
	transit, down := transitAt(t, httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close")
		w.Write([]byte("{}"))
	})), 1)
	for _, isDown := range []bool{false, true} {
		down.Store(isDown)
		if _, err := transit.Unwrap(t.Context(), "keyferry-a", nil); err != nil {
			t.Errorf("with the name server down: %t, the call gives %v", isDown, err)
		}
	}
}

// Every node of Vault is sealed when it restarts, and still takes connections at its own address.
func TestASignerLeavesASealedFirstAddress(t *testing.T) {
	var first atomic.Pointer[string]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		at := r.Context().Value(http.LocalAddrContextKey).(net.Addr).String()
		if first.CompareAndSwap(nil, &at); at == *first.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		w.Write([]byte("{}"))
	}))
	transit, _ := transitAt(t, server, 2)
	other, err := net.Listen("tcp", strings.Replace(server.Listener.Addr().String(), "127.0.0.1", "127.0.0.2", 1))
	if err != nil {
		t.Skipf("this system has no second loopback address: %v", err)
	}
	defer other.Close()
	go server.Config.Serve(tls.NewListener(other, server.TLS))
	for call := range 4 {
		if _, err := transit.Unwrap(t.Context(), "keyferry-a", nil); (err == nil) != (call > 0) {
			t.Errorf("call %d gave %v", call, err)
		}
	}
}
