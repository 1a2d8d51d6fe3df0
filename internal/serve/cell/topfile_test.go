package cell

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

// The ring goes round several times, and some writes fail. What is found must be right, and the last tops must be found.
func TestAFiledTopIsRightOrMissed(t *testing.T) {
	const partitions, entries = 64, 3000
	r, disk := rand.New(rand.NewPCG(1, 2)), sim.NewDisk(1)
	disk.Fill(2 << 20)
	file, top, tops := &topFile{disk: disk}, epoch.EmptyTop(partitions), []*epoch.Top{}
	defer file.close()
	for entry := range entries {
		for range r.IntN(min(entry/20+2, 20)) {
			p := r.IntN(partitions)
			leaf := kt.Leaf{Key: kt.SearchKey{byte(4 * p), byte(entry), byte(entry >> 8)}, Commitment: kt.Hash{1}}
			top.Set(partitions+p, &epoch.Root{Population: min(top.Node(partitions+p).Population+1, 2), Hash: leaf.Value(), Lone: leaf})
		}
		top.Root()
		tops = append(tops, top.Clone())
	}
	finds := func(entry kt.Position) bool {
		key, got, want := kt.SearchKey{byte(r.Uint32())}, kt.Path{Siblings: []kt.Hash{}}, kt.Path{Siblings: []kt.Hash{}}
		ended, found := file.descend(entry, &key, &got)
		if found && (ended != tops[entry].Descend(&key, &want) || !reflect.DeepEqual(got, want)) {
			t.Fatalf("the path in entry %d is %v, not %v", entry, got, want)
		}
		return found
	}
	for last := kt.Position(0); last < entries; last += kt.Position(1 + r.IntN(60)) {
		claimed := file.claim(last, last.Size(), true)
		if ok, twice := len(claimed) > 0, file.claim(last, last.Size(), true) != nil; !ok || twice {
			t.Fatalf("entry %d was claimed: %v, and again: %v", last, ok, twice)
		}
		w, fails := newTopWriter(partitions), r.IntN(10) == 0 && last > 0
		for _, entry := range claimed {
			w.add(tops[entry])
		}
		if fails {
			disk.FailOnce(sim.Write, 0)
		}
		if file.add(claimed, w); finds(last) == fails {
			t.Fatalf("entry %d is found only if its write has failed", last)
		}
		for range 100 {
			finds(kt.Position(r.IntN(int(last) + 1)))
		}
	}
	if ok := file.claim(0, entries, false) != nil; ok || file.records < 2*file.capacity() || len(file.runs) > entries/gatherLimit/2 {
		t.Errorf("after %d records it lists %d runs, and claiming the first gave %v", file.records, len(file.runs), ok)
	}
}

func TestOldRunsOfAQuietLogAreNotFiled(t *testing.T) {
	const capacity, records, entries = 1 << 30, 1, 1024
	if !isWithinReach(oldestFiled, capacity, records, entries) || isWithinReach(oldestFiled+1, capacity, records, entries) {
		t.Error("the reach of a file with room to spare is not oldestFiled")
	}
}
