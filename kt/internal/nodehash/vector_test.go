//go:build goexperiment.simd && amd64 && !go1.27

package nodehash

import (
	"math"
	"testing"
	"time"

	"simd/archsimd"
)

var wide [8]uint32

// quickest returns the least time that some calls took together, each after what runs before it.
func quickest(before, call func()) time.Duration {
	least := time.Duration(math.MaxInt64)
	for range 200 {
		began := time.Now()
		for range 20 {
			before()
			call()
		}
		least = min(least, time.Since(began))
	}
	return least
}

// Without prepare, an Intel processor takes over a hundred times as long.
func TestWideVectorCodeDoesNotSlowTheNextHash(t *testing.T) {
	if !Vector() {
		t.Skip("the processor lacks the instructions")
	}
	var node, other, sibling hash
	pair := []Job{{&node, &sibling, &node}, {&other, &sibling, &other}}
	for name, call := range map[string]func(){
		"Prefix":   func() { node = Prefix(3, &node, &sibling) },
		"Log":      func() { node = Log(0, &node, 1, &sibling) },
		"Prefixes": func() { Prefixes(3, pair) },
	} {
		usual, after := quickest(archsimd.ClearAVXUpperBits, call), quickest(func() { archsimd.LoadUint32x8(&wide).Not().Store(&wide) }, call)
		if after > 10*usual {
			t.Errorf("%s took %v after wide code, and otherwise %v", name, after, usual)
		}
	}
}

// One SSE instruction among the wide ones, which the compiler may choose, makes an Intel processor take forty times as long.
func TestLanesDoNotStall(t *testing.T) {
	if !archsimd.X86.AVX512() {
		t.Skip("the processor lacks AVX-512")
	}
	nodes, jobs := make([]hash, 4*laneCount), make([]Job, 4*laneCount)
	for i := range jobs {
		jobs[i] = Job{&nodes[i], &nodes[i], &nodes[i]}
	}
	single, together := quickest(func() {}, func() { eachPrefix(3, jobs) }), quickest(func() {}, func() { inLanes(3, jobs) })
	if together > 10*single {
		t.Errorf("the lanes took %v, and single nodes %v", together, single)
	}
}
