// Package tlsconn makes TLS connections that send a long write in one system call.
// On its own, crypto/tls makes one for every 16 kB record.
package tlsconn

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/host"
)

const (
	// MaxRecord is the longest record that TLS allows.
	MaxRecord = 16 << 10
	burstSize = 16 * MaxRecord // bounds the memory that a write borrows, and takes about a quarter of a millisecond
)

var bursts = sync.Pool{New: func() any { return new([]byte) }}

// Conn is a TLS connection. Only one goroutine at a time may write to it.
type Conn struct {
	*tls.Conn
	// RecordSize is the most bytes that Write puts in one record, none of which can be read until all have arrived.
	// It starts as MaxRecord, and the goroutine that writes may change it.
	RecordSize int

	socket *socket
}

// Client is like tls.Client.
func Client(raw net.Conn, config *tls.Config) *Conn {
	s := &socket{Conn: raw}
	return &Conn{tls.Client(s, config), MaxRecord, s}
}

// Server is like tls.Server.
func Server(raw net.Conn, config *tls.Config) *Conn {
	s := &socket{Conn: raw}
	return &Conn{tls.Server(s, config), MaxRecord, s}
}

// Write lets other connections be served between the bursts of a long write.
func (c *Conn) Write(p []byte) (int, error) {
	if len(p) <= c.RecordSize {
		return c.Conn.Write(p)
	}
	if err := c.Handshake(); err != nil { // its messages must not be held back
		return 0, err
	}
	written := 0
	for burst := range slices.Chunk(p, burstSize) {
		if written > 0 {
			host.OS{}.Yield()
		}
		c.socket.hold()
		n, err := c.writeRecords(burst)
		if failed := c.socket.release(); failed != nil {
			return written, failed
		}
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *Conn) writeRecords(p []byte) (written int, err error) {
	for record := range slices.Chunk(p, c.RecordSize) {
		n, err := c.Conn.Write(record)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Abort closes the socket without the farewell that Close would wait to send.
func (c *Conn) Abort() { c.socket.Close() }

// socket collects the records that are written between hold and release.
type socket struct {
	net.Conn
	mu   sync.Mutex // a TLS read may write too
	held *[]byte
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return s.Conn.Write(p)
	}
	*s.held = append(*s.held, p...)
	return len(p), nil
}

func (s *socket) hold() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = bursts.Get().(*[]byte)
}

func (s *socket) release() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.Conn.Write(*s.held)
	*s.held = (*s.held)[:0]
	bursts.Put(s.held)
	s.held = nil
	return err
}
