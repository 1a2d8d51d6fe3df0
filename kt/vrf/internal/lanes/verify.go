//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import "simd/archsimd"

// The curve arithmetic of checking proofs, RFC 9381, section 5.3. All its inputs are public, and an adversary chooses them.

const (
	challengeBits = 128 // which the first table of a comb covers
	responseBits  = 256
)

// The two tables of a group's comb hold the odd multiples of these points.
const (
	tableOfH = iota
	tableOfGamma
)

// Proof is the three parts of a proof. Both scalars are in the curve's order of bytes. The challenge must be below 2^128.
type Proof struct {
	Gamma               Encoding
	Challenge, Response [32]byte
}

// Key is a public key, in every lane. It is safe for concurrent use.
type Key struct {
	comb   affineComb
	affine point
}

// NewKey prepares a public key for Recompute. It returns nil unless that is the canonical encoding of a point.
func (c *Curve) NewKey(encoded Encoding) *Key {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	defer archsimd.ClearAVXUpperBits()

	valid := c.decodeGammas(w, []Proof{{Gamma: encoded}})
	c.setPoint(&w.h[0], &w.tries[0].point)
	if !valid[0] || !c.prepareCombs(w, 1) {
		return nil
	}
	key := new(Key)
	c.setAffineComb(&key.comb, &w.combs[0])
	c.setPoint(&key.affine, &w.h[0])
	return key
}

// Recompute sets the points of 1 to MaxBatch proofs, with U = s×B - c×Y and V = s×H - c×Gamma, and reports for which
// proofs it did. It leaves out each whose Gamma is not the canonical encoding of a point, or whose response is not below
// the group's order. It leaves out all if an addition met an exceptional case.
func (c *Curve) Recompute(out []Points, proofs []Proof, key *Key, inputs Hasher) (done [MaxBatch]bool) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	defer archsimd.ClearAVXUpperBits()

	groups := (len(proofs) + Width - 1) / Width
	c.hashToCurve(w, len(proofs), inputs)
	valid := c.decodeGammas(w, proofs)
	if !c.prepareOddMultiples(w, groups) {
		return done
	}
	points := make([]*point, 0, 3*maxGroups)
	for g := range groups {
		r, k := &w.results[g], c.recode(proofs, g, &valid)
		c.recomputeU(w, &r.u, key, &k)
		c.recomputeV(w, &r.v, &w.combs[g], &k)
		c.setPoint(&r.cleared, &w.tries[g].point)
		c.clearCofactor(w, &r.cleared)
		points = append(points, &r.u, &r.v, &r.cleared)
	}
	if !c.normalize(w, points) {
		return done
	}
	for g := range groups {
		var h, u, v, cleared [Width]Encoding
		c.encode(&h, &w.combs[g][tableOfH][0])
		c.encode(&u, &w.results[g].u)
		c.encode(&v, &w.results[g].v)
		c.encode(&cleared, &w.results[g].cleared)
		for lane := range group(out, g) {
			i := g*Width + lane
			out[i] = Points{H: h[lane], Gamma: proofs[i].Gamma, U: u[lane], V: v[lane], Cleared: cleared[lane]}
		}
	}
	return valid
}

// inLane returns the proof that a lane of a group works on. Spare lanes repeat the last.
func inLane(proofs []Proof, g, lane int) *Proof { return &proofs[min(g*Width+lane, len(proofs)-1)] }

// decodeGammas leaves the proofs' points in w.tries. A point is valid if it is on the curve, and if encoding it gives
// back the bytes that it came from.
func (c *Curve) decodeGammas(w *workspace, proofs []Proof) (valid [MaxBatch]bool) {
	var negated [maxGroups]mask
	groups := (len(proofs) + Width - 1) / Width
	for g := range groups {
		for lane := range Width {
			candidate, negate := c.candidate(&inLane(proofs, g, lane).Gamma)
			if w.tries[g].candidates[lane] = candidate; negate {
				negated[g] |= 1 << lane
			}
		}
	}
	c.decode(w.tries[:groups], w.roots[:groups], &w.scratch)
	for g := range groups {
		var again [Width]Encoding
		t := &w.tries[g]
		c.negateWhere(negated[g], &t.point)
		c.encode(&again, &t.point)
		for lane := range Width {
			valid[g*Width+lane] = t.valid>>lane&1 == 1 && again[lane] == inLane(proofs, g, lane).Gamma
		}
	}
	return valid
}

