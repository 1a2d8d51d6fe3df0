package pipeline

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/kt"
)

const (
	// A top is first fetched once this many answers have named it, and deeper each time that count
	// has grown fourfold. So no fetch costs more than it would have saved had it come first.
	// The count is the same whichever labels were looked up.
	firstFetch  = 128
	fetchGrowth = 4
	// A top that no answer has named in a whole period is dropped.
	sweepPeriod = 10 * time.Second
	mostTops    = 1 << 12
)

// tops is the tops that a transport keeps. All of a log's servers name the same ones.
type tops struct {
	mu        sync.Mutex
	byName    map[kt.TopName]*namedTop
	frontiers map[string]*frontier // by replica, as of its last answer
	swept     time.Time
}

type namedTop struct {
	name  kt.TopName
	top   *kt.Top // nil until it is fetched
	uses  uint64
	due   uint64 // the uses at which it is next fetched
	swept uint64 // the uses at the last sweep
}

// frontier is the tops that one replica names. It is never changed.
type frontier struct {
	named []*namedTop
	held  []*kt.Top
	list  kt.HeldTops
}

var noFrontier = newFrontier(nil)

func newFrontier(named []*namedTop) *frontier {
	f := &frontier{named: named}
	for _, n := range named {
		if n.top != nil {
			f.held = append(f.held, n.top)
		}
	}
	f.list = kt.ListTops(f.held)
	return f
}

func (f *frontier) current(names []kt.TopName) bool {
	held := f.held
	for _, n := range f.named {
		if n.top == nil {
			continue
		}
		if len(held) == 0 || held[0] != n.top {
			return false
		}
		held = held[1:]
	}
	return slices.EqualFunc(f.named, names, func(n *namedTop, name kt.TopName) bool { return n.name == name })
}

func newTops() *tops {
	return &tops{byName: map[kt.TopName]*namedTop{}, frontiers: map[string]*frontier{}, swept: time.Now()}
}

// at returns the tops to offer a replica.
func (t *tops) at(replica string) *frontier {
	t.mu.Lock()
	defer t.mu.Unlock()
	if f := t.frontiers[replica]; f != nil {
		return f
	}
	return noFrontier
}

// use counts the names in a replica's answer, and returns what is now worth fetching.
func (t *tops) use(replica string, names []kt.TopName) (wanted []kt.TopRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := t.frontiers[replica]
	if f == nil || !f.current(names) {
		t.sweep()
		f = newFrontier(t.find(names))
		t.frontiers[replica] = f
	}
	for _, n := range f.named {
		n.uses++
		if n.uses == n.due {
			n.due *= fetchGrowth
			wanted = n.appendRequest(wanted)
		}
	}
	return wanted
}

func (n *namedTop) appendRequest(wanted []kt.TopRequest) []kt.TopRequest {
	if n.top != nil && n.top.Shape().Depth == kt.MaxTopDepth {
		return wanted
	}
	depth := uint8(min(bits.Len64(n.uses), kt.MaxTopDepth))
	return append(wanted, kt.TopRequest{Name: n.name, TopShape: kt.TopShape{Depth: depth, Span: min(depth+1, kt.MaxTopSpan)}})
}

func (t *tops) find(names []kt.TopName) []*namedTop {
	named := make([]*namedTop, len(names))
	for i, name := range names {
		named[i] = t.byName[name]
		if named[i] != nil {
			continue
		}
		named[i] = &namedTop{name: name, due: firstFetch}
		if len(t.byName) < mostTops {
			t.byName[name] = named[i]
		}
	}
	return named
}

func (t *tops) sweep() {
	if time.Since(t.swept) < sweepPeriod {
		return
	}
	t.swept = time.Now()
	for name, n := range t.byName {
		if n.uses == n.swept {
			delete(t.byName, name)
		}
		n.swept = n.uses
	}
	for replica, f := range t.frontiers {
		if slices.ContainsFunc(f.named, func(n *namedTop) bool { return t.byName[n.name] != n }) {
			delete(t.frontiers, replica)
		}
	}
}

// keep takes a top under the name that its own hashes give, so a wrong one is never used.
func (t *tops) keep(top *kt.Top) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.byName[top.Name()]
	if n != nil && (n.top == nil || top.Shape().Depth >= n.top.Shape().Depth) {
		n.top = top
	}
}
