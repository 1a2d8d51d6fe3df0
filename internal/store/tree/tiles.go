package tree

// A shard with history has every value that three levels of its nodes ever had: its root, a middle level, and its
// pages. A tile is a subtree whose lowest nodes, its slots, are on one of those levels. Its history is the slots'
// changes in order of entry and slot, cut into blocks that each start with all the slots' values. So one read gives
// a tile at any entry.
//
// Full blocks are appended to the shard's cold file, which has a header like a hot file's. The hot file has two more
// pieces for each tile: the index of its full blocks, and the block that is still open. A sweep therefore never
// rewrites old history, until the pages split and the levels move.
//
//	block    uint32 first entry that it serves, uint32 first that it does not, changes, checksum
//	change   uint32 entry, a byte with the slot plus 128 if that has several leaves, hash
//	index    for each block: uint32 first entry that it does not serve, uint32 offset, uint32 length; then a checksum

import (
	"iter"
	"math"
	"slices"
	"sort"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

const (
	coldFormat checked.Format = "KFTRCLD\x01"

	mostSlots  = 128 // in a tile of half a shard's levels
	rangeSize  = 8
	changeSize = 5 + hashSize
	indexSize  = 12

	// The root tile has one slot, and the upper tile's slots are the roots of the lower tiles.
	rootTile, upperTile, firstLowerTile = 0, 1, 2
)

// middle returns the depth, in the shard, of the lower tiles' roots.
func (id *identity) middle() int { return id.levels / 2 }

// tiles returns how many the shard has.
func (id *identity) tiles() int {
	if !id.history {
		return 0
	}
	return firstLowerTile + 1<<id.middle()
}

// slots returns how many a tile has.
func (id *identity) slots(tile int) int {
	return 1 << [...]int{0, id.middle(), id.levels - id.middle()}[min(tile, firstLowerTile)]
}

// indexPiece returns the number in the hot file of a tile's index. Its open block is the next piece.
func (id *identity) indexPiece(tile int) int { return 3*id.pages() - 1 + 2*tile }

// coldIdentity is the part of the identity that stays for as long as the cold file does.
func (id *identity) coldIdentity() *identity {
	return &identity{number: id.coldNumber, node: id.node, levels: id.levels}
}

// change is a value that one slot of a tile took.
type change struct {
	stamped.Change
	slot int
}

// changeIn returns the change that a fresh leaf's entry made in the root tile, the upper tile or a lower one.
func (id *identity) changeIn(kind int, l *freshLeaf) (tile int, c change) {
	page, _ := id.place(&l.Key)
	lower, slots := page/id.slots(firstLowerTile), id.slots(firstLowerTile)
	switch kind {
	case rootTile:
		return rootTile, change{stamped.Change{Hash: l.rootHash, Entry: l.Added, Many: l.rootMany}, 0}
	case upperTile:
		return upperTile, change{stamped.Change{Hash: l.middleHash, Entry: l.Added, Many: l.middleMany}, lower}
	}
	return firstLowerTile + lower, change{stamped.Change{Hash: l.pageHash, Entry: l.Added, Many: l.pageMany}, page % slots}
}

func appendChange(block []byte, c *change) []byte {
	return append(append(le.AppendUint32(block, c.Entry), byte(c.slot)+mostSlots*byteOf(c.Many)), c.Hash[:]...)
}

// replay sets a tile's slots to the values that a verified block gives them at an entry.
// It returns the entry of the block's next change, or else the first that the block does not serve.
func replay(slots []stamped.Change, block []byte, entry stamp) (until stamp) {
	var last [mostSlots]int // the offset of each slot's last change, or zero
	at := rangeSize
	for ; at+changeSize <= len(block) && le.Uint32(block[at:]) <= entry; at += changeSize {
		last[block[at+4]%mostSlots] = at
	}
	for slot := range slots {
		if at := last[slot]; at != 0 {
			slots[slot] = stamped.Change{Hash: kt.Hash(block[at+5:]), Entry: le.Uint32(block[at:]), Many: block[at+4] >= mostSlots}
		} else {
			slots[slot] = stamped.Change{}
		}
	}
	if at+changeSize > len(block) {
		at = 4
	}
	return le.Uint32(block[at:])
}

// fullBlock returns a tile's i-th block, unverified and unfetched.
func (s *shard) fullBlock(tile, i int) (block []byte, offset int) {
	return s.listedBlock(host.Resident(checked.Cut(s.unfetched(s.indexPiece(tile), 1), i*indexSize, (i+1)*indexSize)))
}

// listedBlock is fullBlock, given the block's row of the index.
func (s *shard) listedBlock(listed []byte) (block []byte, offset int) {
	offset = int(le.Uint32(listed[4:]))
	return checked.Cut(s.coldMapped, offset, offset+int(le.Uint32(listed[8:]))), offset
}

// locate returns the block that should serve an entry, unverified.
func (s *shard) locate(tile int, entry stamp) (block []byte, tag checked.Tag) {
	block, tag = s.unfetchedBlock(tile, entry)
	return host.Resident(block), tag
}

// unfetchedBlock is locate for a caller that does not read the block. An index is too long to verify for each read.
func (s *shard) unfetchedBlock(tile int, entry stamp) (block []byte, tag checked.Tag) {
	piece := s.indexPiece(tile)
	index := s.pieces(piece, 1)
	count := len(index) / indexSize
	if i := sort.Search(count, func(i int) bool { return entry < le.Uint32(index[i*indexSize:]) }); i < count {
		block, _ = s.listedBlock(index[i*indexSize:])
		return block, pieceTag(s.coldSeed, tile)
	}
	return s.unfetched(piece+1, 1), pieceTag(s.seed, piece+1)
}

// readTile sets a tile's slots to their values at any entry that the shard has reached.
// It returns the next entry at which the files may have other values.
func (s *shard) readTile(slots []stamped.Change, tile int, entry stamp) (until stamp) {
	return s.readBlock(slots, checked.Open(s.locate(tile, entry)), tile, entry)
}

// readBlock is readTile, given the verified block that locate has found.
func (s *shard) readBlock(slots []stamped.Change, block []byte, tile int, entry stamp) (until stamp) {
	checked.Require(len(block) >= rangeSize && le.Uint32(block) <= entry && entry < le.Uint32(block[4:]), "an index of blocks is wrong")
	if until = replay(slots, block, entry); kt.Size(entry) >= s.entries.size() {
		s.replayFresh(slots, tile, entry)
	}
	return until
}

// replayFresh gives a tile's slots the values that fresh leaves have given them by an entry.
func (s *shard) replayFresh(slots []stamped.Change, tile int, entry stamp) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if tile < firstLowerTile {
		var seen [mostSlots]bool
		depth := s.depth() + depthOf(len(slots))
		for number, unseen := s.fresh.below(kt.Size(entry)+1), len(slots); number > 0 && unseen > 0; number-- {
			l := s.fresh.at(number)
			if slot := nodeOf(&l.Key, depth) & (len(slots) - 1); !seen[slot] {
				_, c := s.changeIn(tile, l)
				slots[slot], seen[slot], unseen = c.Change, true, unseen-1
			}
		}
		return
	}
	for slot := range slots {
		number := s.lastFresh((tile-firstLowerTile)*len(slots) + slot)
		for number != 0 && s.fresh.at(number).Added > entry {
			number = int(s.fresh.at(number).previous)
		}
		if number != 0 {
			_, c := s.changeIn(tile, s.fresh.at(number))
			slots[slot] = c.Change
		}
	}
}

