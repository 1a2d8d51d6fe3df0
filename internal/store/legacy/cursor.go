package legacy

import (
	"encoding/binary"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/vrf"
)

// cursor reads a record from its start. Its methods must run under checked.Catch.
type cursor []byte

func (c *cursor) take(n int) []byte {
	taken := checked.Cut(*c, 0, n)
	*c = (*c)[n:]
	return taken
}

func (c *cursor) byte() int     { return int(c.take(1)[0]) }
func (c *cursor) uint32() int   { return int(le.Uint32(c.take(4))) }
func (c *cursor) hash() kt.Hash { return kt.Hash(c.take(len(kt.Hash{}))) }

// number reads a varint.
func (c *cursor) number() int {
	number, size := binary.Uvarint(*c)
	checked.Require(size > 0, "a label's record is cut short")
	*c = (*c)[size:]
	return int(number)
}

// value reads an opening, and takes the rest as its value.
func (c *cursor) value() (kt.Opening, []byte) {
	opening := kt.Opening(c.take(len(kt.Opening{})))
	return opening, c.take(len(*c))
}

// step reads a search key if the piece has one, and then a proof.
func (c *cursor) step(v kt.Version, hasKey bool) kt.Step {
	if hasKey {
		key := kt.SearchKey(c.hash())
		return kt.Step{Version: v, Key: key, Proof: c.take(c.byte())}
	}
	proof := c.take(c.byte())
	key, quick := vrf.QuickOutput(proof)
	checked.Require(quick, "a step has no key")
	return kt.Step{Version: v, Key: kt.SearchKey(key), Proof: proof}
}

func offsetAt(b []byte, at int) int {
	b = checked.Cut(b, at, at+offsetSize)
	return int(le.Uint32(b)) | int(b[4])<<32
}
