//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import "math/bits"

// A comb has the shape of the portable one in package vrf: two tables of four teeth, 32 bits apart.
const (
	combTables  = 2
	combTeeth   = 4
	combSpacing = 32
	combEntries = 1 << (combTeeth - 1)
)

// comb holds the sums and differences of the teeth of eight points. Bit t of an index says whether
// tooth t is added or subtracted. The last tooth is always added: the other sums are negations.
type comb [combTables][combEntries]point

// affineComb is a comb as multiplications read it.
type affineComb [combTables]struct{ x, y, t [combEntries]element }

func (f *field) setAffineComb(out *affineComb, from *comb) {
	for i := range from {
		for j := range from[i] {
			f.set(&out[i].x[j], &from[i][j].x)
			f.set(&out[i].y[j], &from[i][j].y)
			f.set(&out[i].t[j], &from[i][j].t)
		}
	}
}

// signs holds eight scalars, each as a sum of ±2^i for i from 0 to 255. Byte b of signs[q][r] is
// the mask of the lanes with a plus at i = 64q + 8b + r.
type signs [4][8]uint64

func (s *signs) plus(i int) mask { return mask(s[i/64][i%8] >> (i % 64 &^ 7)) }

// set fills an empty lane with a scalar k that is below the group's order. If k is odd, its signs are
// the bits of (k - 1)/2 + 2^255. If not, then order - k is odd, and k has the opposite signs.
func (s *signs) set(lane int, k, order number) {
	even, borrow := k[0]&1-1, uint64(0)
	var odd [len(k) + 1]uint64
	for i := range k {
		odd[i], borrow = bits.Sub64(order[i], k[i], borrow)
		odd[i] = odd[i]&even | k[i]&^even
	}
	odd[len(k)] = 1
	for i := range k {
		s.setWord(lane, i, (odd[i]>>1|odd[i+1]<<63)^even)
	}
}

// setWord gives a lane a plus at 64i + b for each bit b that is set in word.
func (s *signs) setWord(lane, i int, word uint64) {
	for bit := range s[i] {
		s[i][bit] |= word >> bit & 0x0101010101010101 << lane
	}
}

// prepareCombs makes a comb for each of the first few groups of w.h, and then makes all of these affine.
func (c *Curve) prepareCombs(w *workspace, groups int) bool {
	points := make([]*point, 0, len(w.before))
	for g := range groups {
		c.setPoint(&w.tooth, &w.h[g])
		points = append(points, &w.h[g])
		for i := range combTables {
			if i > 0 {
				c.double(&w.tooth, combSpacing, &w.scratch)
			}
			c.fillTable(w, &w.combs[g][i])
			for j := range combEntries {
				points = append(points, &w.combs[g][i][j])
			}
		}
	}
	return c.normalize(w, points)
}

// fillTable makes the table whose first tooth is w.tooth, and leaves its last tooth there.
func (c *Curve) fillTable(w *workspace, table *[combEntries]point) {
	s, sum := &w.scratch, &table[0]
	for t := range w.twice {
		if t == 0 {
			c.setPoint(sum, &w.tooth)
		} else {
			c.add(sum, &w.tooth, s)
		}
		c.double(&w.tooth, 1, s)
		c.setPoint(&w.twice[t], &w.tooth)
		c.double(&w.tooth, combSpacing-1, s)
	}
	c.negateWhere(^mask(0), sum)
	c.add(sum, &w.tooth, s)
	for t := range w.twice {
		for j := range 1 << t {
			c.setPoint(&table[1<<t+j], &table[j])
			c.add(&table[1<<t+j], &w.twice[t], s)
		}
	}
}

// multiply sets out to each lane's point times its scalar.
func (c *Curve) multiply(w *workspace, out *point, by *affineComb, k *signs) {
	c.read(out, by, 0, k, combSpacing-1)
	c.fromAffine(out)
	for step := 1; step < combSpacing*combTables; step++ {
		table, bit := step%combTables, combSpacing-1-step/combTables
		if table == 0 {
			c.double(out, 1, &w.scratch)
		}
		c.read(&w.term, by, table, k, bit)
		c.addAffine(out, &w.term, &w.scratch)
	}
}

// read sets term to the sum that the scalars' signs ask of one table. It loads every entry.
func (c *Curve) read(term *point, from *affineComb, table int, k *signs, bit int) {
	c.readTeeth(term, from, table, k, bit+table*combTeeth*combSpacing, combSpacing)
}

// readTeeth is read for a table whose teeth take the signs at bit, bit + spacing, and so on.
func (c *Curve) readTeeth(term *point, from *affineComb, table int, k *signs, bit, spacing int) {
	negative := ^k.plus(bit + 3*spacing)
	m0, m1, m2, t := k.plus(bit)^negative, k.plus(bit+spacing)^negative, k.plus(bit+2*spacing)^negative, &from[table]
	c.pick(&term.x, &t.x, m0, m1, m2)
	c.pick(&term.y, &t.y, m0, m1, m2)
	if c.usesT {
		c.pick(&term.t, &t.t, m0, m1, m2)
	}
	c.negateWhere(negative, term)
}