// blockSink takes a tile's i-th full block, and returns its offset in the cold file.
type blockSink func(tile, i int, block []byte) (offset int)

// addTile extends a tile's index and open block by some changes, and adds the two to the hot file.
func (w *hotWriter) addTile(tile int, index, open []byte, changes iter.Seq[change]) {
	slots, tag := make([]stamped.Change, w.slots(tile)), pieceTag(w.coldIdentity().salt(), tile)
	full := rangeSize + max(4*len(slots), 64)*changeSize // so a block's first values are at most a quarter of it
	for c := range changes {
		if entry := c.Entry; len(open) >= full {
			le.PutUint32(open[4:], entry)
			replay(slots, open, entry)
			open = checked.Seal(open, 0, tag)
			offset := w.blocks(tile, len(index)/indexSize, open)
			index = le.AppendUint32(le.AppendUint32(le.AppendUint32(index, entry), uint32(offset)), uint32(len(open)))
			open = startBlock(open[:0], entry, slots)
			if len(index)/indexSize%blocksPerStep == 0 {
				w.endStep()
			}
		}
		open = appendChange(open, &c)
	}
	w.out.Add(checked.Seal(index, 0, w.startPiece()))
	w.out.Add(checked.Seal(open, 0, w.startPiece()))
}

func startBlock(block []byte, first stamp, slots []stamped.Change) []byte {
	block = le.AppendUint32(le.AppendUint32(block, first), math.MaxUint32)
	for slot, value := range slots {
		if value.Hash != (kt.Hash{}) {
			block = appendChange(block, &change{value, slot})
		}
	}
	return block
}

