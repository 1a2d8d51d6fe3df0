//go:build goexperiment.simd && amd64 && !go1.27

package nodehash

import "simd/archsimd"

type (
	bytes = archsimd.Uint8x16
	words = archsimd.Uint32x4
)

// Vector reports whether the vector code is in use.
func Vector() bool { return archsimd.X86.AVX2() && archsimd.X86.SHA() }

// Prefix returns the SHA-256 of tag, a and b.
func Prefix(tag byte, a, b *hash) (sum hash) {
	if !Vector() {
		return portablePrefix(tag, a, b)
	}
	prepare()
	a0, a1 := halves(a)
	b0, b1 := halves(b)
	twoBlocks(&sum, 65,
		a0.ConcatShiftBytesRight(15, repeat(tag)),
		a1.ConcatShiftBytesRight(15, a0),
		b0.ConcatShiftBytesRight(15, a1),
		b1.ConcatShiftBytesRight(15, b0),
		archsimd.LoadUint8x16(&padding).ConcatShiftBytesRight(15, b1))
	return sum
}

// Log returns the SHA-256 of tagA, a, tagB and b.
func Log(tagA byte, a *hash, tagB byte, b *hash) (sum hash) {
	if !Vector() {
		return portableLog(tagA, a, tagB, b)
	}
	prepare()
	a0, a1 := halves(a)
	b0, b1 := halves(b)
	twoBlocks(&sum, 66,
		a0.ConcatShiftBytesRight(15, repeat(tagA)),
		a1.ConcatShiftBytesRight(15, a0),
		b0.ConcatShiftBytesRight(14, repeat(tagB).ConcatShiftBytesRight(1, a1)),
		b1.ConcatShiftBytesRight(14, b0),
		archsimd.LoadUint8x16(&padding).ConcatShiftBytesRight(14, b1))
	return sum
}

// prepare must precede the SHA instructions, which are SSE ones. While the upper bits of the registers are in use, an Intel processor
// takes over 100 times as long over a node. Other vector code leaves them so, and so does the runtime when it preempts a goroutine.
func prepare() { archsimd.ClearAVXUpperBits() }

func halves(h *hash) (low, high bytes) {
	return archsimd.LoadUint8x16Slice(h[:16]), archsimd.LoadUint8x16Slice(h[16:])
}

func repeat(b byte) bytes { return archsimd.BroadcastUint8x16(b) }

// twoBlocks hashes a message of 64 to 79 bytes. Its last 16 bytes, m4, already end in padding.
func twoBlocks(sum *hash, length uint32, m0, m1, m2, m3, m4 bytes) {
	var zero words
	abef, cdgh := archsimd.LoadUint32x4(&initial[0]), archsimd.LoadUint32x4(&initial[1])
	abef, cdgh = compress(abef, cdgh, bigEndian(m0), bigEndian(m1), bigEndian(m2), bigEndian(m3))
	abef, cdgh = compress(abef, cdgh, bigEndian(m4), zero, zero, zero.SetElem(3, 8*length))
	store(sum, abef, cdgh)
}

// store writes a state, which the instructions keep as f, e, b, a and h, g, d, c.
func store(sum *hash, abef, cdgh words) {
	bigEndian(abef.SelectFromPair(3, 2, 7, 6, cdgh).AsUint8x16()).AsUint8x16().StoreSlice(sum[:16])
	bigEndian(abef.SelectFromPair(1, 0, 5, 4, cdgh).AsUint8x16()).AsUint8x16().StoreSlice(sum[16:])
}

func bigEndian(b bytes) words { return b.PermuteOrZero(archsimd.LoadInt8x16(&byteSwap)).AsUint32x4() }

// compress is SHA-256's compression function (FIPS 180-4, section 6.2.2), four rounds at a time.
func compress(abef, cdgh, w0, w1, w2, w3 words) (words, words) {
	x, y := abef, cdgh
	for i := 0; i < 12; i += 4 {
		x, y = fourRounds(x, y, w0, &roundConstants[i])
		w0 = schedule(w0, w1, w2, w3)
		x, y = fourRounds(x, y, w1, &roundConstants[i+1])
		w1 = schedule(w1, w2, w3, w0)
		x, y = fourRounds(x, y, w2, &roundConstants[i+2])
		w2 = schedule(w2, w3, w0, w1)
		x, y = fourRounds(x, y, w3, &roundConstants[i+3])
		w3 = schedule(w3, w0, w1, w2)
	}
	x, y = fourRounds(x, y, w0, &roundConstants[12])
	x, y = fourRounds(x, y, w1, &roundConstants[13])
	x, y = fourRounds(x, y, w2, &roundConstants[14])
	x, y = fourRounds(x, y, w3, &roundConstants[15])
	return x.Add(abef), y.Add(cdgh)
}

func fourRounds(abef, cdgh, w words, k *[4]uint32) (words, words) {
	return scheduledRounds(abef, cdgh, w.Add(archsimd.LoadUint32x4(k)))
}

func scheduledRounds(abef, cdgh, w words) (words, words) {
	cdgh = cdgh.SHA256TwoRounds(abef, w)
	return abef.SHA256TwoRounds(cdgh, w.AsUint64x2().InterleaveHi(w.AsUint64x2()).AsUint32x4()), cdgh
}

// schedule returns the four words of the message schedule that follow these sixteen.
func schedule(w0, w1, w2, w3 words) words {
	return w0.SHA256Message1(w1).Add(w3.AsUint8x16().ConcatShiftBytesRight(4, w2.AsUint8x16()).AsUint32x4()).SHA256Message2(w3)
}

var (
	padding  = [16]byte{0x80}
	byteSwap = [16]int8{3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12}
	initial  = [2][4]uint32{
		{0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667},
		{0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372},
	}
	roundConstants = [16][4]uint32{
		{0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5},
		{0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5},
		{0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3},
		{0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174},
		{0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc},
		{0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da},
		{0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7},
		{0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967},
		{0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13},
		{0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85},
		{0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3},
		{0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070},
		{0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5},
		{0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3},
		{0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208},
		{0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2},
	}
)
