package past

import (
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
	// halve the hashing below it, and double the file.
	tableLeaves = 128
	// rowHeight is that of the subtree which a row covers.
	rowHeight = 4
)

// table is the upper hashes of some distinguished entries, which are its columns. Those down to the shards are in memory.
// Its file has a row for each low subtree, so that one read serves a key in all the entries. A cell has the
// siblings on the way from the shard's root to that subtree, then the subtree's lowest level, then a checksum.
type table struct {
	entries []uint32
	// The depths of the shards' roots, of the rows' roots, and of the lowest level.
	shards, rows, lowest int

	upper  []kt.Hash // by node and column
	sparse []uint16  // by row: its first columns, in which a lowest node has fewer than two leaves. Tiles serve those.
	file   host.File
	mapped []byte // only to prefetch
}

func (t *table) plan(entries []kt.Position, tree Tree) {
	for _, entry := range entries {
		t.entries = append(t.entries, uint32(entry))
	}
	t.shards = int(tree.ShardBits())
	t.lowest = t.shards + bits.Len(uint(tree.Leaves()>>t.shards/tableLeaves))
	t.rows = max(t.lowest-rowHeight, t.shards)
	t.upper, t.sparse = make([]kt.Hash, len(entries)*2<<t.shards), make([]uint16, 1<<t.rows)
}

func (t *table) bytes() int64 { return sliceBytes(t.upper) + sliceBytes(t.sparse) }

func (t *table) cellSize() int {
	return (t.rows-t.shards+1<<(t.lowest-t.rows))*hashSize + checked.Overhead
}

// shardCells returns how many each shard has.
func (t *table) shardCells() int { return len(t.entries) << (t.rows - t.shards) }

func (t *table) rowOf(key *kt.SearchKey) int { return nodeOf(key, t.rows) - 1<<t.rows }

// column returns that of an entry, if it serves a row.
func (t *table) column(row int, entry kt.Position) (column int, found bool) {
	column, found = slices.BinarySearch(t.entries, uint32(entry))
	return column, found && column >= int(t.sparse[row])
}

func (t *table) setTop(column int, top *epoch.Top) {
	for node := 1; node < 2<<t.shards; node++ {
		t.upper[node*len(t.entries)+column] = top.Node(node).Hash
	}
}

// fill puts the values of a node, at a depth, among the cells of its shard.
func (t *table) fill(cells []byte, node, depth int, changes []stamped.Change) {
	put := func(row, place int) {
		first := row % (1 << (t.rows - t.shards)) * len(t.entries)
		sample(changes, t.entries, func(column int, value *stamped.Change) {
			copy(cells[(first+column)*t.cellSize()+place*hashSize:], value.Hash[:])
			if depth == t.lowest && !value.Many {
				t.sparse[row] = max(t.sparse[row], uint16(column+1))
			}
		})
	}
	if height := t.lowest - t.rows; depth == t.lowest {
		put(node>>height-1<<t.rows, t.rows-t.shards+node&(1<<height-1))
	} else if below := t.rows - depth; below >= 0 && depth > t.shards {
		for i := range 1 << below {
			put((node^1)<<below+i-1<<t.rows, depth-t.shards-1)
		}
	}
}

// write writes the cells of a shard, which have been filled.
func (t *table) write(cells []byte, shard int) error {
	first, size := shard*t.shardCells(), t.cellSize()
	for i := range t.shardCells() {
		checked.Seal(cells[i*size:][:size-checked.Overhead], 0, checked.Tag(first+i))
	}
	_, err := t.file.WriteAt(cells, int64(first)*int64(size))
	return err
}

// prefetch starts reading the cells of a row from one column to another.
func (t *table) prefetch(row, first, last int) {
	host.Prefetch(t.mapped[(row*len(t.entries)+first)*t.cellSize():][:(last+1-first)*t.cellSize()])
}

// tableReader reads the paths of one key at a time.
type tableReader struct {
	plan  stamped.Plan
	cells []byte
}

// descend starts the searches for a key in some columns, which ascend, and takes them to the lowest level.
func (r *tableReader) descend(t *table, key *kt.SearchKey, columns []int, paths []kt.Path) error {
	size, first := t.cellSize(), t.rowOf(key)*len(t.entries)+columns[0]
	length := (columns[len(columns)-1] + 1 - columns[0]) * size
	r.cells = slices.Grow(r.cells[:0], length)[:length]
	if err := checked.Read(t.file, "the table", r.cells, int64(first)*int64(size)); err != nil {
		return err
	}
	for i := range paths {
		paths[i].Siblings = slices.Grow(paths[i].Siblings, t.lowest)[:t.lowest]
	}
	for depth := range t.shards {
		values := t.upper[(nodeOf(key, depth+1)^1)*len(t.entries):]
		for i, column := range columns {
			paths[i].Siblings[depth] = values[column]
		}
	}
	defer r.plan.Run()
	for i, column := range columns {
		cell, ok := checked.Verify(r.cells[(column-columns[0])*size:][:size], checked.Tag(first+column-columns[0]))
		if !ok {
			return checked.Damaged("row %d of the table has a wrong checksum", t.rowOf(key))
		}
		for depth := t.shards; depth < t.rows; depth++ {
			paths[i].Siblings[depth], cell = kt.Hash(cell), cell[hashSize:]
		}
		for depth := t.rows; depth < t.lowest; depth++ {
			halves := [...][]byte{cell[:len(cell)/2], cell[len(cell)/2:]}
			r.join(&paths[i].Siblings[depth], halves[1-key.Bit(depth)])
			cell = halves[key.Bit(depth)]
		}
	}
	return nil
}

// join plans the value of the node that has these at the lowest level.
func (r *tableReader) join(sum *kt.Hash, lowest []byte) {
	half := len(lowest) / 2
	switch {
	case half < hashSize:
		*sum = kt.Hash(lowest)
	case half == hashSize:
		r.plan.Parent(1, sum, (*kt.Hash)(lowest), (*kt.Hash)(lowest[half:]))
	default:
		left, right := r.plan.Sum(), r.plan.Sum()
		r.join(left, lowest[:half])
		r.join(right, lowest[half:])
		r.plan.Parent(bits.Len(uint(half/hashSize)), sum, left, right)
	}
}
