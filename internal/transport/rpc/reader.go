package rpc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
)

// leastWait is longer than a read takes when its bytes have already arrived.
const leastWait = 50 * time.Microsecond

// reader takes in one connection's requests. One goroutine at a time runs it, and only that goroutine uses its fields.
//
// Waking a worker and a writer costs about as much as a search. So if the dispatcher has a Linger, the reader answers
// quick calls inline, and writes their answers itself. Three rules keep that from holding up the connection:
//
//   - A call that is about to wait hands the reader to another goroutine. See inlineStep.
//   - So does a step that stalls without warning, as on a page fault or a full socket. See watchdog.
//   - Once the reader has gone for a Linger without waiting for the network, it gives calls to workers until it has caught up.
type reader struct {
	*conversation
	end context.CancelFunc

	admitted   bool          // some call has been
	busySince  time.Duration // the time since firstHeartbeat at which it last waited for the network
	lastPacket time.Duration // the time since firstHeartbeat at which the last with a quick call arrived
	advice     uint32        // the call number of the last adviceFrame that it sent

	// These describe the packet that is being read.
	packet    *packet // nil until one of its quick calls leaves the reader
	unwritten bool    // the reader has queued an answer, and nothing is set to write it
	delegated bool    // one of its quick calls has gone to a worker, and so should end soon
}

// Do implements task. It returns when the connection has failed, or another goroutine has taken the reader over.
func (r *reader) Do(context.Context, Call) {
	var err error
	for err == nil {
		err = r.next()
	}
	if !errors.Is(err, errHandedOver) {
		r.close(err)
		r.end()
	}
}

var errHandedOver = errors.New("another goroutine runs the reader")

func (r *reader) next() error {
	if !hasFrame(r.in) {
		if err := r.endPacket(); err != nil {
			return err
		}
		asked := time.Since(firstHeartbeat)
		if _, err := r.in.Peek(1); err != nil {
			return errors.Join(errFrame, err)
		}
		if arrived := time.Duration(r.lastRead.Load()); arrived-asked > leastWait {
			r.busySince = arrived
		}
	}
	f, err := r.receive(r.dispatcher.limits().Request, unwatched)
	if f.kind == kindPart {
		return nil
	} else if err != nil || f.kind != kindRequest {
		return errors.Join(errFrame, err)
	}
	if err := r.awaitRoom(r.room()); err != nil {
		return err
	}
	return r.dispatch(f)
}

// room returns the bytes that may wait for the caller. Refusals need no admission, so only this bounds them.
func (r *reader) room() int64 {
	limits := r.dispatcher.limits()
	if !r.admitted || r.dispatcher.Unsent() > limits.AllUnsent {
		return limits.Unsent / scantShare
	}
	return limits.Unsent
}

func (r *reader) dispatch(f frame) error {
	r.dispatcher.inFlight.Add(1)
	inFlight := r.inFlight.Add(1)
	if inFlight == 1 {
		r.owedSince.Store(int64(time.Since(firstHeartbeat)))
	}
	work, err := r.admit(f, inFlight)
	r.pulse.stir() // the read's own tick may have come before the count
	call := Call{on: r.conversation, number: f.call}
	if _, refusal := errors.AsType[*api.Error](err); refusal {
		call.packet, r.delegated = r.joinPacket(), true
		call.Refuse(err)
		return nil
	} else if err != nil {
		r.dispatcher.inFlight.Add(-1)
		return err
	}
	if r.admitted = true; !work.Slow() {
		call.packet = r.joinPacket()
	}
	ready := work.Ready(call)
	if ready && call.packet != nil && r.paced {
		if now := time.Since(firstHeartbeat); now-r.busySince < r.dispatcher.Linger {
			return r.answer(work, call, now)
		}
	}
	if r.delegated = r.delegated || call.packet != nil; ready {
		call.Start(work)
	}
	return nil
}

// answer does a call's work on the reader's goroutine.
func (r *reader) answer(work Work, call Call, now time.Duration) error {
	x := r.beginInline(now)
	call.inline = x
	if work.Do(x, call); x.state.Load() != endedInline {
		return errHandedOver
	}
	r.unwritten = true
	return nil
}

