package epoch

import (
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

// Kind says which rules admit a write.
type Kind uint8

// The kinds of write.
const (
	// Value adds versions to a user's label. The fence stops it.
	Value Kind = iota
	// Tombstone adds the last version of a user's label. It is admitted only below the fence.
	Tombstone
	// Reserved adds the only version of a reserved label, wherever the fence is.
	Reserved
	// Seal is the Reserved write that makes its epoch the log's last.
	Seal
	// Erase destroys the values and openings of the versions below First.
	// If it also adds versions, the fence stops it.
	Erase
)

// Write is a change to one label, with all of its cryptography already done.
type Write struct {
	Hash LabelHash
	Kind Kind
	// Checked is the size at which the label was seen to have the versions that this write
	// assumes. It is admitted only if the label has not been written since.
	Checked kt.Size
	// Leaves[i] is the prefix-tree leaf of version First+i, and Values[i] opens it.
	First  kt.Version
	Leaves []kt.Leaf
	Values []OpenedValue
	Label  []byte
	// Steps are the VRF evaluations that the label's record lacks, in order of version:
	// those of the new versions and of the binary ladder for the greatest.
	Steps []kt.Step
	// Published, unless it is zero, replaces the label's publication. With it, a Value write may add no version.
	Published Publication
}

// publishedFlag is added to the kind of a write that has a publication. Release 0.5.0 refuses such a write, and every other keeps its bytes.
const publishedFlag Kind = 0x40

// OpenedValue is a stored value, in its envelope, and the opening of its commitment.
type OpenedValue struct {
	Opening kt.Opening
	Value   []byte
}

// Code implements wire.Message.
func (w *Write) Code(c *wire.Codec) {
	c.Fixed(w.Hash[:])
	kind := w.Kind
	if !w.Published.IsZero() {
		kind |= publishedFlag
	}
	if wire.Uint(c, &kind); c.Reading() {
		w.Kind, w.Published = kind&^publishedFlag, Publication{}
	}
	wire.Uint(c, &w.Checked)
	wire.Uint(c, &w.First)
	wire.Slice(c, &w.Leaves, CodeLeaf)
	wire.Slice(c, &w.Values, func(v *OpenedValue, c *wire.Codec) {
		c.Fixed(v.Opening[:])
		c.Bytes(&v.Value)
	})
	c.Bytes(&w.Label)
	wire.Slice(c, &w.Steps, CodeStep)
	if kind&publishedFlag != 0 {
		w.Published.Code(c)
		c.Require(w.Kind == Value && !w.Published.IsZero())
	}
	c.Require(w.Kind <= Erase && len(w.Leaves) == len(w.Values))
}

// CodeLeaf is the wire format of a prefix-tree leaf.
func CodeLeaf(l *kt.Leaf, c *wire.Codec) {
	c.Fixed(l.Key[:])
	c.Fixed(l.Commitment[:])
}

// CodeStep codes an evaluation of the VRF.
func CodeStep(s *kt.Step, c *wire.Codec) {
	wire.Uint(c, &s.Version)
	c.Fixed(s.Key[:])
	c.Bytes(&s.Proof)
}
