package host

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Prompt returns a TCP connection whose system calls the runtime is not told of. Any other connection is returned as it is.
//
// A socket's calls never wait, but a write often outlasts the 20 µs after which the runtime gives its processor to another
// thread. That wakes a thread, and keeps the runtime's monitor looking 50,000 times a second. See journal/packets-cost-as-much-as-searches.md.
func Prompt(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, _ := tcp.SyscallConn() // fails only for a nil connection
	s := &promptSocket{Conn: conn, raw: raw}
	s.in.step, s.out.step = s.in.read, s.out.write
	return s
}

type promptSocket struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
}

// transfer is the read or the write in progress. It is kept in the socket, so that neither allocates.
type transfer struct {
	sync.Mutex
	step  func(fd uintptr) (done bool)
	bytes []byte
	moved int
	err   error
}

func (t *transfer) read(fd uintptr) (done bool) {
	n, err := promptRead(fd, t.bytes)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return false
	case err != nil:
		t.err = os.NewSyscallError("read", err)
	default:
		t.moved = n
	}
	return true
}

func (t *transfer) write(fd uintptr) (done bool) {
	for t.moved < len(t.bytes) && t.err == nil {
		n, err := promptWrite(fd, t.bytes[t.moved:])
		if errors.Is(err, syscall.EAGAIN) {
			return false
		}
		t.moved, t.err = t.moved+max(n, 0), os.NewSyscallError("write", err)
	}
	return true
}

// Read implements net.Conn.
func (s *promptSocket) Read(p []byte) (int, error) {
	n, err := s.run("read", &s.in, s.raw.Read, p)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

// Write implements net.Conn.
func (s *promptSocket) Write(p []byte) (int, error) { return s.run("write", &s.out, s.raw.Write, p) }

// run gives its errors the form that package net does.
func (s *promptSocket) run(op string, t *transfer, repeat func(func(fd uintptr) bool) error, p []byte) (int, error) {
	t.Lock()
	defer t.Unlock()
	t.bytes, t.moved, t.err = p, 0, nil
	if err := repeat(t.step); err != nil {
		t.err = errors.Unwrap(err)
	}
	if t.bytes = nil; t.err == nil {
		return t.moved, nil
	}
	return t.moved, &net.OpError{Op: op, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: t.err}
}
