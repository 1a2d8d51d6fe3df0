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

// order is that in which the classes get a free core, among those that are within their shares.
// Those after Lookup can wait, and have one share between them.
var order = [classCount]Class{Epoch, Refill, Top, Update, Handshake, Lookup, Sync, Monitor, Peer, Write, Background}

const (
	// Work that can wait has what updates and handshakes leave of restShare, and at least leastRest. The usual
	// syncs and monitoring fit in it, and no backlog of theirs or of updates takes a tenth of a full server from lookups.
	restShare, leastRest = 0.095, 0.03
	// peersShare is the least weight of other servers' lookups against the tokens'. They come all at once when a server
	// is lost, so they have no usual part, and each has already cost its sender some work.
	peersShare = 0.4
)

var classes = [classCount]struct {
	name string
	// share is the most of a full server that a class takes before lookups, which have all that the others leave.
	// For work that can wait, it is the weight within restShare.
	share float64
	// The share grows with the class's usual part up to most, where deployments differ too much for one figure.
	most float64
	// patience is the longest wait of work that has not begun. It is shorter than that of the work's caller.
	patience time.Duration
	refusal  *api.Error
}{
	Epoch:      {"epoch", 0.33, 0, time.Hour, errBusy},
	Refill:     {"refill", 0.67, 0, 2500 * time.Millisecond, errNoSpare},
	Top:        {"top", 0.20, 0, time.Second, errBusy},
	Update:     {"update", 0.06, 0.2, 2 * time.Second, errBusy},
	Handshake:  {"handshake", 0.04, 0.6, 300 * time.Millisecond, errBusy},
	Lookup:     {"lookup", 0.30, 0, 500 * time.Millisecond, errBusy},
	Sync:       {"sync", 3, 0, 400 * time.Millisecond, errBusy},
	Monitor:    {"monitor", 2, 0, 1500 * time.Millisecond, errNoSpare},
	Peer:       {"peer", 2, 0, 2500 * time.Millisecond, errNoSpare},
	Write:      {"write", 1, 0, 5 * time.Second, errNoSpare},
	Background: {"background", 0.4, 0, 5 * time.Second, errNoSpare},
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
