package top

// A keeper sends one partition's part of an epoch as a list of changes, and its part of a whole top as a delta for
// each entry. Both lists are in order of key.
//
//	change   8 bytes of key, a count of hashes, the hashes, a population, and if that is 1 the leaf
//	delta    a count, and for each subtree: its index, and an epoch.Root

import (
	"encoding/binary"
	"errors"
	"unsafe"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// Shape places a partition in a top.
type Shape struct {
	Bits  epoch.Bits
	Depth int // of the top, which is at least Bits
}

// Subtrees returns how many of them a partition has.
func (s Shape) Subtrees() int { return 1 << (s.Depth - int(s.Bits)) }

func (s Shape) indexOf(start uint64) uint32 { return uint32(start >> (64 - s.Depth)) }

func (s Shape) contains(p epoch.Partition, index uint32) bool {
	return index>>(s.Depth-int(s.Bits)) == uint32(p)
}

// ChangeBytes is about the length of a change.
const ChangeBytes = 384

var errNoLeaf = errors.New("a new leaf is not at the end of its path")

// AppendChange appends the change of a new leaf, given its path from its partition's root down at the entry that added it.
func (s Shape) AppendChange(out []byte, key *kt.SearchKey, path *kt.Path) ([]byte, error) {
	if !path.Includes(key) {
		return out, errNoLeaf
	}
	var hashes [Reach + 1]kt.Hash // by depth
	own, hash := max(int(s.Bits)+len(path.Siblings), s.Depth), path.Leaf.Value()
	for depth := own; ; depth-- {
		if depth <= Reach {
			hashes[depth] = hash
		}
		if depth == s.Depth {
			break
		}
		if sibling := &path.Siblings[depth-1-int(s.Bits)]; key.Bit(depth-1) == 0 {
			hash = kt.PrefixParent(&hash, sibling)
		} else {
			hash = kt.PrefixParent(sibling, &hash)
		}
	}
	sent := hashes[s.Depth : min(own, Reach)+1]
	out = append(append(out, key[:8]...), byte(len(sent)))
	for i := range sent {
		out = append(out, sent[i][:]...)
	}
	if own > s.Depth {
		return append(out, 2), nil
	}
	return append(append(append(out, 1), key[:]...), path.Leaf.Commitment[:]...), nil
}

// Changes is one partition's part of an epoch.
type Changes struct {
	Leaves []Change
	Delta
}

// ParseChanges reads what AppendChange has written for a partition. The result shares memory with in.
func (s Shape) ParseChanges(p epoch.Partition, in []byte) (Changes, error) {
	about := len(in)/(ChangeBytes/2) + 1
	c := Changes{make([]Change, 0, about), Delta{Subtrees: make([]Subtree, 0, about)}}
	for len(in) > 0 {
		if len(in) < 9 || in[8] == 0 || len(in) < 10+int(in[8])*len(kt.Hash{}) {
			return Changes{}, wire.ErrMalformed
		}
		leaf := Change{binary.BigEndian.Uint64(in), unsafe.Slice((*kt.Hash)(in[9:]), in[8])}
		in = in[9+len(leaf.Hashes)*len(kt.Hash{}):]
		root := epoch.Root{Population: in[0], Hash: leaf.Hashes[0]}
		if in = in[1:]; root.Population == 1 && len(in) >= 64 {
			root.Lone, in = kt.Leaf{Key: kt.SearchKey(in), Commitment: kt.Hash(in[32:])}, in[64:]
		}
		n, index := len(c.Leaves), s.indexOf(leaf.Start)
		if n > 0 && leaf.Start < c.Leaves[n-1].Start {
			return Changes{}, wire.ErrMalformed
		}
		if (n == 0 || index != s.indexOf(c.Leaves[n-1].Start)) && !s.add(&c.Delta, p, index, &root) {
			return Changes{}, wire.ErrMalformed
		}
		c.Leaves = append(c.Leaves, leaf)
	}
	return c, nil
}

// add appends a subtree to a delta. It reports false if anything is wrong that comparing the root would not show.
func (s Shape) add(d *Delta, p epoch.Partition, index uint32, root *epoch.Root) bool {
	if n := len(d.Subtrees); !s.contains(p, index) || n > 0 && index <= d.Subtrees[n-1].Index || root.Hash == empty {
		return false
	}
	d.Subtrees = append(d.Subtrees, Subtree{index, root.Population == 2, root.Hash})
	if root.Population != 1 {
		return root.Population == 2
	}
	d.Lones = append(d.Lones, root.Lone)
	return s.indexOf(Start(&root.Lone.Key)) == index && root.Lone.Value() == root.Hash
}

// AppendDelta appends how a partition's subtrees differ from those of an earlier entry. Before the first entry, all are empty.
func (s Shape) AppendDelta(out []byte, p epoch.Partition, before, after []epoch.Root) []byte {
	var changed []int
	for i := range after {
		if after[i].Hash != before[i].Hash {
			changed = append(changed, i)
		}
	}
	out = binary.AppendUvarint(out, uint64(len(changed)))
	for _, i := range changed {
		out = wire.Append(binary.AppendUvarint(out, uint64(int(p)*len(after)+i)), &after[i])
	}
	return out
}

// ParseDeltas reads what some calls of AppendDelta have written for a partition.
func (s Shape) ParseDeltas(p epoch.Partition, in []byte, count int) ([]Delta, error) {
	d := deltas{s, p, make([]Delta, count)}
	return d.each, wire.Parse(in, &d)
}

// deltas is a message that is only read.
type deltas struct {
	Shape
	partition epoch.Partition
	each      []Delta
}

func (d *deltas) Code(c *wire.Codec) {
	for i := range d.each {
		var count int
		if wire.Uint(c, &count); count > d.Subtrees() {
			c.Require(false)
			return
		}
		d.each[i].Subtrees = make([]Subtree, 0, count)
		for range count {
			var index uint32
			var root epoch.Root
			wire.Uint(c, &index)
			root.Code(c)
			c.Require(d.add(&d.each[i], d.partition, index, &root))
		}
	}
}
