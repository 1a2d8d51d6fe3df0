package present

import (
	"cmp"
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Past is a sealed log's prefix trees at its last distinguished entries, which every owner checks when it
// closes the log. It holds their upper hashes. The rest of a path is hashed from the store's own leaves,
// since each has the entry that added it. It never changes, and is safe for concurrent use.
type Past struct {
	store    *Store
	log      logTail // with the way up from each of the entries too
	entries  []stamp
	frontier []kt.Position // from the next distinguished entry on; the store keeps these
	tops     []*epoch.Top
	shards   []pastShard
}

// pastShard is the upper levels of one shard. Its nodes are numbered as the shard's are.
type pastShard struct {
	levels  int
	entries int
	hashes  []kt.Hash // by node, and then by entry
	sparse  []uint8   // by node: in how many of the entries it has fewer than two leaves
}

// skippedLevels are those just above the lowest. Hashing them again costs little, and saves three eighths of the memory.
const skippedLevels = 2

// hash returns a node's value at the entry with an index.
func (u *pastShard) hash(node, index int) kt.Hash {
	if stored := u.stored(node); stored != nil {
		return stored[index]
	}
	left, right := u.hash(2*node, index), u.hash(2*node+1, index)
	if index < int(u.sparse[node]) {
		return cmp.Or(left, right)
	}
	return kt.PrefixParent(&left, &right)
}

// stored returns a node's values, or nil if it is on a skipped level.
func (u *pastShard) stored(node int) []kt.Hash {
	lowest := 1 << u.levels
	if upper := lowest >> skippedLevels; node >= lowest {
		node += upper - lowest
	} else if node >= upper {
		return nil
	}
	return u.hashes[node*u.entries:][:u.entries]
}

// storedNodes returns how many nodes a pastShard has room for.
func storedNodes(levels int) int { return 1<<levels + 1<<levels>>skippedLevels }

// ErrNotHeld reports a path in an entry that is neither in the past nor on the final frontier.
var ErrNotHeld = errors.New("this lookup server does not hold that entry")

// Past returns nil until BuildPast has succeeded.
func (s *Store) Past() *Past { return s.past.Load() }

// Covers reports whether an entry is distinguished, and the past or the store has all that are after it.
// The store's Log then has what closing from that entry reads.
func (p *Past) Covers(start kt.Position) bool {
	_, found := slices.BinarySearch(p.entries, stamp(start))
	return found && start < p.frontier[0] || start == p.frontier[0]
}

// PastReader is a kt.PrefixReader for a Past and the final frontier. It serves one request at a time, and
// keeps its buffers for the next.
type PastReader struct {
	past    *Past
	present Reader
	hasher  hasher
	entries []stamp
	indexes []int
}

// Open readies r. The caller must call Close.
func (r *PastReader) Open(p *Past) {
	r.past = p
	r.present.OpenTree(p.store, p.log.size())
}

// Close drops what r holds of the store.
func (r *PastReader) Close() {
	r.past = nil
	clear(r.hasher.leaves[:cap(r.hasher.leaves)])
	clear(r.hasher.room[:cap(r.hasher.room)])
	r.present.Close()
}

// ReadPaths implements kt.PrefixReader. It fails with ErrNotHeld before it has hashed anything.
func (r *PastReader) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	r.entries, r.indexes = r.entries[:0], r.indexes[:0]
	for _, q := range queries {
		index, found := slices.BinarySearch(r.past.entries, stamp(q.Entry))
		if !found && !slices.Contains(r.past.frontier, q.Entry) {
			return ErrNotHeld
		}
		r.entries, r.indexes = append(r.entries, stamp(q.Entry)), append(r.indexes, index)
	}
	for end := 0; end < len(queries); {
		key, first, kept := &queries[end].Key, end, end
		for ; end < len(queries) && queries[end].Key == *key; end++ {
			if r.indexes[end] < len(r.past.entries) {
				kept++
			}
		}
		r.search(key, r.entries[first:kept], r.indexes[first:kept], paths[first:kept])
		if err := r.present.ReadPaths(queries[kept:end], paths[kept:end]); err != nil {
			return err
		}
	}
	return nil
}

// search finds a key in some of the past's entries, which ascend and have the given indexes.
func (r *PastReader) search(key *kt.SearchKey, entries []stamp, indexes []int, paths []kt.Path) {
	p, ended := r.past, 0
	for i, index := range indexes {
		if p.tops[index].Descend(key, &paths[i]) {
			ended = i + 1
		}
	}
	number := p.store.bits.OfKey(key)
	s, upper := &p.store.shards[number].subtree, &p.shards[number]
	for node, level := 1, 0; ended < len(paths); level++ {
		end := ended
		for end < len(paths) && (level == upper.levels || indexes[end] < int(upper.sparse[node])) {
			end++
		}
		if end > ended {
			r.hasher.entries = entries[ended:end]
			r.hasher.gatherUnder(s, node)
			r.hasher.descend(key, s.depth+level, paths[ended:end])
		}
		node += node + key.Bit(s.depth+level)
		for ended = end; end < len(paths); end++ {
			paths[end].Siblings = append(paths[end].Siblings, upper.hash(node^1, indexes[end]))
		}
	}
}
