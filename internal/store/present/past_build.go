package present

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

const (
	// pastEntries is how many distinguished entries a Past has: nine and a half months, at a window of a week.
	pastEntries = 48
	// unstoredLevels is how far above the buckets its hashes end, however much memory there is.
	unstoredLevels = 2
)

// distinguishedCall returns the edge of the log at each of its last distinguished entries, from left to right.
var distinguishedCall = rpc.Method[distinguishedRequest, logEdges]{Name: "present-distinguished", Callers: lookups}

type distinguishedRequest struct {
	size   kt.Size
	window time.Duration
}

func (q *distinguishedRequest) Code(c *wire.Codec) {
	wire.Uint(c, &q.size)
	wire.Uint(c, &q.window)
	c.Require(q.size > 0)
}

type logEdges []logEdge

func (e *logEdges) Code(c *wire.Codec) { wire.Slice(c, (*[]logEdge)(e), (*logEdge).Code) }

func copyDistinguished(s *store.Store, q *distinguishedRequest) (*logEdges, error) {
	if q.size > s.Cursor().Heads {
		return nil, errPassed
	}
	var edges logEdges
	for _, p := range kt.LastDistinguished(s.Log(), q.size, q.window, pastEntries+1) {
		edges = append(edges, *readEdge(s.Log(), p.Size()))
	}
	return &edges, s.Err()
}

// BuildPast gives a sealed store its Past, with as many levels as fit in what is left of the budget. It
// takes the log's entries from a replica, and checks them and its own hashes against the final head.
func (s *Store) BuildPast(ctx context.Context, net rpc.Network, donor string, scheduler *admission.Scheduler) error {
	c := s.confirmed.Load()
	edges, err := store.CallDonor(ctx, store.Donors{Host: s.host, Net: net}, distinguishedCall, donor, &distinguishedRequest{c.head.Size(), s.config.Window})
	if err != nil {
		return err
	}
	p := &Past{store: s, log: c.log, shards: make([]pastShard, len(s.shards))}
	p.frontier = kt.SearchEntries(&c.log, c.head.Size(), s.config.Window)
	if err := p.addEntries(*edges, c.head.Root); err != nil {
		return fmt.Errorf("the entries from %s: %w", donor, err)
	}
	if err := p.hashShards(ctx, scheduler); err != nil {
		return err
	}
	s.past.Store(p)
	return nil
}

func (p *Past) addEntries(edges logEdges, root kt.Hash) error {
	p.log.edgeEntries, p.log.edgeHeads = maps.Clone(p.log.edgeEntries), maps.Clone(p.log.edgeHeads)
	for i := range edges {
		if edges[i].size == 0 || edges[i].size > kt.Size(p.frontier[0]) {
			continue
		}
		tail := newLogTail(&edges[i])
		maps.Copy(p.log.edgeEntries, tail.edgeEntries)
		maps.Copy(p.log.edgeHeads, tail.edgeHeads)
		p.entries = append(p.entries, stamp(edges[i].size.Last()))
	}
	for _, entry := range p.entries {
		for _, at := range kt.Frontier(kt.Position(entry).Size()) {
			if !p.log.holds(at, root) {
				return fmt.Errorf("entry %d is not in the final head", at)
			}
		}
	}
	return nil
}

// holds reports whether the proof that the tail gives of one entry leads to a root.
func (l *logTail) holds(at kt.Position, root kt.Hash) bool {
	proof, _, _ := kt.ReadInclusionProof(kt.ProveLog(nil, l, 0, l.size(), []kt.Position{at}))
	entry := l.Entry(at)
	log, err := kt.CheckLog(proof, kt.LogClaim{Size: l.size(), Leaves: []kt.LogLeaf{{Position: at, Value: entry.Value()}}})
	return err == nil && log.Root() == root
}

// affordableLevels returns how many levels below each shard's root fit in the budget. Each further one
// halves the hashing for a path, and doubles the memory.
func (p *Past) affordableLevels() (levels int) {
	spare := max(p.store.config.Budget-p.store.Bytes(), 0) / 8 * 7
	nodes := spare / int64(len(p.shards)*len(p.entries)*len(kt.Hash{}))
	for int64(storedNodes(levels+1)) <= nodes {
		levels++
	}
	return levels
}

func (p *Past) hashShards(ctx context.Context, scheduler *admission.Scheduler) error {
	if len(p.entries) == 0 {
		return nil
	}
	levels, hashers := p.affordableLevels(), sync.Pool{New: func() any { return &hasher{entries: p.entries} }}
	err := scheduler.Each(ctx, admission.Peer, len(p.shards), func(i int, turn *admission.Turn) error {
		h := hashers.Get().(*hasher)
		defer hashers.Put(h)
		p.shards[i].build(h, &p.store.shards[i].subtree, levels, turn.Yield)
		return nil
	})
	if err != nil {
		return err
	}
	return p.joinTops()
}

func (u *pastShard) build(h *hasher, s *subtree, levels int, yield func()) {
	u.levels, u.entries = max(min(levels, s.levels-unstoredLevels), 0), len(h.entries)
	length := storedNodes(u.levels) * u.entries
	u.hashes, u.sparse, h.stack = allocate[kt.Hash](length, length), make([]uint8, 2<<u.levels), h.stack[:0]
	u.fill(h, s, 1, yield)
}

// fill stores the values of a node and those below it, and leaves its series on the hasher's stack.
func (u *pastShard) fill(h *hasher, s *subtree, node int, yield func()) {
	start := len(h.stack)
	if node >= 1<<u.levels {
		h.gatherUnder(s, node)
		h.push(h.leaves, s.depth+u.levels)
		yield()
	} else {
		u.fill(h, s, 2*node, yield)
		right := len(h.stack)
		u.fill(h, s, 2*node+1, yield)
		h.join(start, right)
	}
	stored := u.stored(node)
	h.spread(h.stack[start:], 0, func(entry int, value *change) {
		if stored != nil {
			stored[entry] = value.hash
		}
		if !value.many {
			u.sparse[node]++
		}
	})
}

// joinTops makes the top of each entry, and compares it with the log.
func (p *Past) joinTops() error {
	roots := make([]epoch.Root, len(p.shards))
	for i, entry := range p.entries {
		for shard := range roots {
			roots[shard] = p.root(shard, i)
		}
		top := epoch.NewTop(roots)
		if top.Root() != p.log.Entry(kt.Position(entry)).PrefixRoot {
			return diverged("the leaves do not add up to entry %d", entry)
		}
		p.tops = append(p.tops, top)
	}
	return nil
}

func (p *Past) root(shard, index int) epoch.Root {
	upper := &p.shards[shard]
	switch value := upper.hash(1, index); {
	case index >= int(upper.sparse[1]):
		return epoch.Root{Population: 2, Hash: value}
	case value != kt.Hash{}:
		h := hasher{entries: slices.Clip(p.entries[index:][:1])}
		h.gatherUnder(&p.store.shards[shard].subtree, 1)
		return epoch.Root{Population: 1, Hash: value, Lone: h.leaves[0].Leaf}
	}
	return epoch.Root{}
}
