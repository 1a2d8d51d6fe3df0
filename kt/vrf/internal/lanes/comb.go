//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"math/bits"

	"simd/archsimd"
)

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

// signs holds eight scalars, each as a sum of ±2^i for i from 0 to 255. A set bit is a plus.
type signs [4][Width]int64

// set recodes a scalar k that is below the group's order. If k is odd, its signs are the bits of
// (k - 1)/2 + 2^255. If not, then order - k is odd, and k has the opposite signs.
func (s *signs) set(lane int, k, order number) {
	even, borrow := k[0]&1-1, uint64(0)
	var odd [len(k) + 1]uint64
	for i := range k {
		odd[i], borrow = bits.Sub64(order[i], k[i], borrow)
		odd[i] = odd[i]&even | k[i]&^even
	}
	odd[len(k)] = 1
	for i := range k {
		s[i][lane] = int64((odd[i]>>1 | odd[i+1]<<63) ^ even)
	}
}

func (s *signs) isPlus(bit int) mask { return isSet(load(&s[bit/64]), bit%64) }

// prepareCombs makes a comb for each of the first few groups of w.h, and then makes all of these affine.
func (c *Curve) prepareCombs(w *workspace, groups int) bool {
	points := make([]*point, 0, len(w.before))
	for g := range groups {
		w.tooth.set(&w.h[g])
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
			sum.set(&w.tooth)
		} else {
			c.add(sum, &w.tooth, s)
		}
		c.double(&w.tooth, 1, s)
		w.twice[t].set(&w.tooth)
		c.double(&w.tooth, combSpacing-1, s)
	}
	c.negateWhere(archsimd.BroadcastInt64x8(-1), sum)
	c.add(sum, &w.tooth, s)
	for t := range w.twice {
		for j := range 1 << t {
			table[1<<t+j].set(&table[j])
			c.add(&table[1<<t+j], &w.twice[t], s)
		}
	}
}

// multiply sets out to each lane's point times its scalar.
func (c *Curve) multiply(w *workspace, out *point, by *comb, k *signs) {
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
func (c *Curve) read(term *point, from *comb, table int, k *signs, bit int) {
	bit += table * combTeeth * combSpacing
	negative := not(k.isPlus(bit + 3*combSpacing))
	m0, m1, m2 := k.isPlus(bit).Xor(negative), k.isPlus(bit+combSpacing).Xor(negative), k.isPlus(bit+2*combSpacing).Xor(negative)
	t := &from[table]
	term.x.pick(m0, m1, m2, &t[0].x, &t[1].x, &t[2].x, &t[3].x, &t[4].x, &t[5].x, &t[6].x, &t[7].x)
	term.y.pick(m0, m1, m2, &t[0].y, &t[1].y, &t[2].y, &t[3].y, &t[4].y, &t[5].y, &t[6].y, &t[7].y)
	if c.usesT {
		term.t.pick(m0, m1, m2, &t[0].t, &t[1].t, &t[2].t, &t[3].t, &t[4].t, &t[5].t, &t[6].t, &t[7].t)
	}
	c.negateWhere(negative, term)
}

// pick sets each lane to that of the element whose index has the bits m0, m1 and m2.
func (e *element) pick(m0, m1, m2 mask, e0, e1, e2, e3, e4, e5, e6, e7 *element) {
	by0, by1, by2 := permutation(m0), permutation(m1), permutation(m2)
	for i := range e {
		e01, e23 := load(&e0[i]).ConcatPermute(load(&e1[i]), by0), load(&e2[i]).ConcatPermute(load(&e3[i]), by0)
		e45, e67 := load(&e4[i]).ConcatPermute(load(&e5[i]), by0), load(&e6[i]).ConcatPermute(load(&e7[i]), by0)
		e01.ConcatPermute(e23, by1).ConcatPermute(e45.ConcatPermute(e67, by1), by2).Store(&e[i])
	}
}

var (
	laneNumbers  = [Width]int64{0, 1, 2, 3, 4, 5, 6, 7}
	secondVector = repeat[int64](Width)
)

// permutation takes each lane from the second of two vectors where m holds, and from the first elsewhere.
func permutation(m mask) archsimd.Uint64x8 {
	return m.And(load(&secondVector)).Add(load(&laneNumbers)).AsUint64x8()
}
