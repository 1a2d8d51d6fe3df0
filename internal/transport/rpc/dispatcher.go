package rpc

import (
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/transport/tlsconn"
)

const (
	maxMethodName = 255
	maxInFlight   = 1 << 15 // calls of one method on one connection
	// maxIdleWorkers bounds the goroutines that a dispatcher keeps for the sake of their grown stacks.
	maxIdleWorkers = 256
	scantShare     = 64 // see Limits
	slowLinger     = 8  // see Dispatcher
)

// Clerk is given each request on one connection as it is read, and must not block. An *api.Error
// refuses the call, and any other error ends the connection. Work that it returns is done once.
type Clerk func(request []byte) (Work, error)

// Work is a call that has been admitted.
type Work interface {
	// Ready reports whether Do may start now. Otherwise the work calls Start later. It must not block.
	Ready(call Call) bool
	// Do ends the call with one Answer or one Refuse. A quick call holds up its connection for
	// a few Lingers if it waits for anything without asking ctx for Done.
	Do(ctx context.Context, call Call)
	// Slow reports whether the call may take much longer than a round trip. No other answer waits for its own.
	Slow() bool
}

// Dispatcher is the server's end of any number of connections. It works on their calls side by side,
// and answers each when it is ready. Its zero value suits callers that are trusted.
type Dispatcher struct {
	// Linger is how long an answer may wait for those to the other requests of its packet.
	// That of a slow call, or of one that has Waited, may wait for any other: slowLinger times as long, or a little over the advised space.
	// It is also how long a connection's reader may spend on answering quick calls itself.
	Linger time.Duration
	// Limits, if set, makes the dispatcher fit for strangers.
	Limits *Limits
	// Advisor, if set, tells callers how to space their packets.
	Advisor *Advisor

	prepare  sync.Once
	work     chan job // to an idle worker
	idle     atomic.Int64
	draining atomic.Bool
	inFlight atomic.Int64
	unsent   tally
	watchdog watchdog
}

// Limits bounds what one connection may take.
type Limits struct {
	// Unsent is the bytes of waiting answers past which no more requests are read. A connection gets
	// only a scantShare of that until a call is admitted, and while over AllUnsent wait on the whole dispatcher.
	Unsent, AllUnsent int64
	// Past any of these, the connection is closed.
	Request uint32        // bytes
	Write   time.Duration // for the caller to take some answers
	Idle    time.Duration // with nothing heard
}

var unlimited = Limits{Request: MaxFrame + 1 + maxMethodName, Unsent: math.MaxInt64, AllUnsent: math.MaxInt64, Idle: math.MaxInt64}

func (d *Dispatcher) limits() *Limits {
	if d.Limits == nil {
		return &unlimited
	}
	return d.Limits
}

// Unsent returns the bytes of all the answers that callers have not taken.
func (d *Dispatcher) Unsent() int64 { return d.unsent.Load() }

// Drain refuses new calls, and waits until the answers to the others have been written or ctx ends.
func (d *Dispatcher) Drain(ctx context.Context) {
	d.draining.Store(true)
	for busy := true; busy && ctx.Err() == nil; {
		busy = d.inFlight.Load() > 0 || d.Unsent() > 0
		time.Sleep(10 * time.Millisecond) // the last one lets the callers read before their connections are reset
	}
}

// Converse serves a connection until it fails or ctx ends, and closes it. The caller's first frame
// names the method, for which open returns the clerk. An answer's context ends with the connection.
func (d *Dispatcher) Converse(ctx context.Context, conn *tlsconn.Conn, open func(method string) (Clerk, error)) error {
	return d.converse(ctx, conn, false, open)
}

// converse is Converse. If mayShare is set, a first frame that names no method begins a shared connection.
func (d *Dispatcher) converse(ctx context.Context, conn *tlsconn.Conn, mayShare bool, open func(method string) (Clerk, error)) error {
	r := d.newReader(ctx, conn)
	defer r.end()
	impatient := time.AfterFunc(dialLimit, r.end)
	hello, err := readFrame(r.in, maxMethodName)
	impatient.Stop()
	if err != nil || hello.kind != kindHello {
		return errors.Join(errFrame, err)
	}
	r.shared = mayShare && len(hello.payload) == 0
	r.clerk, err = open(string(hello.payload))
	if err != nil {
		return err
	}
	r.everyHeartbeat(r.reassure)
	r.Do(r.ctx, Call{})
	<-r.closed // a worker may be reading by now
	return r.cause
}

// newReader returns the reader of a conversation that has no clerk yet.
func (d *Dispatcher) newReader(ctx context.Context, conn *tlsconn.Conn) *reader {
	d.prepare.Do(func() { d.work, d.watchdog.limit = make(chan job), d.Linger })
	ctx, cancel := context.WithCancel(ctx)
	c := &conversation{stream: newStream(conn, &d.unsent, d.limits().Write, d.Linger > 0), dispatcher: d, ctx: ctx}
	c.ride.Store(int64(slowLinger * d.Linger))
	context.AfterFunc(ctx, func() { c.close(net.ErrClosed) })
	return &reader{conversation: c, end: cancel, busySince: time.Since(firstHeartbeat)}
}

func (d *Dispatcher) assign(j job) {
	select {
	case d.work <- j:
	default:
		go d.serve(j)
	}
}

// serve does one job, and then others if few workers are idle.
func (d *Dispatcher) serve(j job) {
	for more := true; more; d.idle.Add(-1) {
		j.task.Do(j.on.ctx, j.Call)
		more = d.idle.Add(1) <= maxIdleWorkers
		if more {
			select {
			case j = <-d.work:
			case <-j.on.closed:
				more = false
			}
		}
	}
}
