package store

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

func TestErasuresAfterTheSealStayWithinTheBudget(t *testing.T) {
	knownbug.Expect(t, "over its budget")
	const budget, labels = 8 << 20, 1 << 20
	m := newModel(9, 1).grow(20, 10)
	s := open(t, sim.NewDisk(1), m.config(budget))
	m.seal()
	hashes, random := make([]epoch.LabelHash, labels), rand.NewChaCha8([32]byte{})
	for i := range hashes {
		_, _ = random.Read(hashes[i][:]) // never fails
	}
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	must(t, errors.Join(m.feed(s, m.size()), s.Withhold(t.Context(), hashes), s.purge(t.Context())))
	if grown := heap() - before; grown > budget {
		t.Errorf("the store is over its budget, at %d bytes for each label", grown/labels)
	}
	runtime.KeepAlive(hashes)
}
