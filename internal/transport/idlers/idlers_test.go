package idlers_test

import (
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/valyala/fasthttp/fasthttputil"

	"keyferry.example/keyferry/internal/transport/idlers"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/sideport"
)

func TestSilentConnectionsAreBoundedAtTheAddressesForPeersAndMetrics(t *testing.T) {
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: 256}); err != nil { // the package has no other test
		t.Fatal(err)
	}
	for name, serve := range map[string]func(*testing.T, net.Listener){
		"peers":   func(t *testing.T, l net.Listener) { new(rpc.Server).Serve(t.Context(), l) },
		"metrics": func(t *testing.T, l net.Listener) { sideport.Serve(t.Context(), l, http.NotFoundHandler()) },
	} {
		t.Run(name, func(t *testing.T) {
			l, most := fasthttputil.NewInmemoryListener(), idlers.Silent().Most
			go serve(t, l)
			open, limit := make(chan struct{}, most+1), time.After(2*time.Minute)
			for range 200 * most { // a server's own time limits would take ten minutes to close these
				select {
				case open <- struct{}{}:
				case <-limit:
					t.Fatal("the server keeps too many silent connections")
				}
				conn, err := l.Dial()
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { conn.Close() })
				go func() {
					conn.Read(make([]byte, 1))
					<-open
				}()
			}
		})
	}
}