// prepareOddMultiples sets entry j of each group's tables to 2j + 1 times its H and its Gamma, and makes them affine.
func (c *Curve) prepareOddMultiples(w *workspace, groups int) bool {
	points := make([]*point, 0, len(w.before))
	for g := range groups {
		for i, base := range [combTables]*point{tableOfH: &w.h[g], tableOfGamma: &w.tries[g].point} {
			table, twice := &w.combs[g][i], &w.twice[0]
			c.setPoint(twice, base)
			c.double(twice, 1, &w.scratch)
			c.setPoint(&table[0], base)
			points = append(points, &table[0])
			for j := 1; j < combEntries; j++ {
				c.setPoint(&table[j], &table[j-1])
				c.add(&table[j], twice, &w.scratch)
				points = append(points, &table[j])
			}
		}
	}
	return c.normalize(w, points)
}

// scalars are the responses and challenges of one group.
//
// A response multiplies only points of prime order, so it may be taken modulo that order. A challenge c multiplies
// Gamma and the key, which in Ed25519 may have a part of small order, so it must be used as the integer that it is. Signs
// can only spell an odd number. They spell -(c|1), and a lane whose c is even adds the point once more.
type scalars struct {
	responses  signs
	challenges signs // only the first challengeBits count
	even       mask
}

// recode returns a group's scalars. It marks a proof invalid if its response is too great, and uses zero for that.
func (c *Curve) recode(proofs []Proof, g int, valid *[MaxBatch]bool) (k scalars) {
	for lane := range Width {
		p := inLane(proofs, g, lane)
		response, challenge := c.scalar(p.Response[:]), c.scalar(p.Challenge[:])
		if !response.less(c.order) {
			response, valid[g*Width+lane] = number{}, false
		}
		k.responses.set(lane, response, c.order)
		// The signs of c|1 are the bits of c/2 + 2^127, and those of its negation are their complement.
		k.challenges.setWord(lane, 0, ^(challenge[0]>>1 | challenge[1]<<63))
		k.challenges.setWord(lane, 1, ^(challenge[1]>>1 | 1<<63))
		k.even |= mask(^challenge[0]&1) << lane
	}
	return k
}

func (n number) less(m number) bool {
	i := len(n) - 1
	for i > 0 && n[i] == m[i] {
		i--
	}
	return n[i] < m[i]
}

// recomputeU reads the key's comb, and then the generator's windows.
func (c *Curve) recomputeU(w *workspace, u *point, key *Key, k *scalars) {
	c.read(u, &key.comb, 0, &k.challenges, combSpacing-1)
	c.fromAffine(u)
	for bit := combSpacing - 2; bit >= 0; bit-- {
		c.double(u, 1, &w.scratch)
		c.read(&w.term, &key.comb, 0, &k.challenges, bit)
		c.addAffine(u, &w.term, &w.scratch)
	}
	c.addWindows(w, u, 0, &k.responses)
	c.addWhere(w, k.even, u, &key.affine)
}

// recomputeV reads both scalars four signs at a time, with one run of doublings for both. A table of odd multiples is
// a comb whose teeth are one bit apart, since 8 ± 4 ± 2 ± 1 is 2j + 1 for the j that has a bit for each plus.
func (c *Curve) recomputeV(w *workspace, v *point, multiples *comb, k *scalars) {
	c.setAffineComb(&w.byH, multiples)
	c.readTeeth(v, &w.byH, tableOfH, &k.responses, responseBits-combTeeth, 1)
	c.fromAffine(v)
	for bit := responseBits - 2*combTeeth; bit >= 0; bit -= combTeeth {
		c.double(v, combTeeth, &w.scratch)
		c.readTeeth(&w.term, &w.byH, tableOfH, &k.responses, bit, 1)
		c.addAffine(v, &w.term, &w.scratch)
		if bit < challengeBits {
			c.readTeeth(&w.term, &w.byH, tableOfGamma, &k.challenges, bit, 1)
			c.addAffine(v, &w.term, &w.scratch)
		}
	}
	c.addWhere(w, k.even, v, &multiples[tableOfGamma][0])
}

// addWhere adds the affine q to p in some lanes.
func (c *Curve) addWhere(w *workspace, where mask, p, q *point) {
	c.setPoint(&w.term, p)
	c.addAffine(&w.term, q, &w.scratch)
	for lane := range Width {
		if where>>lane&1 == 1 {
			c.copyPointLane(p, lane, &w.term, lane)
		}
	}
}
