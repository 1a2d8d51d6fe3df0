package tlsconn

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

// sink is a socket that, once it is open, takes every write at once.
type sink struct {
	net.Conn
	open bool
}

func (s *sink) Write(p []byte) (int, error) {
	if s.open {
		return len(p), nil
	}
	return s.Conn.Write(p)
}

func TestAnotherSocketIsReadDuringALongWrite(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	raw, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	socket := &sink{Conn: raw}
	conn := Client(socket, &tls.Config{InsecureSkipVerify: true})
	defer conn.Abort()
	if err := conn.Handshake(); err != nil {
		t.Fatal(err)
	}
	socket.open = true

	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	var read atomic.Bool
	go func() {
		in.Read(make([]byte, 1))
		read.Store(true)
	}()
	long := make([]byte, 4*burstSize)
	runtime.Gosched() // the reader now waits for the poller
	out.Close()
	if n, err := conn.Write(long); n != len(long) || err != nil {
		t.Fatal(n, err)
	}
	if !read.Load() {
		t.Error("the write kept the only processor to its end")
	}
}
