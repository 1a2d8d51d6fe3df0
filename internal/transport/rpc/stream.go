package rpc

import (
	"bufio"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/tlsconn"
)

const (
	// protocolName carries the version of the calls between nodes, and is agreed in the TLS handshake.
	// Each release must speak that of the one before, within the rules in internal/transport/protocol/README.md.
	protocolName = "keyferry-rpc/4"
	// unsharedProtocol is the protocol name of release 0.6.1. Its calls are the same, but each method needs a connection of its own.
	// Its framing is also that of api.PipelineProtocol, which programs outside the cluster speak.
	unsharedProtocol = "keyferry-rpc/3"
	// A server that owes an answer sends something in every heartbeat. A client that is owed one and
	// hears nothing for silentHeartbeats gives the server up. Both count ticks rather than read a
	// clock, so a process that was itself paused does not blame its peer.
	heartbeat        = 250 * time.Millisecond
	silentHeartbeats = 8

	// KeptBuffer is the longest buffer that is used again.
	KeptBuffer = 1 << 20
)

// protocols are those that a node offers, the preferred first.
var protocols = []string{protocolName, unsharedProtocol}

// queues keeps an idle connection from holding one.
var queues = sync.Pool{New: func() any { return new([]byte) }}

func giveBack(queue *[]byte) {
	if cap(*queue) <= KeptBuffer {
		*queue = (*queue)[:0]
		queues.Put(queue)
	}
}

// tally counts the bytes that some streams have not yet sent.
type tally struct{ atomic.Int64 }

// stream is one end of a connection. Sending only queues a frame, so a sender never
// waits for the peer, and frames queued together share a packet.
type stream struct {
	conn     *tlsconn.Conn
	in       *bufio.Reader
	heard    atomic.Bool  // set by every read; its watcher clears it
	lastRead atomic.Int64 // the time since firstHeartbeat
	pulse    pulse
	// shared says that the stream carries the calls of many methods. It is set before the first call is sent or read.
	shared   bool
	arriving []arrival // the reader's
	// inTransit runs while a shared stream makes a long write, or its session waits for the rest of a frame.
	inTransit stopwatch

	unsent     atomic.Int64  // bytes that are queued or being written
	total      *tally        // of this stream and others
	wrote      chan struct{} // holds a token once unsent has fallen
	writeLimit time.Duration // zero for none
	paced      bool          // its senders say when a packet is complete

	writing  sync.Mutex // held from taking the queue until it is written, so that frames leave whole and in order
	deadline time.Time  // for writes; writing guards it

	mu    sync.Mutex
	queue *[]byte   // nil while it is empty
	ahead []*[]byte // to be written before it: long answers, and what was queued before each
	flows []*flow   // of a shared stream, in the order of their turns
	ended bool      // the writer has gone
	// requests counts those that have been queued, and asked those that the writer has taken.
	requests int64
	asked    atomic.Int64
	// Either of these sets the writer going.
	urgent chan struct{}
	due    *time.Timer
	leaves time.Duration // the time since firstHeartbeat at which due fires, or zero

	closing sync.Once
	closed  chan struct{}
	cause   error // set before closed is closed
}

func newStream(conn *tlsconn.Conn, total *tally, writeLimit time.Duration, paced bool) *stream {
	s := &stream{conn: conn, total: total, writeLimit: writeLimit, paced: paced, due: time.NewTimer(0), closed: make(chan struct{})}
	s.urgent, s.wrote = make(chan struct{}, 1), make(chan struct{}, 1)
	buffer := 2 << 10 // a sequencer has a connection from every server, and a long payload bypasses the buffer
	if paced {
		buffer = tlsconn.MaxRecord // so that the reader sees where a packet ends
	}
	s.in = bufio.NewReaderSize(s, buffer)
	go s.write()
	return s
}

// Read implements io.Reader.
func (s *stream) Read(p []byte) (int, error) {
	n, err := s.conn.Read(p)
	s.heard.Store(true)
	s.lastRead.Store(int64(time.Since(firstHeartbeat)))
	s.pulse.stir()
	return n, err
}

func (s *stream) sinceRead() time.Duration {
	return time.Since(firstHeartbeat) - time.Duration(s.lastRead.Load())
}

// send queues a frame. The queue waits for company no longer than any frame in it may.
func (s *stream) send(f frame, hold time.Duration) {
	s.enqueue(f, hold)
	if hold <= 0 {
		nudge(s.urgent)
	}
}

func nudge(token chan<- struct{}) {
	select {
	case token <- struct{}{}:
	default:
	}
}

// awaitRoom waits until no more than some bytes are unsent. Only one goroutine may call it.
func (s *stream) awaitRoom(unsent int64) error {
	for s.unsent.Load() > unsent {
		nudge(s.urgent)
		select {
		case <-s.wrote:
		case <-s.closed:
			return s.cause
		}
	}
	return nil
}

