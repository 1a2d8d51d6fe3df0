package past

import (
	"cmp"
	"math/bits"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

const (
	// tableLeaves is the most that a node of the table's lowest level has on average. Half as many would
	// halve the hashing for a key, and double the file.
	tableLeaves = 256
	// skippedLevels are those just above the lowest. Hashing them again costs little, and saves three eighths of the file.
	skippedLevels = 2
)

// table is the upper hashes of some distinguished entries. Its file has, for each shard, a row for each node: its
// values in all the entries, and a checksum. Within a shard, the root is node 1.
type table struct {
	entries []uint32
	levels  int // below a shard's root
	file    host.File
	mapped  []byte       // only to prefetch
	tops    []*epoch.Top // by entry
	sparse  []uint8      // by shard and node: in how many of the entries it has fewer than two leaves
}

func (t *table) plan(entries []kt.Position, tree Tree) {
	shards := 1 << tree.ShardBits()
	for _, entry := range entries {
		t.entries, t.tops = append(t.entries, uint32(entry)), append(t.tops, epoch.EmptyTop(shards))
	}
	t.levels = bits.Len(uint(tree.Leaves() / shards / tableLeaves))
	t.sparse = make([]uint8, shards<<(t.levels+1))
}

func (t *table) bytes() int64 {
	shards := len(t.sparse) >> (t.levels + 1)
	return int64(len(t.sparse) + len(t.tops)*2*shards*(hashSize+1))
}

func (t *table) sparseOf(shard int) []uint8 { return t.sparse[shard<<(t.levels+1):] }

func (t *table) rowSize() int { return len(t.entries)*hashSize + checked.Overhead }

// rows returns how many a shard has room for.
func (t *table) rows() int { return 1<<t.levels + 1<<t.levels>>skippedLevels }

// rowOf returns a node's row in its shard, unless it is on a skipped level.
func (t *table) rowOf(node int) (row int, stored bool) {
	lowest := 1 << t.levels
	upper := lowest >> skippedLevels
	if node >= lowest {
		return node + upper - lowest, true
	}
	return node, node < upper
}

// fill puts a node's values among the rows of its shard.
func (t *table) fill(rows []byte, shard, node int, changes []stamped.Change) {
	row, stored := t.rowOf(node)
	values := rows[row*t.rowSize()%len(rows):][:0]
	sample(changes, t.entries, func(_ int, value *stamped.Change) {
		if stored {
			values = append(values, value.Hash[:]...)
		}
		if !value.Many {
			t.sparseOf(shard)[node]++
		}
	})
	if stored {
		checked.Seal(values, 0, checked.Tag(shard*t.rows()+row))
	}
}

// rowsFor returns those that give a node's values. One run serves all the last levels of a path.
func (t *table) rowsFor(node int) (first, count int) {
	below := t.levels + 1 - bits.Len(uint(node))
	if below > skippedLevels {
		return node, 1
	}
	count = 1 << min(skippedLevels+1, t.levels)
	first, _ = t.rowOf(node << below &^ (count - 1))
	return first, count
}

// prefetch starts reading the rows of a key's path, so that the waits for the disk overlap.
func (t *table) prefetch(key *kt.SearchKey, shardBits int) {
	lowest := nodeOf(key, shardBits+t.levels)
	rows := t.mapped[(lowest>>t.levels-1<<shardBits)*t.rows()*t.rowSize():]
	for node := (lowest&(1<<t.levels-1) | 1<<t.levels) >> min(skippedLevels, max(t.levels-1, 0)); node > 1; node /= 2 {
		first, count := t.rowsFor(node ^ 1)
		host.Prefetch(rows[first*t.rowSize():][:count*t.rowSize()])
	}
}

// tableReader reads the paths of one key at a time.
type tableReader struct {
	*table
	shard   int
	first   int // of the rows that have been read
	read    []byte
	indexes []int // of the entries that are searched
}

// load reads and checks a run of rows, unless it has just done so.
func (r *tableReader) load(first, count int) error {
	size := r.rowSize()
	if r.first == first && len(r.read) == count*size {
		return nil
	}
	r.first, r.read = first, slices.Grow(r.read[:0], count*size)[:count*size]
	row := r.shard*r.rows() + first
	if err := checked.Read(r.file, "the table", r.read, int64(row)*int64(size)); err != nil {
		return err
	}
	for i := range count {
		if _, ok := checked.Verify(r.read[i*size:][:size], checked.Tag(row+i)); !ok {
			return checked.Damaged("row %d of the table has a wrong checksum", row+i)
		}
	}
	return nil
}

// hash returns a loaded node's value in the entry with an index.
func (r *tableReader) hash(node, index int) kt.Hash {
	if row, stored := r.rowOf(node); stored {
		return kt.Hash(r.read[(row-r.first)*r.rowSize()+index*hashSize:])
	}
	left, right := r.hash(2*node, index), r.hash(2*node+1, index)
	if index < int(r.sparseOf(r.shard)[node]) {
		return cmp.Or(left, right)
	}
	return kt.PrefixParent(&left, &right)
}
