package relay

import (
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// class is a kind of call. Each has its own places at each server, and its own budget for hedges and retries,
// so a backlog of one kind, or at one server, gets no other call refused.
type class int

const (
	lookupClass    class = iota // a search for a greatest version, which every healthy server answers about as quickly
	aheadClass                  // a search that needs a head which the edge has not seen, and that may not exist
	updateClass                 // it waits for a head
	syncClass                   // a batch of searches, an earlier version, or a top
	ownerClass                  // an owner's reads before an update
	monitorClass                // nobody waits for it
	headClass                   // any stranger can ask for one
	anonymousClass              // likewise
	registrarClass
	classCount
)

var classNames = [classCount]string{"lookup", "ahead", "update", "sync", "owner", "monitor", "head", "anonymous", "registrar"}

// traits is all that a request's class depends on.
type traits struct {
	op                      api.Op
	writes, monitors, owner bool // any part of it does, or is an owner's
	fixed                   bool // it searches for one version
	ahead                   bool
}

func classify(t traits) class {
	switch {
	case isAnonymous(t.op):
		return anonymousClass
	case t.op.Public():
		return headClass
	case t.writes:
		return updateClass
	case t.monitors:
		return monitorClass
	case t.owner:
		return ownerClass
	case t.op != api.OpSearch, t.fixed:
		return syncClass
	case t.ahead:
		return aheadClass
	default:
		return lookupClass
	}
}

// isAnonymous reports whether phones use an operation to look for forks. No header says so, since that would mark the request.
func isAnonymous(op api.Op) bool { return op == api.OpDistinguished || op == api.OpConsistency }

// SearchLimit bounds each attempt at a search. A hedge overtakes a silent server long before that.
const SearchLimit = 2 * time.Second

// lookupLife is how long a near phone waits for a lookup. A server's queue may hold one for what is left of that, or else for leastLife.
const lookupLife, leastLife = 750 * time.Millisecond, 100 * time.Millisecond

// patiences has each class's attempts. A lookup makes its third only if some server did not answer at all.
var patiences = [classCount]rpc.Patience{
	lookupClass:    {SearchLimit, SearchLimit, SearchLimit},
	aheadClass:     {SearchLimit, SearchLimit},
	updateClass:    {20 * time.Second}, // only the phone may repeat an update, since only it can tell its own values from another's
	syncClass:      {2 * time.Second, 4 * time.Second},
	ownerClass:     {3 * time.Second, 6 * time.Second},
	monitorClass:   {10 * time.Second, 10 * time.Second},
	headClass:      {time.Second, 2 * time.Second, 4 * time.Second},
	anonymousClass: {2 * time.Second, 4 * time.Second},
	registrarClass: {20 * time.Second},
}

type classes [classCount]rpc.Class

// newClasses returns the bounds for one server. They only keep a server that hangs from holding the edge's memory, and
// leave it to each server to say when it is full. Refused monitoring stays away longest, since there may be millions of those.
func newClasses() *classes {
	const ms = time.Millisecond
	return &classes{
		lookupClass:    {Calls: 2048, Timed: true, RetryAfter: 100 * ms},
		aheadClass:     {Calls: 1024, RetryAfter: 100 * ms},
		updateClass:    {Calls: 4096, RetryAfter: 250 * ms},
		syncClass:      {Calls: 64, Queue: 256, Wait: 400 * ms, RetryAfter: 100 * ms},
		ownerClass:     {Calls: 1024, RetryAfter: 250 * ms},
		monitorClass:   {Calls: 256, Queue: 512, Wait: 500 * ms, RetryAfter: 2000 * ms},
		headClass:      {Calls: 256, Queue: 256, Wait: 200 * ms, RetryAfter: 100 * ms},
		anonymousClass: {Calls: 256, Queue: 512, Wait: 500 * ms, RetryAfter: 500 * ms},
		registrarClass: {Calls: 2048, RetryAfter: 2000 * ms},
	}
}

// newAheadClasses returns the bounds for the reads that need a head which the edge has not seen. Any caller can
// make a server wait for such a head, so these take no place from the rest of their class.
func newAheadClasses() *classes {
	ahead := newClasses()
	for i := range ahead {
		ahead[i].Calls, ahead[i].Queue = 1024, 0
	}
	return ahead
}
