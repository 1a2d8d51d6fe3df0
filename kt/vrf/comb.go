package vrf

import (
	"bytes"
	"crypto/subtle"

	"filippo.io/edwards25519"
)

// A comb reads the 256 bits of a scalar through two tables of four teeth, 32 bits apart.
const (
	combTables  = 2
	combTeeth   = 4
	combSpacing = 32
)

var (
	edHalf    = new(edwards25519.Scalar).Invert(edScalar([]byte{2}))
	edAllOnes = must(new(edwards25519.Scalar).SetUniformBytes(append(bytes.Repeat([]byte{0xff}, 32), make([]byte, 32)...)))
)

// comb multiplies one point of prime order by several secret scalars, with most of the doublings
// done once for all of them. It is a signed comb, made only of the curve library's complete
// operations, and no branch or index depends on a scalar.
type comb [combTables]combTable

// combTable holds the sums and differences of four teeth. Bit t of an index says whether tooth t
// is added or subtracted. The last tooth is always added: the other sums are negations of these.
type combTable [1 << (combTeeth - 1)]edwards25519.Point

func (c *comb) init(base *edwards25519.Point) {
	var teeth [combTables * combTeeth]edwards25519.Point
	teeth[0].Set(base)
	for t := 1; t < len(teeth); t++ {
		teeth[t].Double(&teeth[t-1])
		for range combSpacing - 1 {
			teeth[t].Double(&teeth[t])
		}
	}
	for i := range c {
		c[i].init(teeth[i*combTeeth:][:combTeeth])
	}
}

func (table *combTable) init(teeth []edwards25519.Point) {
	table[0].Set(&teeth[combTeeth-1])
	for t := range combTeeth - 1 {
		table[0].Subtract(&table[0], &teeth[t])
	}
	for t := range combTeeth - 1 {
		twice := new(edwards25519.Point).Double(&teeth[t])
		for j := range 1 << t {
			table[1<<t+j].Add(&table[j], twice)
		}
	}
}

// multiply sets out to the base times s. Modulo the group's order, s is the sum of ±2^i whose signs
// are the bits of (s + 2^256 - 1) / 2.
func (c *comb) multiply(out *edwards25519.Point, s *edwards25519.Scalar) {
	recoded := new(edwards25519.Scalar).Add(s, edAllOnes)
	signs, term := recoded.Multiply(recoded, edHalf).Bytes(), new(edwards25519.Point)
	out.Set(edIdentity)
	for bit := combSpacing - 1; bit >= 0; bit-- {
		out.Double(out)
		for i := range c {
			index := 0
			for t := range combTeeth {
				at := (i*combTeeth+t)*combSpacing + bit
				index |= int(signs[at/8]>>(at%8)&1) << t
			}
			out.Add(out, c[i].read(term, index))
		}
	}
}

// read sets term to the sum with the given signs. It touches every entry.
func (table *combTable) read(term *edwards25519.Point, signs int) *edwards25519.Point {
	negative := 1 ^ signs>>(combTeeth-1)
	index := (signs ^ -negative) & (len(table) - 1)
	term.Set(&table[0])
	for j := 1; j < len(table); j++ {
		term.Select(&table[j], term, subtle.ConstantTimeEq(int32(j), int32(index)))
	}
	return term.Select(new(edwards25519.Point).Negate(term), term, negative)
}
