package present

import (
	"math/bits"

	"keyferry.example/keyferry/kt"
)

// versionList locates the values that a node had before its latest, oldest first. Its low bits count them.
// Each held from the entry that replaced the one before, until its own link.
type versionList = uint32

const (
	countBits = 6
	// mostVersions is more than the entries that are ever kept: a frontier of 32, and a few.
	mostVersions = 1<<countBits - 1
)

// versions holds the lists of one shard. They lie in chunks, so that adding one moves no other.
type versions struct {
	chunks    [][]cell
	chunkBits int
	end       int // of the lists, counted through all the chunks
	packed    int // the end when they last had no gaps
	pool      *pool
	blocks    []block // the chunks, as the pool knows them
	// free has a chain of unused lists for each length, linked through their first cells.
	free [mostVersions + 1]versionList
}

// newVersions returns empty lists for so many nodes.
func newVersions(p *pool, nodes int) versions {
	return versions{pool: p, chunkBits: max(bits.Len(uint(nodes/8)), countBits)}
}

func (v *versions) bytes() int64 { return int64(len(v.chunks)) << v.chunkBits * cellBytes }

func (v *versions) list(l versionList) []cell {
	if l == 0 {
		return nil
	}
	at := l >> countBits
	return v.chunks[at>>v.chunkBits][at&(1<<v.chunkBits-1):][:l&mostVersions]
}

// horizon is the entries that searches read: the frontier of one size from some entry on, and all after it up to another.
type horizon struct{ oldest, size, end stamp }

func horizonOf(kept []stamp) horizon {
	last := len(kept) - 1
	for last > 0 && kept[last-1]+1 == kept[last] {
		last--
	}
	return horizon{kept[0], kept[last] + 1, kept[len(kept)-1] + 1}
}

// reads reports whether searches read any of the entries from one up to another. The frontier's entries
// end the logs whose sizes are the first bits of its own.
func (h horizon) reads(from, until stamp) bool {
	rest := bits.Len32(min(until, h.size) ^ h.size)
	return min(until>>rest<<rest, h.end) > max(from, h.oldest)
}

// prune moves those of a node's versions that searches read to the start, and counts them.
// It also returns the entry since which the node has had its latest value.
func (h horizon) prune(list []cell) (count int, until stamp) {
	for i := range list {
		from := until
		if until = list[i].link; !h.reads(from, until) {
			continue
		}
		if count < i {
			list[count] = list[i]
		}
		count++
	}
	return count, until
}

// supersede gives a node a new value from an entry on. Of its earlier values it keeps those that searches read.
func (v *versions) supersede(n *cell, hash *kt.Hash, entry stamp, h horizon) {
	list := v.list(n.link)
	count, from := h.prune(list)
	needed := list[:count]
	if h.reads(from, entry) {
		count++
	}
	if count != len(list) {
		resized := v.allocate(count)
		copy(v.list(resized), needed)
		if len(list) > 0 {
			list[0].link, v.free[len(list)] = v.free[len(list)], n.link
		}
		n.link = resized
	}
	if count > len(needed) {
		v.list(n.link)[count-1] = cell{n.hash, entry}
	}
	n.hash = *hash
}

func (v *versions) allocate(count int) versionList {
	if l := v.free[count]; l != 0 {
		v.free[count] = v.list(l)[0].link
		return l
	}
	v.room(count)
	return v.claim(count)
}

// room returns so many cells at the end of the lists.
func (v *versions) room(count int) []cell {
	if limit := len(v.chunks) << v.chunkBits; v.end+count > limit {
		b := v.pool.take(1 << v.chunkBits)
		v.blocks, v.chunks, v.end = append(v.blocks, b), append(v.chunks, b.cells), limit
	}
	return v.list(v.next(count))
}

func (v *versions) next(count int) versionList {
	return versionList(v.end<<countBits|count) * versionList(min(count, 1))
}

// claim makes a list of the first cells of the room.
func (v *versions) claim(count int) versionList {
	l := v.next(count)
	v.end += count
	return l
}

// littered reports whether the lists have grown enough to be packed again. A node drops the versions that
// nobody reads only when it changes, and most seldom do.
func (s *subtree) littered(tolerance float64) bool {
	return float64(s.older.end-s.older.packed) > float64(max(s.older.packed, len(s.nodes)))*tolerance/6
}

// pack copies the nodes and the versions that searches read, so that readers wait only for the exchange.
func (s *shard) pack(h horizon) { s.packAs(s.subtree, h) }

// packAs is pack, and makes the shard a copy that may have other leaves, or fewer levels.
func (s *shard) packAs(fresh subtree, h horizon) {
	r := rehashings.Get().(*rehashing)
	defer r.close()
	fresh.takeCells(s.older.pool)
	for _, chunk := range s.older.chunks { // in order, which is several times quicker than as they are needed
		want(&r.lines, chunk)
		r.lines.touch()
	}
	for i := range fresh.nodes {
		list := s.older.list(s.nodes[i].link)
		room := fresh.older.room(len(list))
		count, _ := h.prune(room[:copy(room, list)])
		fresh.nodes[i] = cell{s.nodes[i].hash, fresh.older.claim(count)}
	}
	s.replace(&fresh)
}
