//go:build goexperiment.simd && amd64 && !go1.27

package nodehash

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"simd/archsimd"
)

type lanes = archsimd.Uint32x16

func load(v *[16]uint32) lanes { return archsimd.LoadUint32x16(v) }

// prefixSixteen hashes sixteen nodes at once, one in each lane of the AVX-512 registers.
func prefixSixteen(out *[16]hash, tag byte, pairs *[16][2]hash) {
	var (
		words, state [16][16]uint32
		w            [64][16]uint32
	)
	for lane := range pairs {
		for i := range 8 {
			words[i][lane] = binary.BigEndian.Uint32(pairs[lane][0][4*i:])
			words[8+i][lane] = binary.BigEndian.Uint32(pairs[lane][1][4*i:])
		}
	}
	before := archsimd.BroadcastUint32x16(uint32(tag))
	for i := range words {
		word := archsimd.LoadUint32x16(&words[i])
		before.ShiftAllLeft(24).Add(word.ShiftAllRight(8)).Store(&w[i])
		before = word
	}
	for i, v := range [8]uint32{initial[0][3], initial[0][2], initial[1][3], initial[1][2], initial[0][1], initial[0][0], initial[1][1], initial[1][0]} {
		archsimd.BroadcastUint32x16(v).Store(&state[i])
	}
	compressSixteen(&state, &w)
	clear(w[:16])
	before.ShiftAllLeft(24).Add(archsimd.BroadcastUint32x16(0x80 << 16)).Store(&w[0])
	archsimd.BroadcastUint32x16(8 * 65).Store(&w[15])
	compressSixteen(&state, &w)
	for lane := range out {
		for i := range 8 {
			binary.BigEndian.PutUint32(out[lane][4*i:], state[i][lane])
		}
	}
}

func compressSixteen(state *[16][16]uint32, w *[64][16]uint32) {
	for i := 16; i < 64; i++ {
		x, y := load(&w[i-15]), load(&w[i-2])
		s0 := x.RotateAllRight(7).Xor(x.RotateAllRight(18)).Xor(x.ShiftAllRight(3))
		s1 := y.RotateAllRight(17).Xor(y.RotateAllRight(19)).Xor(y.ShiftAllRight(10))
		load(&w[i-16]).Add(s0).Add(load(&w[i-7])).Add(s1).Store(&w[i])
	}
	a, b, c, d, e, f, g, h := load(&state[0]), load(&state[1]), load(&state[2]), load(&state[3]), load(&state[4]), load(&state[5]), load(&state[6]), load(&state[7])
	for i := range w {
		t1 := h.Add(load(&w[i])).Add(archsimd.BroadcastUint32x16(roundConstants[i/4][i%4])).Add(f.Xor(g).And(e).Xor(g)).
			Add(e.RotateAllRight(6).Xor(e.RotateAllRight(11)).Xor(e.RotateAllRight(25)))
		t2 := a.RotateAllRight(2).Xor(a.RotateAllRight(13)).Xor(a.RotateAllRight(22)).Add(a.Xor(b).And(b.Xor(c)).Xor(b))
		a, b, c, d, e, f, g, h = t1.Add(t2), a, b, c, d.Add(t1), e, f, g
	}
	for i, v := range [8]lanes{a, b, c, d, e, f, g, h} {
		v.Add(load(&state[i])).Store(&state[i])
	}
}

func BenchmarkSixteen(b *testing.B) {
	if !archsimd.X86.AVX512() {
		b.Skip("the processor lacks AVX-512")
	}
	var (
		pairs     [16][2]hash
		got, want [16]hash
		random    = rand.NewChaCha8([32]byte{})
	)
	for i := range pairs {
		random.Read(pairs[i][0][:])
		random.Read(pairs[i][1][:])
	}
	b.Run("in-lanes", func(b *testing.B) {
		for i := 0; i < b.N; i += 16 {
			prefixSixteen(&got, 3, &pairs)
		}
	})
	b.Run("in-turn", func(b *testing.B) {
		for i := range max(b.N, 16) {
			want[i%16] = Prefix(3, &pairs[i%16][0], &pairs[i%16][1])
		}
	})
	if got != want {
		b.Fatal("the hashes differ")
	}
}
