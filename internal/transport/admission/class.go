package admission

import (
	"time"

	"keyferry.example/keyferry/api"
)

// Class is a kind of work. Classes differ only by their rows in one table.
type Class int

// These are the classes of clients' requests, followed by those of the server's other work.
const (
	Lookup  Class = iota // searches and heads
	Update               // an update, and the reads of the past that go with it
	Sync                 // a batch of searches
	Top                  // the upper hashes that an edge keeps, without which each of its lookups costs several times as much
	Monitor              // monitoring, and closing a sealed log

	Handshake  // a new connection
	Epoch      // applying an epoch, which the next head waits for
	Peer       // another server's bulk reads, such as paths for its monitoring
	Refill     // a replica's shards for a lookup server, which passes its lookups on to the replicas until it has them all
	Write      // the operator's writes: the move's, and imports
	Background // what nobody waits for yet: the move's VRF proofs, and a store's upkeep
	classCount
)

var classes = [classCount]struct {
	name string
	// A class's weight is least, plus its usual part of the server up to most. That of lookups is what those parts leave.
	least, most float64
	// patience is the longest wait of work that has not begun. It is shorter than that of the work's caller.
	patience time.Duration
	refusal  *api.Error
}{
	Lookup:     {"lookup", 0.30, 0.00, 500 * time.Millisecond, errBusy},
	Update:     {"update", 0.05, 0.17, 2 * time.Second, errBusy},
	Sync:       {"sync", 0.05, 0.10, 400 * time.Millisecond, errBusy},
	Top:        {"top", 0.25, 0.00, time.Second, errBusy},
	Monitor:    {"monitor", 0.10, 0.05, 1500 * time.Millisecond, errNoSpare},
	Handshake:  {"handshake", 0.10, 0.60, 300 * time.Millisecond, errBusy},
	Epoch:      {"epoch", 0.50, 0.00, time.Hour, errBusy},
	Peer:       {"peer", 0.05, 0.10, 2500 * time.Millisecond, errNoSpare},
	Refill:     {"refill", 2.00, 0.00, 2500 * time.Millisecond, errNoSpare},
	Write:      {"write", 0.05, 0.00, 5 * time.Second, errNoSpare},
	Background: {"background", 0.02, 0.00, 5 * time.Second, errNoSpare},
}

var (
	errBusy    = &api.Error{Code: api.Overloaded, Message: "this server is at capacity", RetryAfter: 100 * time.Millisecond}
	errNoSpare = &api.Error{Code: api.Overloaded, Message: "this server has no capacity to spare for work that can wait", RetryAfter: 2 * time.Second}
	errMemory  = &api.Error{Code: api.Overloaded, Message: "this server has no memory to spare for more of this token's requests", RetryAfter: 100 * time.Millisecond}
)

// Classify returns the class of a client's request, as far as that is known before its body is read.
func Classify(op api.Op, closing bool) Class {
	switch {
	case op == api.OpHead, op == api.OpStatement, op == api.OpDistinguished:
		return Lookup
	case op == api.OpUpdate:
		return Update
	case op == api.OpTop: // a landmark too, which is wanted just when monitoring is full, and makes that several times smaller
		return Top
	case op.Monitors(), closing:
		return Monitor
	case op == api.OpBatch:
		return Sync
	default:
		return Lookup
	}
}

func (c Class) String() string { return classes[c].name }

// isLong reports whether a phone's requests of a class take many turns, and are of use only if they end in time.
func (c Class) isLong() bool { return c == Sync || c == Monitor }
