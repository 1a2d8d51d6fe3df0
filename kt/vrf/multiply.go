package vrf

import "crypto/subtle"

// point is what the two curve libraries share. All the arithmetic here is made of their complete,
// constant-time group operations.
type point[P any] interface {
	*P
	Set(p *P) *P
	Add(p, q *P) *P
	Double(p *P) *P
	Negate(p *P) *P
	Select(p, q *P, first int) *P
}

// The shape of a comb: its tables, the teeth of each, and the bits between teeth.
const (
	combTables  = 2
	combTeeth   = 4
	combSpacing = 32
	combBits    = combTables * combTeeth * combSpacing
)

// comb multiplies one point by several secret scalars, in constant time, with most of the doublings
// done once for all of them (Hamburg's signed comb).
type comb[P any, G point[P]] struct {
	// Bit t of an index says whether tooth t is added or subtracted. The last is always added.
	tables          [combTables][1 << (combTeeth - 1)]P
	twice           [combTeeth]P
	tooth, sum, neg P
}

func (c *comb[P, G]) init(base *P) {
	tooth := G(&c.tooth).Set(base)
	for i := range c.tables {
		table := &c.tables[i]
		for t := range combTeeth {
			switch t {
			case 0:
				G(&table[0]).Negate(tooth)
			case combTeeth - 1:
				G(&table[0]).Add(&table[0], tooth)
			default:
				G(&table[0]).Add(&table[0], G(&c.neg).Negate(tooth))
			}
			if i == combTables-1 && t == combTeeth-1 {
				break
			}
			G(&c.twice[t]).Set(G(tooth).Double(tooth))
			for range combSpacing - 1 {
				G(tooth).Double(tooth)
			}
		}
		for t := range combTeeth - 1 {
			for j := range 1 << t {
				G(&table[1<<t+j]).Add(&table[j], &c.twice[t])
			}
		}
	}
}

// multiply sets out to the base times the sum of ±2^i, with the sign of each given by bit i of the
// little-endian signs.
func (c *comb[P, G]) multiply(out *P, signs []byte) {
	for bit := combSpacing - 1; bit >= 0; bit-- {
		for i := range c.tables {
			var index int
			for t := range combTeeth {
				if at := (i*combTeeth+t)*combSpacing + bit; at < 256 {
					index |= int(signs[at/8]>>(at%8)&1) << t
				}
			}
			switch term := c.term(i, index); {
			case i > 0:
				G(out).Add(out, term)
			case bit < combSpacing-1:
				G(out).Add(G(out).Double(out), term)
			default:
				G(out).Set(term)
			}
		}
	}
}

func (c *comb[P, G]) term(i, index int) *P {
	table, negative := &c.tables[i], 1^index>>(combTeeth-1)
	index = (index ^ -negative) & (len(table) - 1)
	term := G(&c.sum).Set(&table[0])
	for j := 1; j < len(table); j++ {
		G(term).Select(&table[j], term, subtle.ConstantTimeEq(int32(j), int32(index)))
	}
	return G(term).Select(G(&c.neg).Negate(term), term, negative)
}

// keyTable multiplies a public key by challenges, with no doubling. It is not constant-time.
// Entry [i][d-1] is the key times d·16^i.
type keyTable[P any, G point[P]] [2 * challengeSize][15]P

func newKeyTable[P any, G point[P]](key *P) *keyTable[P, G] {
	t, unit := new(keyTable[P, G]), G(new(P)).Set(key)
	for i := range t {
		G(&t[i][0]).Set(unit)
		for d := 1; d < len(t[i]); d++ {
			G(&t[i][d]).Add(&t[i][d-1], unit)
		}
		G(unit).Double(&t[i][7])
	}
	return t
}

// addMultiple adds the key times a little-endian challenge to sum.
func (t *keyTable[P, G]) addMultiple(sum *P, c []byte) {
	for i := range t {
		if d := c[i/2] >> (i % 2 * 4) & 15; d != 0 {
			G(sum).Add(sum, &t[i][d-1])
		}
	}
}

// allOnes returns 2^combBits - 1, little-endian. A scalar plus that, halved, is its signs for a comb.
func allOnes(size int) []byte {
	out := make([]byte, size)
	for i := range combBits {
		out[i/8] |= 1 << (i % 8)
	}
	return out
}
