package cell

import (
	"reflect"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

func TestAFlippedBitInTheFileOfTopsIsAMiss(t *testing.T) {
	const partitions = 4
	file, top := &topFile{disk: sim.NewDisk(1)}, epoch.EmptyTop(partitions)
	defer file.close()
	for p, root := range []epoch.Root{{Population: 1}, {Population: 2}, {Population: 2}} {
		root.Lone = kt.Leaf{Key: kt.SearchKey{byte(64 * p)}, Commitment: kt.Hash{1}}
		root.Hash = root.Lone.Value()
		top.Set(partitions+p, &root)
	}
	top.Root()
	add := func() {
		w := newTopWriter(partitions)
		w.add(top)
		file.add(file.claim(0, 1, true), w)
	}
	misses := func() (missed int) {
		for p := range partitions {
			key, got, want := kt.SearchKey{byte(64 * p)}, kt.Path{}, kt.Path{}
			if ended, found := file.descend(0, &key, &got); !found {
				missed++
			} else if ended != top.Descend(&key, &want) || !reflect.DeepEqual(got, want) {
				t.Fatalf("the path to partition %d is %v, not %v", p, got, want)
			}
		}
		return missed
	}
	flip := func(bit int) {
		if _, err := file.file.WriteAt([]byte{file.mapped[bit/8] ^ 1<<(bit%8)}, int64(bit/8)); err != nil {
			t.Fatal(err)
		}
	}
	add()
	for bit := range 8 * topRecordSize * int(file.records) {
		if flip(bit); misses() == 0 {
			t.Fatalf("bit %d was flipped unnoticed", bit)
		}
		if flip(bit); misses() > 0 {
			t.Fatal("a sound top is missed")
		}
	}
	flip(0)
	if add(); misses() > 0 {
		t.Error("a damaged top is still missed once it has been filed again")
	}
}

func TestARecordOfTheFileOfTopsIsFetchedBeforeItIsRead(t *testing.T) {
	file, top, w := &topFile{disk: sim.NewDisk(1)}, epoch.EmptyTop(2), newTopWriter(2)
	defer file.close()
	top.Set(2, &epoch.Root{Population: 2, Hash: kt.Hash{1}})
	top.Root()
	w.add(top)
	file.add(file.claim(0, 1, true), w)
	fetched := 0
	defer host.StandInForDisk(func(piece []byte) { fetched += len(piece) })()
	if _, found := file.descend(0, new(kt.SearchKey), new(kt.Path)); !found || fetched != topRecordSize {
		t.Errorf("found is %v after %d bytes were fetched", found, fetched)
	}
}
