//go:build goexperiment.simd && amd64 && !go1.27

package nodehash

import "simd/archsimd"

// With AVX-512, sixteen nodes are hashed at once, each in its own lane of the registers.

const (
	laneCount = 16
	// fewestLanes is the fewest jobs that are quicker in lanes than in pairs.
	fewestLanes = 8
)

type (
	lanes = archsimd.Uint32x16
	// row is one word of every lane, or sixteen words of one.
	row = [laneCount]uint32
)

func load(r *row) lanes { return archsimd.LoadUint32x16(r) }

// prefixLanes computes up to sixteen jobs.
func prefixLanes(tag byte, jobs []Job) {
	var (
		rows, spare [16]row
		state       [8]row
		w           [64]row
	)
	swap := archsimd.LoadInt8x64(&laneByteSwap)
	for i := range min(len(jobs), laneCount) {
		var node archsimd.Uint8x64
		node = node.SetLo(archsimd.LoadUint8x32(jobs[i].A)).SetHi(archsimd.LoadUint8x32(jobs[i].B))
		node.PermuteOrZeroGrouped(swap).AsUint32x16().Store(&rows[i])
	}
	for range 2 { // four shuffles transpose sixteen rows
		shuffle(spare[:], rows[:])
		shuffle(rows[:], spare[:])
	}
	before := archsimd.BroadcastUint32x16(uint32(tag))
	for i := range rows { // the tag moves every byte along
		word := load(&rows[i])
		before.ShiftLeft(load(&by24)).Add(word.ShiftRight(load(&by8))).Store(&w[i])
		before = word
	}
	before.ShiftLeft(load(&by24)).Add(archsimd.BroadcastUint32x16(0x80 << 16)).Store(&spare[0])
	for i, v := range &initialWords {
		archsimd.BroadcastUint32x16(v).Store(&state[i])
	}
	compressLanes(&state, &w)
	load(&spare[0]).Store(&w[0])
	for i := 1; i < 15; i++ {
		archsimd.BroadcastUint32x16(0).Store(&w[i])
	}
	archsimd.BroadcastUint32x16(8 * 65).Store(&w[15])
	compressLanes(&state, &w)
	shuffle(rows[:8], state[:]) // three shuffles leave two lanes' sums in each of eight rows
	shuffle(spare[:8], rows[:8])
	shuffle(rows[:8], spare[:8])
	swap = archsimd.LoadInt8x64(&laneByteSwap)
	for i := 0; i < len(jobs); i += 2 {
		sums := load(&rows[i/2]).AsUint8x64().PermuteOrZeroGrouped(swap)
		if sums.GetLo().Store(jobs[i].Sum); i+1 < len(jobs) {
			sums.GetHi().Store(jobs[i+1].Sum)
		}
	}
	archsimd.ClearAVXUpperBits() // the SHA instructions are SSE ones
}

// shuffle interleaves the words of the first half of some rows with those of the second.
func shuffle(to, from []row) {
	low, high, half := load(&interleave[0]), load(&interleave[1]), len(from)/2
	for i := range half {
		a, b := load(&from[i]), load(&from[half+i])
		a.ConcatPermute(b, low).Store(&to[2*i])
		a.ConcatPermute(b, high).Store(&to[2*i+1])
	}
}

// compressLanes is compress for the block in the first sixteen rows of w. Each round waits for the last, and the schedule is computed meanwhile.
func compressLanes(state *[8]row, w *[64]row) {
	if !archsimd.X86.AVX512() { // this lets the compiler fuse the logic
		return
	}
	a, b, c, d, e, f, g, h := load(&state[0]), load(&state[1]), load(&state[2]), load(&state[3]), load(&state[4]), load(&state[5]), load(&state[6]), load(&state[7])
	for i := range w {
		if i < 48 {
			x, y := load(&w[i+1]), load(&w[i+14])
			s0 := x.RotateAllRight(7).Xor(x.RotateAllRight(18)).Xor(x.ShiftRight(load(&by3)))
			s1 := y.RotateAllRight(17).Xor(y.RotateAllRight(19)).Xor(y.ShiftRight(load(&by10)))
			load(&w[i]).Add(s0).Add(load(&w[i+9])).Add(s1).Store(&w[i+16])
		}
		t1 := load(&w[i]).Add(archsimd.BroadcastUint32x16(roundConstants[i>>2][i&3])).Add(h).Add(f.Xor(g).And(e).Xor(g)).
			Add(e.RotateAllRight(6).Xor(e.RotateAllRight(11)).Xor(e.RotateAllRight(25)))
		t2 := a.RotateAllRight(2).Xor(a.RotateAllRight(13)).Xor(a.RotateAllRight(22)).Add(a.Xor(b).And(b.Xor(c)).Xor(b))
		a, b, c, d, e, f, g, h = t1.Add(t2), a, b, c, d.Add(t1), e, f, g
	}
	a.Add(load(&state[0])).Store(&state[0])
	b.Add(load(&state[1])).Store(&state[1])
	c.Add(load(&state[2])).Store(&state[2])
	d.Add(load(&state[3])).Store(&state[3])
	e.Add(load(&state[4])).Store(&state[4])
	f.Add(load(&state[5])).Store(&state[5])
	g.Add(load(&state[6])).Store(&state[6])
	h.Add(load(&state[7])).Store(&state[7])
}

func repeated(word uint32) (r row) {
	for i := range r {
		r[i] = word
	}
	return r
}

var (
	// A shift by a scalar compiles to an SSE move, and each of those stalls an Intel processor among AVX-512 code.
	by3, by8, by10, by24 = repeated(3), repeated(8), repeated(10), repeated(24)

	initialWords = [8]uint32{initial[0][3], initial[0][2], initial[1][3], initial[1][2], initial[0][1], initial[0][0], initial[1][1], initial[1][0]}
	interleave   = [2]row{
		{0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23},
		{8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31},
	}
	laneByteSwap = func() (swap [64]int8) {
		for i := range swap {
			swap[i] = byteSwap[i%len(byteSwap)]
		}
		return swap
	}()
)
