package cell

import (
	"math/bits"

	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

// outlineBottoms finds the hashes in an answer to pathsCall. Those near the top of a partition
// come up again and again, so a busy connection need not send them each time.
func outlineBottoms(answer []byte, visit func(from, to int)) {
	_ = wire.Parse(answer, &outline{len(answer), visit}) // a wrong outline would only cost bytes
}

// outline reads the format of blobs that are each a bottom.
type outline struct {
	length int
	visit  func(from, to int)
}

func (o *outline) Code(c *wire.Codec) {
	var bottoms, size int
	wire.Uint(c, &bottoms)
	for range bottoms {
		wire.Uint(c, &size)
		for end := max(c.Unread()-size, 0); c.Unread() > end; {
			o.path(c)
		}
	}
}

func (o *outline) path(c *wire.Codec) {
	var count uint8
	var hasLeaf, changed bool
	wire.Uint(c, &count)
	sent := 0
	for _, mask := range c.Take((int(count) + 7) / 8) {
		sent += bits.OnesCount8(mask)
	}
	o.hashes(c, sent)
	c.Bool(&hasLeaf)
	if c.Bool(&changed); changed {
		o.hashes(c, 2)
	}
}

func (o *outline) hashes(c *wire.Codec, count int) {
	if from := o.length - c.Unread(); len(c.Take(count*len(kt.Hash{}))) > 0 {
		o.visit(from, o.length-c.Unread())
	}
}
