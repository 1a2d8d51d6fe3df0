package epoch

import (
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// Root is the part of one entry's prefix tree that lies in one partition.
type Root struct {
	// Population is 0, 1, or 2 for any greater number of leaves.
	Population uint8
	// Hash is the subtree's value: zero if it is empty, and the leaf's value if it has one leaf.
	Hash kt.Hash
	// Lone is the leaf, if there is exactly one. It may sit above the partition's depth.
	Lone kt.Leaf
}

// Code implements wire.Message.
func (r *Root) Code(c *wire.Codec) {
	wire.Uint(c, &r.Population)
	c.Require(r.Population <= 2)
	if r.Population > 0 {
		c.Fixed(r.Hash[:])
	}
	if r.Population == 1 {
		CodeLeaf(&r.Lone, c)
	}
}

// Census counts label records.
type Census struct {
	Labels   uint64 `json:"labels"` // users' labels, tombstoned or not
	Live     uint64 `json:"live"`   // those without a tombstone
	Versions uint64 `json:"versions"`
}

// State is what cells vote on: one partition after one epoch.
type State struct {
	Root Root
	// Digest covers the label records, which no signed head does.
	Digest kt.Hash
	Census Census
}

// Code implements wire.Message.
func (s *State) Code(c *wire.Codec) {
	s.Root.Code(c)
	c.Fixed(s.Digest[:])
	wire.Uint(c, &s.Census.Labels)
	wire.Uint(c, &s.Census.Live)
	wire.Uint(c, &s.Census.Versions)
}

// Head is the outcome of an epoch: every partition's agreed state, and the signature over them.
type Head struct {
	Header
	States    []State
	Root      kt.Hash // of the log tree
	Signature []byte
}

// Code implements wire.Message.
func (h *Head) Code(c *wire.Codec) {
	h.Header.Code(c)
	wire.Slice(c, &h.States, (*State).Code)
	c.Fixed(h.Root[:])
	c.Bytes(&h.Signature)
}

// Size returns the size of the log that the head signs.
func (h *Head) Size() kt.Size { return h.Position.Size() }

// Signed returns the part of the head that clients see.
func (h *Head) Signed() kt.SignedRoot {
	return kt.SignedRoot{TreeHead: kt.TreeHead{Size: h.Size(), Signature: h.Signature}, Root: h.Root}
}

// Census returns the sum over all partitions.
func (h *Head) Census() Census {
	var sum Census
	for i := range h.States {
		sum.Labels += h.States[i].Census.Labels
		sum.Live += h.States[i].Census.Live
		sum.Versions += h.States[i].Census.Versions
	}
	return sum
}

// Top returns the top of the head's prefix tree.
func (h *Head) Top() *Top {
	roots := make([]Root, len(h.States))
	for i := range roots {
		roots[i] = h.States[i].Root
	}
	return NewTop(roots)
}

// Cursor is a place in a log's feed, where epochs and their heads strictly alternate:
// Epochs is Heads or Heads+1.
type Cursor struct {
	Epochs kt.Size `json:"epochs"`
	Heads  kt.Size `json:"heads"`
}

// Feed is what follows a cursor: consecutive epochs, and consecutive heads.
type Feed struct {
	Epochs []Epoch
	Heads  []Head
}

// Code implements wire.Message.
func (f *Feed) Code(c *wire.Codec) {
	wire.Slice(c, &f.Epochs, (*Epoch).Code)
	wire.Slice(c, &f.Heads, (*Head).Code)
}
