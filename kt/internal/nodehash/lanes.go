//go:build goexperiment.simd && amd64 && !go1.27

package nodehash

import (
	"sync"

	"simd/archsimd"
)

// With AVX-512, sixteen nodes are hashed at once, each in one lane of the registers. That is a quarter quicker
// than the SHA instructions on an Intel processor. See journal/what-a-mirrored-leaf-costs.md.

const (
	laneCount = 16
	// fewestInLanes take about as long in pairs as all the lanes do.
	fewestInLanes = 13
)

type (
	lanes = archsimd.Int32x16 // the compiler fuses two bitwise operations into one only for signed words
	row   = [laneCount]int32  // one word of each node, or the words of one node
)

// laneRoom has what does not fit the registers.
type laneRoom struct {
	schedule [64]row
	state    [8]row
	spare    [16]row
}

// On the stack a room would be cleared for each call, and its rows would lie across lines of the processor's cache.
var laneRooms = sync.Pool{New: func() any { return new(laneRoom) }}

// inLanes computes as many of the first jobs as repay it, and returns the rest.
func inLanes(tag byte, jobs []Job) []Job {
	room := laneRooms.Get().(*laneRoom)
	defer laneRooms.Put(room)
	tags := repeated(uint32(tag))
	for len(jobs) >= fewestInLanes {
		count := min(len(jobs), laneCount)
		room.prefixes(&tags, jobs[:count])
		jobs = jobs[count:]
	}
	archsimd.ClearAVXUpperBits() // or the caller's SSE instructions would be slow
	return jobs
}

// prefixes hashes up to sixteen nodes. It reads them all before it writes any sum.
// The race detector's calls would make the wide code 25 times slower.
//
//go:norace
func (r *laneRoom) prefixes(tag *row, jobs []Job) {
	k, block := fixed, r.schedule[:16]
	for i := range jobs {
		both := load(tag).AsUint8x64().SetLo(archsimd.LoadUint8x32(jobs[i].A)).SetHi(archsimd.LoadUint8x32(jobs[i].B))
		swapBytes(both.AsInt32x16()).Store(&r.spare[i])
	}
	for range 2 {
		zip(block, r.spare[:])
		zip(r.spare[:], block)
	}
	before := load(tag)
	for i := range block { // the tag puts each word one byte later
		word := load(&r.spare[i])
		before.ShiftLeft(load(&k.counts[24])).Add(shiftRight(word, 8)).Store(&block[i])
		before = word
	}
	for i := range r.state {
		load(&k.initial[i]).Store(&r.state[i])
	}
	r.compress()

	for i := range block {
		load(&k.padding[i]).Store(&block[i])
	}
	load(&r.spare[15]).ShiftLeft(load(&k.counts[24])).Add(load(&k.padding[0])).Store(&block[0])
	r.compress()

	sums := r.spare[:8] // two in each row
	zip(sums, r.state[:])
	zip(r.state[:], sums)
	zip(sums, r.state[:])
	for i := 0; i < len(jobs); i += 2 {
		both := swapBytes(load(&sums[i/2])).AsUint8x64()
		if both.GetLo().Store(jobs[i].Sum); i+1 < len(jobs) {
			both.GetHi().Store(jobs[i+1].Sum)
		}
	}
}

func load(r *row) lanes { return archsimd.LoadInt32x16(r) }

func shiftRight(x lanes, count int) lanes {
	return x.AsUint32x16().ShiftRight(load(&fixed.counts[count]).AsUint32x16()).AsInt32x16()
}

func swapBytes(x lanes) lanes {
	return x.AsUint8x64().PermuteOrZeroGrouped(archsimd.LoadInt8x64(&fixed.byteSwap)).AsInt32x16()
}

// zip interleaves the words of the first half of some rows with those of the second. That turns the bits of each
// word's index left by one, so doing it once for each bit of the rows' number exchanges rows and columns.
//
//go:norace
func zip(to, from []row) {
	low, high := load(&fixed.zipped[0]).AsUint32x16(), load(&fixed.zipped[1]).AsUint32x16()
	for i, half := 0, len(from)/2; i < half; i++ {
		x, y := load(&from[i]), load(&from[half+i])
		x.ConcatPermute(y, low).Store(&to[2*i])
		x.ConcatPermute(y, high).Store(&to[2*i+1])
	}
}

// compress is SHA-256's compression function, for the block that starts the schedule.
//
//go:norace
func (r *laneRoom) compress() {
	w, state, constants := &r.schedule, &r.state, &fixed.rounds
	a, b, c, d := load(&state[0]), load(&state[1]), load(&state[2]), load(&state[3])
	e, f, g, h := load(&state[4]), load(&state[5]), load(&state[6]), load(&state[7])
	for i := range w {
		if i < len(w)-16 {
			next := (*[17]row)(w[i:])
			x, y := load(&next[1]), load(&next[14])
			x = x.RotateAllRight(7).Xor(x.RotateAllRight(18)).Xor(shiftRight(x, 3))
			y = y.RotateAllRight(17).Xor(y.RotateAllRight(19)).Xor(shiftRight(y, 10))
			x.Add(load(&next[0])).Add(load(&next[9])).Add(y).Store(&next[16])
		}
		t1 := h.Add(load(&w[i])).Add(load(&constants[i])).Add(f.Xor(g).And(e).Xor(g))
		t1 = t1.Add(e.RotateAllRight(6).Xor(e.RotateAllRight(11)).Xor(e.RotateAllRight(25)))
		t2 := a.RotateAllRight(2).Xor(a.RotateAllRight(13)).Xor(a.RotateAllRight(22)).Add(a.And(b).Or(c.And(a.Or(b))))
		a, b, c, d, e, f, g, h = t1.Add(t2), a, b, c, d.Add(t1), e, f, g
	}
	accumulate(&state[0], a)
	accumulate(&state[1], b)
	accumulate(&state[2], c)
	accumulate(&state[3], d)
	accumulate(&state[4], e)
	accumulate(&state[5], f)
	accumulate(&state[6], g)
	accumulate(&state[7], h)
}

func accumulate(sum *row, x lanes) { x.Add(load(sum)).Store(sum) }

// laneConstants are all loaded whole. To make one in a register the compiler may use an SSE instruction,
// which among these takes an Intel processor hundreds of cycles.
type laneConstants struct {
	rounds   [64]row
	initial  [8]row
	padding  [16]row // the second block, but for its first byte
	counts   [25]row // for shifts
	zipped   [2]row
	byteSwap [64]int8
}

var fixed = func() *laneConstants {
	k := new(laneConstants)
	for i := range k.rounds {
		k.rounds[i] = repeated(roundConstants[i/4][i%4])
	}
	for i := range k.initial {
		k.initial[i] = repeated(initial[i/2%2][3-i%2-i/4*2])
	}
	k.padding[0], k.padding[15] = repeated(0x80<<16), repeated(8*65)
	for i := range k.counts {
		k.counts[i] = repeated(uint32(i))
	}
	for i := range int32(2 * laneCount) {
		k.zipped[i/laneCount][i%laneCount] = i/2 + i%2*laneCount
	}
	for i := range k.byteSwap {
		k.byteSwap[i] = byteSwap[i%len(byteSwap)]
	}
	return k
}()

func repeated(word uint32) (r row) {
	for i := range r {
		r[i] = int32(word)
	}
	return r
}
