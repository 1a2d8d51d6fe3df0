package admission

import "sync/atomic"

// pool is a part of the memory for requests. Lookups, updates, tops and other bulk work each have one, so that
// a backlog of one kind cannot get another refused, even within one token.
type pool int

const (
	lookupPool pool = iota
	updatePool
	topPool
	bulkPool
	pools
)

func (c Class) pool() pool {
	switch c {
	case Lookup:
		return lookupPool
	case Update:
		return updatePool
	case Top:
		return topPool
	default:
		return bulkPool
	}
}

// The memory is divided in sixteenths, of which one is kept for requests that are under way.
// Otherwise those that wait would take it all, and none could finish.
const sixteenths = 16

// kept returns the bytes of a pool that the others cannot take, given those of a sixteenth.
func (p pool) kept(part int64) int64 {
	switch p {
	case lookupPool:
		return 4 * part
	case topPool: // see fits
		return 0
	default:
		return part / 2
	}
}

// mostParts returns how many sixteenths a pool may hold when it takes a request of this class. Monitoring stops
// short of syncs, with which it shares a pool. Each update waits for a head, so their pool sets how fast a backlog drains.
func (c Class) mostParts() int64 {
	switch c {
	case Lookup:
		return sixteenths
	case Update:
		return 9
	case Sync, Top:
		return 8
	default:
		return 5
	}
}

// memory is the bytes that requests in progress hold.
type memory struct {
	capacity int64
	held     [pools]atomic.Int64
	// monitoring is the part of the bulk pool that monitoring holds. Up to a sixteenth of that is allowed whatever the syncs hold.
	monitoring atomic.Int64
}

func (m *memory) total() int64 {
	return m.held[lookupPool].Load() + m.held[updatePool].Load() + m.held[topPool].Load() + m.held[bulkPool].Load()
}

// fits reports whether what is now held may stay, for a class of which the asking account holds own bytes. Those
// count twice, so an account may hold no more than remains free, and there is always some for the next.
func (m *memory) fits(class Class, monitors bool, own int64, underWay bool) bool {
	part := m.capacity / sixteenths
	if class == Top && m.held[topPool].Load() <= part/2 { // tops are few, so they borrow from the requests that are under way
		return true
	}
	claimed := m.held[class.pool()].Load() + own
	if !underWay {
		claimed += part
	}
	all := claimed
	for other := range pools {
		if other != class.pool() {
			all += max(m.held[other].Load(), other.kept(part))
		}
	}
	return (claimed <= class.mostParts()*part || monitors && m.monitoring.Load()+own <= part) && all <= m.capacity
}

// fitsOutsize reports whether a request that is too large for those rules may stay, having grown by some bytes. It must not be
// refused for ever, and a server is never quite idle. So a pool that holds little else has room for one, which leaves lookups their part.
func (m *memory) fitsOutsize(p pool, own, grown int64) bool {
	part, all := m.capacity/sixteenths, m.total()
	if own > m.capacity/2 {
		return all == own && own <= grown
	}
	return own > part && m.held[p].Load()-own <= part && all <= m.capacity-lookupPool.kept(part)
}
