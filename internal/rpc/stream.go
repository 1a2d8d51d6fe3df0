package rpc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/tlsconn"
)

// MaxFrame bounds a request or an answer.
const MaxFrame = 256 << 20

const (
	// protocolName carries the version of the framing, and is agreed in the TLS handshake.
	protocolName = "keyferry-rpc/1"

	// A server that owes an answer sends something in every beat. A client that is owed one and
	// hears nothing for silentBeats gives the server up. Both count ticks rather than read a
	// clock, so a process that was itself paused does not blame its peer.
	beat        = 250 * time.Millisecond
	silentBeats = 8

	headerSize = 9 // length, call number, kind
	keptBuffer = 1 << 20
)

type kind uint8

const (
	kindHello     kind = iota // the client's first frame: the method of every call that follows
	kindRequest               // from the client
	kindAnswer                // from the server
	kindRefusal               // likewise: an api.Error as JSON
	kindHeartbeat             // likewise: empty
)

var errFrame = errors.New("malformed frame")

type frame struct {
	kind    kind
	call    uint32
	payload []byte
}

func (f frame) append(out []byte) []byte {
	out = binary.BigEndian.AppendUint32(out, uint32(len(f.payload)))
	out = binary.BigEndian.AppendUint32(out, f.call)
	return append(append(out, byte(f.kind)), f.payload...)
}

// readFrame returns the next frame, whose payload the caller owns.
func readFrame(in *bufio.Reader, limit uint32) (frame, error) {
	header, err := in.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(header)
	f := frame{kind: kind(header[8]), call: binary.BigEndian.Uint32(header[4:])}
	if length > limit || f.kind > kindHeartbeat {
		return frame{}, errFrame
	}
	_, _ = in.Discard(headerSize) // cannot fail after Peek
	f.payload = make([]byte, length)
	_, err = io.ReadFull(in, f.payload)
	return f, err
}

// stream is one end of a connection. Sending only queues a frame, so nobody but the stream's
// own writer ever waits for the peer, and frames queued together share a system call.
type stream struct {
	conn  *tlsconn.Conn
	in    *bufio.Reader
	heard atomic.Bool // set by every read; its watcher clears it

	mu      sync.Mutex
	queue   []byte
	pending chan struct{} // holds a token while the queue awaits the writer

	closing sync.Once
	closed  chan struct{}
	cause   error // set before closed is closed
}

func newStream(conn *tlsconn.Conn) *stream {
	s := &stream{conn: conn, pending: make(chan struct{}, 1), closed: make(chan struct{})}
	s.in = bufio.NewReaderSize(s, 16<<10)
	go s.write()
	return s
}

// Read implements io.Reader.
func (s *stream) Read(p []byte) (int, error) {
	n, err := s.conn.Read(p)
	s.heard.Store(true)
	return n, err
}

func (s *stream) send(f frame) {
	s.mu.Lock()
	first := len(s.queue) == 0
	s.queue = f.append(s.queue)
	s.mu.Unlock()
	if first {
		s.pending <- struct{}{} // never blocks: the writer took the last token before it emptied the queue
	}
}

func (s *stream) backlog() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.queue)
}

func (s *stream) write() {
	var batch []byte
	for {
		select {
		case <-s.closed:
			return
		case <-s.pending:
		}
		runtime.Gosched() // lets the other runnable callers join the batch
		s.mu.Lock()
		batch, s.queue = s.queue, batch[:0]
		s.mu.Unlock()
		if _, err := s.conn.Write(batch); err != nil {
			s.close(err)
			return
		}
		if cap(batch) > keptBuffer {
			batch = nil
		}
	}
}

var firstBeat = time.Now()

// everyBeat calls tick until the stream closes. All streams keep the same beat, so that an idle
// process wakes once for them all.
func (s *stream) everyBeat(tick func()) {
	next := func() time.Duration { return beat - time.Since(firstBeat)%beat }
	ticker := time.NewTimer(next())
	defer ticker.Stop()
	for {
		select {
		case <-s.closed:
			return
		case <-ticker.C:
			tick()
			ticker.Reset(next())
		}
	}
}

func (s *stream) close(cause error) {
	s.closing.Do(func() {
		s.cause = cause
		close(s.closed)
		s.conn.Abort()
	})
}
