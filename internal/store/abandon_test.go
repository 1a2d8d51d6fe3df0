package store

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// watchedNetwork calls before at the start of each call.
type watchedNetwork struct {
	rpc.Network
	before func()
}

func (n watchedNetwork) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	n.before()
	return n.Network.Call(ctx, node, method, request, limit)
}

// The donor's files are damaged behind its back as soon as the replica has its copy, with every amount of room that is too little.
func TestARepairWithNoRoomKeepsTheLastSoundCopy(t *testing.T) {
	m := newModel(63, 1).growWithoutErasing(40, 40)
	whole := m.config(0)
	lower, upper := halves(whole)
	files, _ := m.inJournal(t, lower, 30)
	ahead := m.filesAt(t, whole, 35)
	p, gained, tried := upper.Range.First, partitionBytes(ahead, upper), 0
	for room := gained / 2; ; room += gained / 8 {
		w, disk, copied := sim.New(t, 1), diskOf(files), false
		hasCopy := func() bool { _, has := disk.Snapshot()[PartitionFile(p)]; return has }
		peer := lend(t, w, "peer", ahead, whole, false)
		damage := func() {
			if !copied && hasCopy() {
				copied = true
				for _, name := range PartitionFiles(p, slices.Sorted(maps.Keys(ahead))) {
					w.Machine("peer").Disk.FlipBit(name, 4*len(ahead[name]))
				}
			}
		}
		disk.Fill(room)
		if settle(t, w, disk, whole, sourcesOf(watchedNetwork{w.Operator.Net, damage}, []*layout.Node{peer})) == nil || room > 16*gained {
			break
		} else if !copied {
			continue
		}
		if tried++; !hasCopy() {
			t.Fatalf("with %d bytes of room, the replica discarded the only sound copy", room)
		}
	}
	if tried == 0 {
		t.Error("no amount of room let the replica copy the partition and then run out")
	}
}

// A cell that is the log's only one has no other donor than the replica that gives the partition up.
func TestARepairWithNoRoomTakesTheWordOfAGiverThatHasChecked(t *testing.T) {
	m := newModel(63, 1).growWithoutErasing(40, 40)
	whole := m.config(0)
	lower, upper := halves(whole)
	files, _ := m.inJournal(t, lower, 30)
	ahead := m.filesAt(t, whole, 35)
	w, disk := sim.New(t, 1), diskOf(files)
	giver := lend(t, w, "giver", ahead, lower, true)
	disk.Fill(partitionBytes(ahead, upper) * 9 / 8)
	wantWait(t, settle(t, w, disk, whole, sourcesOf(w.Operator.Net, []*layout.Node{giver})), "the copy needs")
	if left := partitionBytes(disk.Snapshot(), upper); left > 0 {
		t.Errorf("the replica still has %d bytes of the gain", left)
	}
}
