//go:build goexperiment.simd && amd64 && !go1.27

package nodehash

import (
	"sync"

	"simd/archsimd"
)

// One hash is a chain of instructions that each wait for the last, and leaves the processor half idle.
// So two are computed side by side. And a prefix node's second block is one byte and padding, so all its
// 256 schedules are worked out beforehand.

// lastBlocks has, for each last byte of a prefix node, the second block's schedule plus the round constants.
var lastBlocks = sync.OnceValue(func() *[256][16][4]uint32 {
	table := new([256][16][4]uint32)
	for last := range table {
		var zero words
		w := [4]words{zero.SetElem(0, uint32(last)<<24|0x80<<16), zero, zero, zero.SetElem(3, 8*65)}
		for i := range table[last] {
			w[0].Add(archsimd.LoadUint32x4(&roundConstants[i])).Store(&table[last][i])
			w = [4]words{w[1], w[2], w[3], schedule(w[0], w[1], w[2], w[3])}
		}
	}
	return table
})

// Prefixes computes each job's Sum. None may depend on another's, but a job's may overwrite its own A or B.
func Prefixes(tag byte, jobs []Job) {
	if len(jobs) >= fewestInLanes && archsimd.X86.AVX512() {
		jobs = inLanes(tag, jobs)
	}
	if Vector() {
		for table := lastBlocks(); len(jobs) >= 2; jobs = jobs[2:] {
			prefixPair(tag, &jobs[0], &jobs[1], table)
		}
	}
	eachPrefix(tag, jobs)
}

func prefixPair(tag byte, p, q *Job, table *[256][16][4]uint32) {
	prepare()
	lastP, lastQ := &table[p.B[31]], &table[q.B[31]]
	p0, p1, p2, p3 := firstBlock(tag, p.A, p.B)
	q0, q1, q2, q3 := firstBlock(tag, q.A, q.B)
	px, py := archsimd.LoadUint32x4(&initial[0]), archsimd.LoadUint32x4(&initial[1])
	qx, qy := px, py
	for i := range 12 {
		px, py = fourRounds(px, py, p0, &roundConstants[i])
		qx, qy = fourRounds(qx, qy, q0, &roundConstants[i])
		p0, p1, p2, p3 = p1, p2, p3, schedule(p0, p1, p2, p3)
		q0, q1, q2, q3 = q1, q2, q3, schedule(q0, q1, q2, q3)
	}
	for i := 12; i < 16; i++ {
		px, py = fourRounds(px, py, p0, &roundConstants[i])
		qx, qy = fourRounds(qx, qy, q0, &roundConstants[i])
		p0, p1, p2, q0, q1, q2 = p1, p2, p3, q1, q2, q3
	}
	abef, cdgh := archsimd.LoadUint32x4(&initial[0]), archsimd.LoadUint32x4(&initial[1])
	px, py, qx, qy = px.Add(abef), py.Add(cdgh), qx.Add(abef), qy.Add(cdgh)
	p0, p1, q0, q1 = px, py, qx, qy
	for i := range 16 {
		px, py = scheduledRounds(px, py, archsimd.LoadUint32x4(&lastP[i]))
		qx, qy = scheduledRounds(qx, qy, archsimd.LoadUint32x4(&lastQ[i]))
	}
	store(p.Sum, px.Add(p0), py.Add(p1))
	store(q.Sum, qx.Add(q0), qy.Add(q1))
}

func firstBlock(tag byte, a, b *hash) (w0, w1, w2, w3 words) {
	a0, a1 := halves(a)
	b0, b1 := halves(b)
	return bigEndian(a0.ConcatShiftBytesRight(15, repeat(tag))), bigEndian(a1.ConcatShiftBytesRight(15, a0)),
		bigEndian(b0.ConcatShiftBytesRight(15, a1)), bigEndian(b1.ConcatShiftBytesRight(15, b0))
}
