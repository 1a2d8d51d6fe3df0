package rpc

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// The methods that share a connection take turns on it. Each write has the frames that fit in the stream's common queue, and then
// one turn of one method's backlog. A frame longer than a turn leaves in parts, so a short frame never waits for all of a long one.

const (
	// turnSize bounds the common queue, one turn, and the bytes that wait in the kernel, where nothing can overtake them.
	turnSize = 128 << 10
	// maxArriving is the most frames that may have been sent in part.
	maxArriving = 8
)

// flow is one method's backlog: the frames that did not fit in the common queue, oldest first. It is never empty.
type flow struct {
	method  string
	parcels []parcel
	bytes   int
}

// parcel is what remains to be sent of an encoded frame.
type parcel struct {
	call       uint32
	head, tail []byte
	inParts    bool
	pooled     *[]byte // holds head, unless it is nil
}

// pack copies a frame, except for the payload of an answer that is longer than KeptBuffer.
func pack(f frame) parcel {
	size := headerSize + f.length()
	p := parcel{call: f.call, inParts: size > turnSize}
	switch {
	case f.kind == kindAnswer && len(f.payload) > KeptBuffer:
		p.head, p.tail = f.appendHeader(nil), f.payload
	case p.inParts:
		p.pooled = queues.Get().(*[]byte)
		*p.pooled = f.append(slices.Grow(*p.pooled, size))
		p.head = *p.pooled
	default: // a pooled buffer may be far longer, and a backlog may have thousands of these
		p.head = f.append(make([]byte, 0, size))
	}
	return p
}

func (p *parcel) length() int { return len(p.head) + len(p.tail) }

// moveTo takes n bytes from the start of the parcel, and appends them to out.
func (p *parcel) moveTo(out []byte, n int) []byte {
	h := min(n, len(p.head))
	out = append(append(out, p.head[:h]...), p.tail[:n-h]...)
	if p.head, p.tail = p.head[h:], p.tail[n-h:]; p.length() == 0 && p.pooled != nil {
		giveBack(p.pooled)
	}
	return out
}

// flowOf returns a method's backlog, or nil. The caller holds mu.
func (s *stream) flowOf(method string) *flow {
	if i := slices.IndexFunc(s.flows, func(f *flow) bool { return f.method == method }); i >= 0 {
		return s.flows[i]
	}
	return nil
}

// backlog returns the unsent bytes that count against a method.
func (s *stream) backlog(method string) int64 {
	if unsent := s.unsent.Load(); !s.shared || unsent <= turnSize {
		return unsent
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.flowOf(method); f != nil {
		return int64(f.bytes)
	}
	return 0
}

// postpone adds a parcel to a method's backlog. The caller holds mu.
func (s *stream) postpone(method string, p parcel) {
	f := s.flowOf(method)
	if f == nil {
		f = &flow{method: method}
		s.flows = append(s.flows, f)
	}
	f.parcels, f.bytes = append(f.parcels, p), f.bytes+p.length()
	nudge(s.urgent)
}

// takeTurn appends the first flow's turn to out, and sends that flow to the back. One that stops within a frame
// stays among the first maxArriving, so that no more frames than that are ever incomplete. The caller holds mu.
func (s *stream) takeTurn(out []byte) []byte {
	f, place := s.flows[0], len(s.flows)-1
	for room := turnSize; room > 0 && len(f.parcels) > 0; {
		p := &f.parcels[0]
		n := min(p.length(), turnSize)
		if n > room {
			break
		}
		if p.inParts {
			out = appendHeader(out, n, p.call, kindPart)
			s.count(headerSize)
		}
		out, room, f.bytes = p.moveTo(out, n), room-n, f.bytes-n
		if p.length() > 0 {
			place = min(place, maxArriving-1)
			break
		}
		f.parcels[0], f.parcels = parcel{}, f.parcels[1:]
	}
	if s.flows = slices.Delete(s.flows, 0, 1); len(f.parcels) > 0 {
		s.flows = slices.Insert(s.flows, place, f)
	}
	return out
}

// dropFlows forgets the backlogs of a stream that has closed. The caller holds mu.
func (s *stream) dropFlows() {
	for _, f := range s.flows {
		s.count(-f.bytes)
	}
	s.flows = nil
}

// arrival is a frame of which some parts have been read.
type arrival struct {
	frame
	rest []byte // the end of its payload
}

// receive reads a frame as watchFrame does. On a shared stream it may instead read one part, and then returns
// a frame of kindPart unless that was the last. One goroutine at a time may call it.
func (s *stream) receive(limit uint32, progress func(call uint32)) (frame, error) {
	header, err := s.in.Peek(headerSize)
	if err != nil {
		return frame{}, err
	} else if !s.shared || kind(header[8]) != kindPart {
		return watchFrame(s.in, limit, progress)
	}
	n, call := int64(binary.BigEndian.Uint32(header)), binary.BigEndian.Uint32(header[4:])
	_, _ = s.in.Discard(headerSize) // cannot fail after Peek
	i := slices.IndexFunc(s.arriving, func(a arrival) bool { return a.call == call })
	if i < 0 {
		if i, n = len(s.arriving), n-headerSize; i == maxArriving || n < 0 {
			return frame{}, errFrame
		}
		f, err := readHeader(s.in, limit)
		if err != nil {
			return frame{}, err
		}
		s.arriving = append(s.arriving, arrival{f, f.payload})
	}
	a := &s.arriving[i]
	if a.call != call || n > int64(len(a.rest)) {
		return frame{}, errFrame
	}
	if _, err := io.ReadFull(s.in, a.rest[:n]); err != nil {
		return frame{}, err
	}
	if a.rest = a.rest[n:]; len(a.rest) > 0 {
		progress(call)
		return frame{kind: kindPart}, nil
	}
	whole := a.frame
	s.arriving = slices.Delete(s.arriving, i, i+1)
	return whole, nil
}

// limitUnsent keeps a backlog in the process, where other methods can overtake it. The kernel would take megabytes.
func limitUnsent(conn net.Conn) {
	control(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, turnSize) // a connection works without it
	})
}

// control calls use with a connection's descriptor, if it has one and is open.
func control(conn net.Conn, use func(fd int)) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}