// beginInline puts a step under the watchdog. Until keepsReader has reported true, the reader may be another goroutine's.
func (r *reader) beginInline(now time.Duration) *inlineStep {
	c, x := r.conversation, &inlineStep{Context: r.ctx, reader: r, began: now}
	c.inline.Store(x)
	c.dispatcher.watchdog.watch(c)
	return x
}

func (r *reader) joinPacket() *packet {
	if r.packet == nil {
		r.packet = new(packet)
		r.packet.open.Store(1)
		r.expectNext()
	}
	r.packet.open.Add(1)
	return r.packet
}

// expectNext is told of each packet with a quick call. One that has come soon after the last will probably be followed as soon.
func (r *reader) expectNext() {
	arrived := time.Duration(r.lastRead.Load())
	if advisor := r.dispatcher.Advisor; advisor != nil {
		r.pass(advisor.advise(arrived, arrived-r.lastPacket))
	}
	if soon := time.Duration(r.ride.Load()); r.lastPacket > 0 && arrived-r.lastPacket < soon {
		r.nextBy.Store(int64(arrived + soon))
	}
	r.lastPacket = arrived
}

// pass tells the caller of a new space, along with the packet's answers.
func (r *reader) pass(space time.Duration) {
	if f := adviceFrame(space); f.call != r.advice {
		r.advice = f.call
		r.ride.Store(int64(max(slowLinger*r.dispatcher.Linger, space*4/3)))
		r.enqueue(f, 0)
	}
}

// endPacket sends the answers that the reader has queued. They wait for those of the packet's workers, but not for a call that is itself waiting.
func (r *reader) endPacket() error {
	c, p, unwritten, delegated := r.conversation, r.packet, r.unwritten, r.delegated
	r.packet, r.unwritten, r.delegated = nil, false, false
	switch {
	case p == nil:
	case delegated:
		if unwritten {
			c.writeWithin(c.dispatcher.Linger)
		}
		c.settle(p)
	case p.open.Add(-1) == 0 || unwritten:
		x := r.beginInline(time.Since(firstHeartbeat))
		if c.writeNow(); !x.keepsReader() {
			return errHandedOver
		}
	}
	return nil
}

// inlineStep is a call or a write that the reader does itself, and is such a call's context. Code that is about to wait
// asks its context for Done. That gives the reader to another goroutine, and leaves this one to the call.
type inlineStep struct {
	context.Context
	reader *reader
	began  time.Duration // since firstHeartbeat
	state  atomic.Int32  // changes once
}

const (
	runningInline = iota
	endedInline
	handedOver
)

// Done implements context.Context.
func (x *inlineStep) Done() <-chan struct{} {
	x.handOver()
	return x.Context.Done()
}

func (x *inlineStep) handOver() {
	if x.state.CompareAndSwap(runningInline, handedOver) {
		x.reader.dispatcher.assign(job{Call{on: x.reader.conversation}, x.reader})
	}
}

// keepsReader ends a step. It reports whether the step's goroutine still runs the reader, and will go on doing so.
func (x *inlineStep) keepsReader() bool {
	return x != nil && x.state.CompareAndSwap(runningInline, endedInline)
}

// watchdog hands over the reader of each inline step that has run for a limit. It looks once in watchPeriod limits, and
// only while there are such steps. A timer for each step would wake a thread for each packet.
type watchdog struct {
	limit time.Duration

	mu      sync.Mutex
	watched []*conversation // a look is due while there are any
}

const watchPeriod = 3

// watch makes sure that the next look includes a conversation.
func (w *watchdog) watch(c *conversation) {
	if c.watched.Load() || c.watched.Swap(true) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.watched = append(w.watched, c); len(w.watched) == 1 {
		time.AfterFunc(watchPeriod*w.limit, w.look)
	}
}

func (w *watchdog) look() {
	w.mu.Lock()
	watched := w.watched
	w.watched = nil
	w.mu.Unlock()
	now := time.Since(firstHeartbeat)
	for _, c := range watched {
		c.watched.Store(false) // before the load, so a call that begins meanwhile is either seen here or watched anew
		switch x := c.inline.Load(); {
		case x.state.Load() != runningInline:
		case now-x.began >= w.limit:
			x.handOver()
		default:
			w.watch(c)
		}
	}
}
