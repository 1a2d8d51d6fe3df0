// Package admission decides which work a server does next, and which it refuses.
//
// Go has no priorities, and the requests that wait for a processor do so in the kernel's list of
// readable sockets, where nothing can order them. So a Scheduler lets only a little work start between
// two polls of the network. The rest waits in its queues, in order of class and fairly among tokens.
//
// A request gets a Ticket, which holds its memory, and passes the gate with Admit. Whatever may
// compute for long does so in a Turn, which is timed and charged to the token's Account.
package admission

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
)

// Class is a kind of work. The earlier ones go first.
type Class int

// Short work passes the gate, and then runs until it ends or waits.
const (
	Urgent    Class = iota // heads, closing statements, and what a peer has already admitted
	Lookup                 // searches
	Update                 // a phone's update, until it has passed the gate
	Handshake              // a new connection, which has cost nothing yet
)

// Bulk work runs in turns, on the processors that short work leaves idle.
const (
	Sync       Class = iota + Handshake + 1 // a batch of searches
	Top                                     // the upper hashes that an edge keeps, without which each of its lookups costs several times as much
	Owner                                   // an update, and the reads of the past that go with it
	Write                                   // the operator's writes: the move's, and imports
	Peer                                    // a peer's bulk work that is under way, such as its monitoring or its copy of the store
	Monitor                                 // monitoring, and closing a sealed log
	Precompute                              // what nobody waits for yet, such as the move's VRF proofs
	classCount
)

// Classify returns the class of a client's request, as far as that is known before its body is read.
func Classify(op api.Op, closing bool) Class {
	switch {
	case op == api.OpHead, op == api.OpStatement:
		return Urgent
	case op == api.OpUpdate:
		return Update
	case op == api.OpDistinguished: // each try comes on a new connection, which costs more than the answer
		return Lookup
	case op.Monitors(), closing:
		return Monitor
	case op == api.OpTop:
		return Top
	case op == api.OpBatch:
		return Sync
	default:
		return Lookup
	}
}

func (c Class) bulk() bool { return c >= Sync }

func (c Class) String() string { return classes[c].name }

var classes = [classCount]struct {
	name string
	// patience is the longest wait in a queue. It outlasts a stall of a few tenths of a second.
	// Monitoring's and a peer's are shorter than their callers', or a full queue would all be answered too late.
	patience time.Duration
	// cost is about what short work takes. Only the ratios need be right: the gate finds the real pace.
	// An update's includes the signature of its token, which is nearly always new.
	cost time.Duration
	// lag queues bulk work as if it had come that much later. That starves only a class whose patience is shorter. See favourMonitoring.
	lag     time.Duration
	refusal *api.Error
}{
	Urgent:     {name: "urgent", patience: 2 * time.Second, cost: 50 * time.Microsecond, refusal: errBusy},
	Lookup:     {name: "lookup", patience: 500 * time.Millisecond, cost: 50 * time.Microsecond, refusal: errBusy},
	Update:     {name: "update", patience: 2 * time.Second, cost: 150 * time.Microsecond, refusal: errBusy},
	Handshake:  {name: "handshake", patience: 300 * time.Millisecond, cost: 400 * time.Microsecond, refusal: errBusy},
	Sync:       {name: "sync", patience: 400 * time.Millisecond, cost: 50 * time.Microsecond, refusal: errBusy},
	Top:        {name: "top", patience: time.Second, refusal: errBusy},
	Owner:      {name: "owner", patience: 2 * time.Second, refusal: errNoSpare},
	Write:      {name: "write", patience: 5 * time.Second, lag: time.Second / 2, refusal: errNoSpare},
	Peer:       {name: "peer", patience: 2500 * time.Millisecond, refusal: errNoSpare},
	Monitor:    {name: "monitor", patience: 1500 * time.Millisecond, lag: 2 * time.Second, refusal: errNoSpare},
	Precompute: {name: "precompute", patience: 5 * time.Second, lag: 4 * time.Second, refusal: errNoSpare},
}

var (
	errBusy    = &api.Error{Code: api.Overloaded, Message: "this server is at capacity", RetryAfter: 100 * time.Millisecond}
	errNoSpare = &api.Error{Code: api.Overloaded, Message: "this server has no capacity to spare for work that can wait", RetryAfter: 2 * time.Second}
	errMemory  = &api.Error{Code: api.Overloaded, Message: "this server has no memory to spare for more of this token's requests", RetryAfter: 100 * time.Millisecond}
)

// Scheduler shares one server's processors, and its memory for requests. It is safe for concurrent use.
type Scheduler struct {
	*resources
	log string // see ForLog
}

// resources are what all of a server's logs share.
type resources struct {
	host    host.Host
	cores   int
	gate    gate
	turns   turns
	memory  memory
	respite respite
	stats   stats

	postponedUntil atomic.Int64 // the uptime by which all refused monitoring is due back
	strainedUntil  atomic.Int64 // an uptime
}

// Unlimited is a memory that never runs out.
const Unlimited = math.MaxInt64 / 4

// New returns a scheduler for some cores, and some bytes of memory for requests in progress.
func New(h host.Host, cores int, memory int64) *Scheduler {
	s := &Scheduler{resources: &resources{host: h, cores: max(cores, 1)}}
	s.memory.capacity = memory
	s.gate.credit.Store(int64(s.fullCredit()))
	s.gate.queues[Handshake].stackFrom = promptHandshakes * s.cores
	return s
}

// Cores returns the processors that it shares.
func (s *Scheduler) Cores() int { return s.cores }

// Memory returns the bytes that requests in progress may hold.
func (s *Scheduler) Memory() int64 { return s.memory.capacity }

// await waits for a waiter's place to come up, and withdraws it if it does not.
func (s *Scheduler) await(ctx context.Context, withdraw func(*waiter) bool, w *waiter, patience time.Duration) error {
	err := s.host.Wait(ctx, w.ready, patience)
	if err == nil || !withdraw(w) {
		return nil
	}
	return s.refuse(w.class, classes[w.class].refusal)
}

func (s *Scheduler) refuse(class Class, refusal *api.Error) error {
	s.stats.refused[class].Add(1)
	if !class.bulk() && refusal == errBusy {
		s.respite.extend(s.host.Uptime())
	}
	return refusal
}
