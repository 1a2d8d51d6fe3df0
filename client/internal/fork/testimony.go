package fork

import (
	"bytes"

	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

const testimonyMagic = "keyferry testimony 1\n"

// Testimony is what one phone tells another: for each log in its chain, the recent distinguished
// heads as the log signed them.
type Testimony []Deposition

// Deposition is the part of a testimony about one log.
type Deposition struct {
	Log kt.Hash
	// Response is a DistinguishedResponse to a client with no view. It is empty for a log that
	// the phone no longer asks.
	Response []byte
	// Head is the phone's own. Its size is zero if it has none.
	Head kt.SignedRoot
}

// Signed reports whether the deposition has a head.
func (d Deposition) Signed() bool { return d.Head.Size > 0 }

// Encode returns the bytes that one phone gives another.
func (t Testimony) Encode() []byte { return wire.Append([]byte(testimonyMagic), &t) }

// ParseTestimony reports false for bytes that Encode did not make. It checks no signature.
func ParseTestimony(encoded []byte) (t Testimony, ok bool) {
	body, ok := bytes.CutPrefix(encoded, []byte(testimonyMagic))
	ok = ok && wire.Parse(body, &t) == nil
	return t, ok
}

// Code implements wire.Coder.
func (t *Testimony) Code(c *wire.Codec) {
	wire.Slice(c, (*[]Deposition)(t), func(d *Deposition, c *wire.Codec) {
		c.Fixed(d.Log[:])
		c.Bytes(&d.Response)
		codeHead(c, &d.Head)
	})
}

func codeHead(c *wire.Codec, head *kt.SignedRoot) {
	wire.Uint(c, &head.Size)
	c.Fixed(head.Root[:])
	c.Bytes(&head.Signature)
}