// enqueue counts a frame before it waits for the lock, or those that wait would escape every limit.
func (s *stream) enqueue(f frame, hold time.Duration) {
	size := headerSize + f.length()
	s.count(size)
	var long parcel
	if size > turnSize && s.shared { // outside the lock, which other methods need
		long = pack(f)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended {
		s.count(-size)
		return
	}
	if f.kind == kindRequest {
		s.requests++
	}
	switch {
	case long.inParts:
		s.postpone(f.method, long)
		return
	case s.shared && (s.queue != nil && len(*s.queue)+size > turnSize || s.flowOf(f.method) != nil):
		s.postpone(f.method, pack(f))
		return
	case s.queue == nil:
		s.queue = queues.Get().(*[]byte)
	}
	if hold > 0 {
		s.schedule(hold)
	}
	if f.kind != kindAnswer || len(f.payload) <= KeptBuffer {
		if size > cap(*s.queue)-len(*s.queue) { // by doubling, since append would copy a long queue many times
			*s.queue = slices.Grow(*s.queue, max(size, min(len(*s.queue), KeptBuffer/4)))
		}
		*s.queue = f.append(*s.queue)
		return
	}
	// Nobody uses so long a buffer again, and copying it would hold a processor for milliseconds.
	*s.queue = f.appendHeader(*s.queue)
	s.ahead, s.queue = append(s.ahead, s.queue, new(f.payload)), nil
	nudge(s.urgent)
}

func (s *stream) count(unsent int) {
	s.unsent.Add(int64(unsent))
	s.total.Add(int64(unsent))
}

func (s *stream) write() {
	for last := false; !last; {
		select {
		case <-s.closed:
			last = true
		case <-s.urgent:
		case <-s.due.C:
		}
		if !s.paced {
			runtime.Gosched() // lets the other runnable callers join the batch
		}
		s.writing.Lock()
		backlogged := s.flushAll(last)
		if s.writing.Unlock(); backlogged {
			host.OS{}.Yield() // as between the bursts of any long write
		}
	}
}

// writeNow writes the queue on the caller's goroutine, unless the writer is at work. It may wait for the peer.
func (s *stream) writeNow() {
	if !s.writing.TryLock() {
		nudge(s.urgent)
		return
	}
	defer s.writing.Unlock()
	s.flushAll(false)
}

// writeWithin has the writer send what is queued after some time at most.
func (s *stream) writeWithin(hold time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.schedule(hold)
}

// schedule is writeWithin for a caller that holds the lock.
func (s *stream) schedule(hold time.Duration) {
	if leaves := time.Since(firstHeartbeat) + hold; s.leaves == 0 || leaves < s.leaves {
		s.leaves = leaves
		s.due.Reset(hold)
	}
}

// flushAll writes what is queued, and one turn. It reports whether any backlog is left, for which it has roused the writer.
func (s *stream) flushAll(last bool) (backlogged bool) {
	ahead, queue, backlogged := s.take(last)
	for _, batch := range ahead {
		s.flush(batch)
	}
	if queue != nil {
		s.flush(queue)
	}
	if backlogged {
		nudge(s.urgent)
	}
	return backlogged
}

func (s *stream) flush(batch *[]byte) {
	defer giveBack(batch)
	if s.writeLimit > 0 && time.Until(s.deadline) < s.writeLimit { // moving it for each write would take a timer's lock
		s.deadline = time.Now().Add(s.writeLimit + s.writeLimit/16)
		_ = s.conn.SetWriteDeadline(s.deadline) // if this fails, so does the write
	}
	if len(*batch) > tlsconn.MaxRecord && s.shared {
		s.inTransit.start()
		defer s.inTransit.stop()
	}
	if _, err := s.conn.Write(*batch); err != nil {
		s.close(err)
	}
	s.count(-len(*batch))
	nudge(s.wrote)
}

func (s *stream) take(last bool) (ahead []*[]byte, queue *[]byte, backlogged bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.due.Stop()
	s.asked.Store(s.requests)
	s.pulse.stir()
	ahead, queue = s.ahead, s.queue
	s.ahead, s.queue, s.leaves, s.ended = nil, nil, 0, s.ended || last
	if last {
		s.dropFlows()
	} else if len(s.flows) > 0 {
		if queue == nil {
			queue = queues.Get().(*[]byte)
		}
		*queue = s.takeTurn(*queue)
	}
	return ahead, queue, len(s.flows) > 0
}

// everyHeartbeat calls tick at each heartbeat, until the stream closes. Once tick has returned false,
// it is not called again until the stream reads or writes, or its pulse is stirred.
func (s *stream) everyHeartbeat(tick func() (again bool)) {
	s.pulse.start(func() bool {
		select {
		case <-s.closed:
			return false
		default:
			return tick()
		}
	})
}

func (s *stream) close(cause error) {
	s.closing.Do(func() {
		s.cause = cause
		close(s.closed)
		s.conn.Abort()
	})
}
