package gateway

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
)

// class says how readily a request is shed.
type class int

const (
	foreground class = iota // someone is looking at a screen
	background              // monitoring and closing, which can wait
)

func classify(op api.Op, closing bool) class {
	if closing || op.Monitors() || op == api.OpDistinguished {
		return background
	}
	return foreground
}

var overloaded = [...]*api.Error{
	foreground: {Code: api.Overloaded, Message: "this replica is at capacity", RetryAfter: 100 * time.Millisecond},
	background: {Code: api.Overloaded, Message: "this replica has no capacity to spare for monitoring", RetryAfter: time.Second},
}

func (c class) refusal() *api.Error { return overloaded[c] }

// weigh estimates the memory that a request and its reply take.
func weigh(op api.Op, length int) int64 {
	const usualReply, replyPerBatchByte, largeReply = 32 << 10, 256, 8 << 20
	if op == api.OpBatch {
		return usualReply + min(int64(length)*replyPerBatchByte, largeReply)
	}
	return usualReply + int64(length)
}

// Pressure rises by one with each probe that finds a long queue, and falls by one with each that
// does not. Background requests are shed as it goes up to backgroundShed, and others beyond that.
const (
	probeInterval  = 20 * time.Millisecond
	longWait       = 25 * time.Millisecond
	longQueue      = 64 // with fewer requests waiting, the delay has some other cause
	backgroundShed = 8
	maxPressure    = backgroundShed + 20
)

// searchesPerCore bounds the searches in progress. A core at full speed has about ten, most of
// them waiting for mates, and the rest is room for a stall of a tenth of a second.
const searchesPerCore = 128

// admission refuses requests when memory or processors are short.
type admission struct {
	maxSearches int64
	searches    atomic.Int64

	capacity int64
	held     atomic.Int64
	unsent   func() int64 // bytes of pipelined replies
	arrivals atomic.Uint64
	pressure atomic.Int64
}

// enter admits a request or not. Background requests may fill only half of the memory.
func (a *admission) enter(weight int64, c class) bool {
	a.arrivals.Add(1)
	if a.sheds(c) {
		return false
	}
	if held := a.held.Add(weight); held+a.unsent() > a.capacity>>c && held > weight {
		a.leave(weight)
		return false
	}
	return true
}

// enterSearch admits a search or not. After true the caller must call leaveSearch.
func (a *admission) enterSearch() bool {
	if a.searches.Add(1) > a.maxSearches {
		a.leaveSearch()
		return false
	}
	return true
}

func (a *admission) leaveSearch() { a.searches.Add(-1) }

func (a *admission) leave(weight int64) { a.held.Add(-weight) }

func (a *admission) sheds(c class) bool {
	switch pressure := a.pressure.Load(); {
	case pressure == 0:
		return false
	case c == background:
		return rand.Int64N(backgroundShed) < pressure
	default:
		return backgroundShed+rand.Int64N(maxPressure-backgroundShed+1) < pressure
	}
}

func (a *admission) shedsBatch(items []api.Request) bool {
	return slices.ContainsFunc(items, func(r api.Request) bool { return classify(r.Op, r.Closing) == background }) && a.sheds(background)
}

// observe takes one probe's result: how long it waited, and how many requests went before it.
func (a *admission) observe(wait time.Duration, queued uint64) {
	step := int64(-1)
	if wait > longWait && queued > longQueue {
		step = int64(min(wait/longWait, backgroundShed))
	}
	a.pressure.Store(min(max(a.pressure.Load()+step, 0), maxPressure))
}

// watchQueue measures the wait for a processor. Requests do that waiting in the kernel's list of
// readable sockets, where no counter of ours sees them, so a byte sent through a pipe queues
// among them.
func (a *admission) watchQueue() (stop func(), err error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	go func() {
		for a.probe(in, out) == nil {
		}
	}()
	return func() { in.Close(); out.Close() }, nil
}

func (a *admission) probe(in, out *os.File) error {
	type mark struct {
		time     time.Time
		arrivals uint64
		err      error
	}
	sent := make(chan mark, 1)
	time.AfterFunc(probeInterval, func() { // by then, the read below is waiting in the poller
		m := mark{time: time.Now(), arrivals: a.arrivals.Load()}
		_, m.err = out.Write([]byte{0})
		sent <- m
	})
	_, err := in.Read(make([]byte, 1))
	m := <-sent
	a.observe(time.Since(m.time), a.arrivals.Load()-m.arrivals)
	return errors.Join(err, m.err)
}
