package top

import "math/bits"

// node numbers a node of the prefix tree. The root is 1, and the children of n are 2n and 2n+1.
type node uint32

func depthOf(n node) int { return bits.Len32(uint32(n)) - 1 }

func nodeOf(start uint64, depth int) node { return 1<<depth | node(start>>(64-depth)) }

// A block is the 30 nodes of the four levels under one node, numbered from 2 as if that were the root. Their hashes lie
// together, so a path reads one word and one page of memory for four siblings.
const blockLevels = 4

// slot is a block's index times 32, plus a node's number in that block.
type slot uint32

// grid cuts a top into blocks, from its lowest level up. Block 0 has the levels that are left over, and the root.
type grid struct {
	depth  int
	blocks int
	levels [MaxDepth + 1]struct {
		inBlock uint8  // the level's depth in its blocks
		offset  uint32 // added to the number of the node above a block, it gives the block's index
	}
}

func newGrid(depth int) *grid {
	g := &grid{depth: depth, blocks: 1}
	for d := range depth + 1 {
		level := &g.levels[d]
		level.inBlock = uint8(blockLevels - (depth-d)%blockLevels)
		if above := d - int(level.inBlock); above >= 0 {
			if level.offset = uint32(g.blocks) - 1<<above; level.inBlock == blockLevels {
				g.blocks += 1 << above
			}
		}
	}
	return g
}

func (g *grid) slot(n node) slot {
	level := &g.levels[depthOf(n)]
	first := node(1) << level.inBlock
	return slot(uint32(n>>level.inBlock)+level.offset)*32 + slot(first|n&(first-1))
}

// crossing is the siblings of one path in one block.
type crossing struct {
	block    uint32
	siblings uint32 // a bit for each
	above    int    // the depth of the node above the block, which is negative for block 0
}

// cross returns the crossing that has one sibling of the path to a subtree, and the block's others from a known one down.
// Sibling d is at depth d+1.
func (g *grid) cross(subtree node, sibling, known int) crossing {
	above := sibling + 1 - int(g.levels[sibling+1].inBlock)
	lowest := g.slot(subtree >> (g.depth - above - blockLevels))
	own := uint32(lowest % 32)
	all := uint32(1)<<(own^1) | 1<<(own>>1^1) | 1<<(own>>2^1) | 1<<(own>>3^1)
	return crossing{uint32(lowest / 32), all &^ (1<<(2<<max(known-above, 0)) - 1), above}
}
