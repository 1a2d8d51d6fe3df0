package pipeline

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

const (
	// A top is worth about as many nodes as answers will name it. It is first fetched once this many have, or are
	// expected to, and again each time that count has grown fourfold. The count is the same whichever labels were looked up.
	firstFetch  = 128
	fetchGrowth = 4
	// A top grows by branches once it is too long for one reply. One branch of one top is fetched for every branchUses
	// answers, which adds a tenth to their bytes meanwhile. At once, all edges would ask for 128 MiB in the same second.
	branchUses = 512
	// longestRetry is the most answers between a failed fetch of a top and the next.
	longestRetry = 8192
	// deepening is the most levels that a top grows by at once, since none is of use until all have come.
	deepening = 4
	// deepTops is about how many of two logs' tops last long enough to be as deep as any.
	deepTops = 16
	// A top that no answer has named in a whole period is dropped.
	sweepPeriod = 10 * time.Second
	mostTops    = 1 << 12
	// lately is a few heads. A replica whose frontier has not moved for longer than that may be down or behind.
	lately = 3 * time.Second
)

// tops is the tops that a transport keeps. All of a log's servers name the same ones.
type tops struct {
	memory   int64
	reserved int64 // of that, for landmarks

	mu        sync.Mutex
	byName    map[kt.TopName]*namedTop
	frontiers map[string]*frontier // by replica, as of its last answer
	swept     time.Time
	rested    int // answers since the last branch was fetched
}

type namedTop struct {
	name     kt.TopName
	top      *kt.Top // nil until it is fetched
	uses     uint64
	expected uint64 // the uses that it will have, if that is known
	due      uint64 // the uses at which it is next fetched
	swept    uint64 // the uses at the last sweep
	deepest  uint8  // the most depth that it may come to have
	cappedAt uint64 // the uses when a server last lowered deepest
	held     int64  // bytes
	fetching bool
	failures uint8         // of its fetches
	deeper   *kt.Deepening // in progress; only the fetch uses it
}

// fetch is one request for a top. Its maker must end it with keep.
type fetch struct {
	*namedTop
	kt.TopShape
	branch bool
	from   string // the replica to ask
}

// request may take a while over the memory of a deeper top, so no search should wait for it.
func (f fetch) request() kt.TopRequest {
	if !f.branch {
		return kt.TopRequest{Name: f.name, TopShape: f.TopShape}
	}
	if f.deeper == nil {
		f.deeper = f.top.Deepen(f.Depth)
	}
	return f.deeper.Next()
}

// frontier is the tops that one replica names. It is never changed.
type frontier struct {
	named []*namedTop
	held  []*kt.Top
	list  kt.HeldTops
	made  time.Time
}

var noFrontier = newFrontier(nil)

