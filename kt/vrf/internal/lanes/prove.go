//go:build goexperiment.simd && amd64 && !go1.27

package lanes

import (
	"sync"

	"simd/archsimd"
)

// MaxBatch is the most inputs that Prove or Recompute takes. They share two inversions.
const MaxBatch = maxGroups * Width

const maxGroups = 4

// Hasher hashes inputs, which are known by their index.
type Hasher interface {
	// Candidate returns one of an input's tries at a point.
	Candidate(input int, counter byte) [32]byte
}

// Prover supplies all that the making of proofs hashes.
type Prover interface {
	Hasher
	// Nonce returns the scalar for an input's point. It is called once for each input.
	Nonce(input int, h *Encoding) []byte
}

// Points holds the points of one proof, by the names of RFC 9381, section 5.1.
type Points struct {
	H, Gamma, U, V Encoding
	Cleared        Encoding // Gamma times the cofactor
}

// workspace has no pointers and is large, so it starts on a page, and every element on a cache line.
type workspace struct {
	scratch
	tries  [maxGroups]try
	roots  [maxGroups]powers
	h      [maxGroups]point
	combs  [maxGroups]comb
	before [maxGroups * (combTables*combEntries + 1)]element

	byH         affineComb
	shuffled    [combEntries]element
	tooth, term point
	twice       [combTeeth - 1]point
	results     [maxGroups]struct{ gamma, u, v, cleared point }
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// Prove sets the points of 1 to MaxBatch proofs under a secret scalar, which like each nonce must be
// below the group's order. It returns false, and no points, if an addition met an exceptional case.
func (c *Curve) Prove(out []Points, secret []byte, p Prover) bool {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	defer archsimd.ClearAVXUpperBits()

	groups := (len(out) + Width - 1) / Width
	c.hashToCurve(w, len(out), p)
	if !c.prepareCombs(w, groups) {
		return false
	}
	var key signs
	for lane := range Width {
		key.set(lane, c.scalar(secret), c.order)
	}
	points := make([]*point, 0, 4*maxGroups)
	for g := range groups {
		r, nonces := &w.results[g], c.drawNonces(w, g, out, p)
		c.setAffineComb(&w.byH, &w.combs[g])
		c.multiply(w, &r.gamma, &w.byH, &key)
		c.multiply(w, &r.v, &w.byH, &nonces)
		c.multiplyGenerator(w, &r.u, &nonces)
		c.setPoint(&r.cleared, &r.gamma)
		c.clearCofactor(w, &r.cleared)
		points = append(points, &r.gamma, &r.u, &r.v, &r.cleared)
	}
	if !c.normalize(w, points) {
		return false
	}
	for g := range groups {
		c.encodeResults(w, g, out)
	}
	return true
}

func (c *Curve) clearCofactor(w *workspace, p *point) {
	if c.cofactorBits > 0 {
		c.double(p, c.cofactorBits, &w.scratch)
	}
}

// group returns the part of a batch that is in one group of lanes.
func group(all []Points, g int) []Points { return all[g*Width : min(len(all), (g+1)*Width)] }

// hashToCurve sets the first n lanes of w.h. Half of all tries fail, so in each round the inputs that
// are left share the lanes that would be idle, for their next counters. Spare lanes of w.h repeat the last.
func (c *Curve) hashToCurve(w *workspace, n int, p Hasher) {
	var (
		counters [MaxBatch]byte
		found    [MaxBatch]bool
	)
	for {
		left := make([]int, 0, MaxBatch)
		for input := range n {
			if !found[input] {
				left = append(left, input)
			}
		}
		if len(left) == 0 {
			break
		}
		groups := (len(left) + Width - 1) / Width
		archsimd.ClearAVXUpperBits()
		for i := range groups * Width {
			input := left[i%len(left)]
			w.tries[i/Width].candidates[i%Width] = p.Candidate(input, counters[input])
			counters[input]++
		}
		c.decode(w.tries[:groups], w.roots[:groups], &w.scratch)
		for g := 0; g < groups && c.cofactorBits > 0; g++ {
			t := &w.tries[g]
			c.clearCofactor(w, &t.point)
			t.valid &^= c.isZero(&t.point.x) // the identity
		}
		for i := range groups * Width {
			input, t := left[i%len(left)], &w.tries[i/Width]
			if !found[input] && t.valid>>(i%Width)&1 == 1 {
				found[input] = true
				c.copyPointLane(&w.h[input/Width], input%Width, &t.point, i%Width)
			}
		}
	}
	for i := n; i%Width != 0; i++ {
		c.copyPointLane(&w.h[i/Width], i%Width, &w.h[i/Width], i%Width-1)
	}
}

// drawNonces encodes one group's H, and returns its nonces. Spare lanes repeat the last.
func (c *Curve) drawNonces(w *workspace, g int, all []Points, p Prover) (nonces signs) {
	var (
		h     [Width]Encoding
		nonce number
	)
	c.encode(&h, &w.h[g])
	archsimd.ClearAVXUpperBits()
	out := group(all, g)
	for lane := range Width {
		if lane < len(out) {
			out[lane].H = h[lane]
			nonce = c.scalar(p.Nonce(g*Width+lane, &out[lane].H))
		}
		nonces.set(lane, nonce, c.order)
	}
	return nonces
}

func (c *Curve) encodeResults(w *workspace, g int, all []Points) {
	var gamma, u, v, cleared [Width]Encoding
	r, out := &w.results[g], group(all, g)
	c.encode(&gamma, &r.gamma)
	c.encode(&u, &r.u)
	c.encode(&v, &r.v)
	c.encode(&cleared, &r.cleared)
	for i := range out {
		out[i].Gamma, out[i].U, out[i].V, out[i].Cleared = gamma[i], u[i], v[i], cleared[i]
	}
}