// A step of hashing history is so many nodes' values, or so many full blocks. Either takes about a tenth of a millisecond.
const valuesPerStep, blocksPerStep = 512, 8

// hashTiles adds tiles with a shard's whole history, given that of each page. No level has more values than the pages,
// so two buffers of that size hold the levels in turn.
func (w *hotWriter) hashTiles(pages []series) {
	var plan stamped.Plan
	values := 0
	for _, page := range pages {
		values += len(page)
	}
	buffers := [2]series{make(series, 0, values), make(series, 0, values)}
	levelOf := func(level []series, nodes int) []series {
		for level = slices.Clone(level); len(level) > nodes; level = level[:len(level)/2] {
			all := buffers[0]
			for i := range len(level) / 2 {
				start := len(all)
				all = w.appendParent(all, level[2*i], level[2*i+1], &plan)
				level[i] = all[start:]
			}
			buffers[0], buffers[1] = buffers[1], buffers[0]
		}
		return level
	}
	middle := levelOf(pages, w.slots(upperTile))
	buffers[1] = make(series, 0, values) // the middle level keeps the last one
	tiles := slices.AppendSeq([][]series{levelOf(middle, 1), middle}, slices.Chunk(pages, w.slots(firstLowerTile)))
	for tile, slots := range tiles {
		w.addTile(tile, nil, startBlock(nil, 0, nil), inOrder(slots))
	}
}

// appendParent appends every value of a node, given its children's. The list must have room, since the plan points into it.
func (w *hotWriter) appendParent(to, left, right series, plan *stamped.Plan) series {
	for l, r := 0, 0; l < len(left) || r < len(right); {
		entry := min(left[l:].firstEntry(), right[r:].firstEntry())
		if l < len(left) && left[l].Entry == entry {
			l++
		}
		if r < len(right) && right[r].Entry == entry {
			r++
		}
		to = append(to, stamped.Change{Entry: entry})
		if planParent(plan, to.latest(), left[:l].latest(), right[:r].latest()); len(to)%valuesPerStep == 0 {
			plan.Run()
			w.endStep()
		}
	}
	plan.Run()
	return to
}

// inOrder yields the values of a tile's slots in order of entry and slot. It uses up the list.
func inOrder(slots []series) iter.Seq[change] {
	return func(yield func(change) bool) {
		// This is a tournament. Each node has the least of the slots' next changes below it, as an entry and then a slot.
		var next [2 * mostSlots]uint64
		enter := func(slot int) {
			node := len(slots) + slot
			for next[node] = uint64(slots[slot].firstEntry())<<8 | uint64(slot); node > 1; node /= 2 {
				next[node/2] = min(next[node], next[node^1])
			}
		}
		for slot := range slots {
			enter(slot)
		}
		for slot := int(uint8(next[1])); len(slots[slot]) > 0 && yield(change{slots[slot][0], slot}); slot = int(uint8(next[1])) {
			slots[slot] = slots[slot][1:]
			enter(slot)
		}
	}
}

// copyTiles adds a shard's tiles, with the changes that its fresh leaves have recorded. It hashes nothing.
func (w *hotWriter) copyTiles(s *shard) {
	changes, fresh := make([][]change, w.tiles()), s.freshSoFar()
	for i := range fresh.below(w.entries.size()) {
		for kind := range firstLowerTile + 1 {
			tile, c := s.changeIn(kind, fresh.at(i+1))
			if last := len(changes[tile]) - 1; last < 0 || changes[tile][last] != c { // an entry's leaves share their upper nodes
				changes[tile] = append(changes[tile], c)
			}
		}
	}
	for tile := range changes {
		piece := s.indexPiece(tile)
		w.addTile(tile, slices.Clone(s.verified(piece)), slices.Clone(s.verified(piece+1)), slices.Values(changes[tile]))
	}
}