func newFrontier(named []*namedTop) *frontier {
	f := &frontier{named: named, made: time.Now()}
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

func newTops(memory int64) *tops {
	return &tops{memory: memory, byName: map[kt.TopName]*namedTop{}, frontiers: map[string]*frontier{}, swept: time.Now()}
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
func (t *tops) use(replica string, names []kt.TopName) (wanted []fetch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := t.frontiers[replica]
	if f == nil || !f.current(names) {
		t.sweep()
		f = newFrontier(t.find(names, cmp.Or(f, noFrontier).named))
		t.frontiers[replica] = f
	}
	t.rested++
	for _, n := range slices.Backward(f.named) { // the later a top, the sooner it goes
		n.uses++
		if n.uses < n.due || n.fetching {
			continue
		}
		if shape, branch := t.plan(n); shape.Depth > 0 {
			from := replica
			if branch {
				from = t.keeperOf(n, f.made)
			}
			n.fetching, wanted = true, append(wanted, fetch{n, shape, branch, from})
		}
	}
	return wanted
}

// keeperOf chooses the replica for a top's next branch, among those that have lately named the top. A branch takes a server
// as long to read as some hundred searches. So all edges choose the same one, by rendezvous hashing, and it reads the branch once.
func (t *tops) keeperOf(n *namedTop, latest time.Time) (keeper string) {
	q := kt.TopRequest{Name: n.name}
	if n.deeper != nil {
		q = n.deeper.Next()
	}
	var best [sha256.Size]byte
	for replica, f := range t.frontiers {
		if latest.Sub(f.made) < lately && slices.Contains(f.named, n) {
			if rank := sha256.Sum256(append(append(q.Encode(), n.failures), replica...)); bytes.Compare(rank[:], best[:]) > 0 {
				keeper, best = replica, rank
			}
		}
	}
	return keeper
}

// plan returns the shape to ask for, whole or by its next branch. It has no depth if the top is as deep as it is worth for now.
func (t *tops) plan(n *namedTop) (_ kt.TopShape, branch bool) {
	var has uint8
	if n.top != nil {
		has = n.top.Shape().Depth
	}
	worth := min(uint8(bits.Len64(max(n.uses, n.expected))), n.deepest)
	// Every edge asks for a new top in the same instant, so that comes no longer than a branch.
	whole := uint8(min(max(bits.Len64(n.uses), kt.BranchLevels), kt.WholeTopDepth))
	depth := min(worth, has+deepening)
	n.due = firstFetch
	for n.due <= n.uses {
		n.due *= fetchGrowth
	}
	switch {
	case n.deeper != nil:
		depth = n.deeper.Next().Depth
	case worth <= has || worth == has+1 && worth < n.deepest:
		return kt.TopShape{}, false
	case has < whole:
		return kt.TopShape{Depth: min(worth, whole), Span: min(worth+1, kt.MaxTopSpan)}, false
	case t.rested >= branchUses && t.held()+nodeBytes<<depth > t.memory:
		return kt.TopShape{}, false
	}
	if n.due = n.uses + 1; t.rested < branchUses {
		return kt.TopShape{}, false
	}
	t.rested, n.held = 0, nodeBytes<<depth
	return kt.TopShape{Depth: depth}, true
}

// nodeBytes is the memory for each node of a top's lowest level.
const nodeBytes = 64

// deepest returns the most depth that the memory allows a top.
func (t *tops) deepest() uint8 {
	return min(uint8(bits.Len64(uint64(t.memory/deepTops/nodeBytes/2))), kt.MaxTopDepth)
}

// uncap forgets that a server gave no more of a top, since that may have been a voter which stood in for a lookup server.
// Asking again costs a reply as long as the top or one branch, so it waits for an answer for each node of that.
func (t *tops) uncap(n *namedTop) {
	if n.deepest < t.deepest() && n.uses-n.cappedAt >= 1<<min(n.top.Shape().Depth, kt.BranchLevels) {
		n.deepest, n.due = t.deepest(), n.uses+1
	}
}

func (t *tops) held() (bytes int64) {
	bytes = t.reserved
	for _, n := range t.byName {
		bytes += n.held
	}
	return bytes
}

// find takes a replica's names, and the tops that it named before.
//
// A subtree of the log stays on the frontier for as many heads as it has entries. So a new one lasts as long as those
// that it replaces have all together, and one head more, which is how long the last of them has.
func (t *tops) find(names []kt.TopName, before []*namedTop) []*namedTop {
	named := make([]*namedTop, len(names))
	for i, name := range names {
		named[i] = t.byName[name]
		if named[i] != nil {
			continue
		}
		n := &namedTop{name: name, due: firstFetch, deepest: t.deepest()}
		if len(before) > 0 {
			n.expected = before[len(before)-1].uses
		}
		for _, replaced := range before[min(i, len(before)):] {
			n.expected += replaced.uses
		}
		if n.expected >= firstFetch {
			n.due = 1
		}
		if named[i] = n; len(t.byName) < mostTops {
			t.byName[name] = n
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
		t.uncap(n)
	}
	for replica, f := range t.frontiers {
		if slices.ContainsFunc(f.named, func(n *namedTop) bool { return t.byName[n.name] != n }) {
			delete(t.frontiers, replica)
		}
	}
}

// parseTop returns nil for a reply that is no top, or a larger one than was asked for.
func parseTop(reply *api.Reply, most kt.TopShape) *kt.Top {
	top, err := kt.ParseTop(reply.Body)
	if err != nil || top.Shape().Depth > most.Depth || top.Shape().Span > most.Span {
		return nil
	}
	return top
}

// keep ends a fetch with its reply, which is nil if it failed. A top is taken only if its own hashes give its name.
func (t *tops) keep(f fetch, reply *api.Reply) {
	var top *kt.Top
	var err error
	switch {
	case reply == nil:
	case f.branch:
		top, err = f.deeper.Add(reply.Body)
	default:
		top = parseTop(reply, f.TopShape)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if f.fetching = false; reply == nil || err != nil {
		f.failures++ // so another replica may be asked
	}
	switch {
	case errors.Is(err, kt.ErrNotFound):
		f.deeper, f.deepest, f.cappedAt, f.held = nil, f.Depth-1, f.uses, nodeBytes<<f.top.Shape().Depth
	case reply == nil: // a busy server refuses tops, and its answers stay dearer until they have come
		f.due = min(f.due, f.uses+min(firstFetch+f.uses/2, longestRetry))
	case top == nil || top.Name() != f.name:
	case f.top != nil && top.Shape().Depth <= f.top.Shape().Depth && top.Shape().Span <= f.top.Shape().Span:
		f.deepest, f.cappedAt = f.top.Shape().Depth, f.uses // the server gives no more
	case f.top == nil || top.Shape().Depth >= f.top.Shape().Depth:
		f.top, f.deeper, f.held = top, nil, nodeBytes<<top.Shape().Depth
		if top.Shape().Depth >= max(f.Depth, kt.BranchLevels) {
			f.due = f.uses + 1
		}
	}
}
