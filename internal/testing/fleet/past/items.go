package past

import (
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/stamped"
)

// leafItem is a leaf as a sorter takes it.
type leafItem stamped.Leaf

// Code implements wire.Message.
func (l *leafItem) Code(c *wire.Codec) {
	epoch.CodeLeaf(&l.Leaf, c)
	wire.Uint(c, &l.Added)
}

// labelItem is a label as a sorter takes it. No past has an erasure, a tombstone or a publication.
type labelItem record.Whole

// Code implements wire.Message.
func (l *labelItem) Code(c *wire.Codec) {
	c.Fixed(l.Hash[:])
	c.Bytes(&l.Label)
	wire.Uint(c, &l.Count)
	wire.Slice(c, &l.Versions, func(v *record.Version, c *wire.Codec) {
		wire.Uint(c, &v.Position)
		c.Fixed(v.Commitment[:])
		c.Fixed(v.Opening[:])
		c.Bytes(&v.Value)
	})
	wire.Slice(c, &l.Steps, epoch.CodeStep)
}
