package host

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// socketPair returns a prompt connection, and the plain one at its other end.
func socketPair(t *testing.T) (near net.Conn, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		far, err = listener.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return Prompt(near), far
}

func TestAPromptSocketCarriesMoreThanItsBuffersHold(t *testing.T) {
	near, far := socketPair(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	go func() {
		_, _ = io.CopyN(far, far, int64(len(sent))) // a failure leaves the echo short
		far.Close()
	}()
	written := make(chan int)
	go func() {
		n, _ := near.Write(sent)
		written <- n
	}()
	echoed, err := io.ReadAll(near)
	if n := <-written; err != nil || n != len(sent) || !bytes.Equal(echoed, sent) {
		t.Errorf("of %d bytes, %d were written and %d came back: %v", len(sent), n, len(echoed), err)
	}
}

func TestAPromptSocketFailsAsAPlainOneDoes(t *testing.T) {
	for name, c := range map[string]struct {
		cause func(near net.Conn, far *net.TCPConn)
		want  error
	}{
		"deadline": {func(near net.Conn, _ *net.TCPConn) { _ = near.SetDeadline(time.Now().Add(20 * time.Millisecond)) }, os.ErrDeadlineExceeded},
		"close":    {func(near net.Conn, _ *net.TCPConn) { time.AfterFunc(20*time.Millisecond, func() { near.Close() }) }, net.ErrClosed},
		"reset":    {func(_ net.Conn, far *net.TCPConn) { _ = far.SetLinger(0); far.Close() }, syscall.ECONNRESET},
	} {
		for op, transfer := range map[string]func(net.Conn, []byte) (int, error){"read": net.Conn.Read, "write": net.Conn.Write} {
			near, far := socketPair(t)
			c.cause(near, far)
			buffer := make([]byte, 64<<20)
			n, err := transfer(near, buffer)
			failure, ok := errors.AsType[*net.OpError](err)
			if !ok || failure.Op != op || !errors.Is(err, c.want) || failure.Timeout() != (name == "deadline") || n == len(buffer) {
				t.Errorf("after a %s, a %s of %d bytes gave %v", name, op, n, err)
			}
		}
	}
}
