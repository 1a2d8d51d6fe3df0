package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/dump"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestGarbageIsNeverALaterRunsOrAStrangers(t *testing.T) {
	want := []string{objectName(1, 2), objectName(2, 1) + ".new", objectName(3, 1)}
	listed := map[string]int64{}
	for _, name := range append([]string{objectName(1, 1), objectName(4, 1), rootName, LockName, "notes.txt", "1-2.kfb"}, want...) {
		listed[name] = 1
	}
	if got := garbage(listed, 3, []object{{Name: objectName(1, 1)}}); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestNoKeyIsBackedUp(t *testing.T) {
	for name, want := range map[string]bool{
		"recovery/public.json": true, "recovery/new.notice": true, "erasures/.notes/1.note": true, "archive/notice": true,
		"recovery/local-1.key": false, "recovery/ada": false, "erasures/ada/erasures.key": false,
	} {
		if isBackedUp(name) != want {
			t.Errorf("%s: want %v", name, want)
		}
	}
}

func TestOnlyTheLatestFolderOfTheSameDirectoryContinuesABackup(t *testing.T) {
	last := &manifest{first: kt.Hash{1}, revision: 5}
	for next, want := range map[*manifest]bool{last: true, {first: kt.Hash{1}, revision: 4}: false, {first: kt.Hash{2}, revision: 6}: false} {
		if err := next.mayFollow(last); (err == nil) != want {
			t.Errorf("revision %d: %v", next.revision, err)
		}
	}
}

func TestATombstoneNeedsItsCopyInTheBackup(t *testing.T) {
	next := &source{log: &layout.Log{Name: "new"}, head: &epoch.Head{Header: epoch.Header{Position: 9}}}
	for copiedBy, refused := range map[kt.Size]bool{10: false, 11: true} {
		value := chain.Value{Kind: chain.KindTombstone, Tombstone: chain.Tombstone{Successor: next.log.ID(), CopiedBy: copiedBy}}.Encode()
		label := record.Whole{Summary: record.Summary{Tombstoned: true}, Versions: []record.Version{{Value: value}}}
		if err := (&copier{sources: []*source{next}}).checkTombstones(&dump.Chunk{Labels: []record.Part{{Whole: label}}}); api.Is(err, api.Behind) != refused {
			t.Errorf("copied by size %d: %v", copiedBy, err)
		}
	}
}

func TestAHeadIsCurrentOnlyIfHalfOfAPartitionsVotersAnswer(t *testing.T) {
	log := &layout.Log{PartitionBits: 2}
	for c, replicas := range []int{4, 2, 1} {
		cell := new(layout.Cell)
		for i := range replicas {
			name := fmt.Sprint("abc"[c:c+1], i)
			cell.Replicas = append(cell.Replicas, &layout.Node{Identity: layout.Identity{Name: name}, Partitions: log.PartitionBits.All().Cut(i, replicas)})
		}
		log.Cells = append(log.Cells, cell)
	}
	for names, want := range map[string]bool{"": false, "c0 follower": false, "a0 a1 a2 a3": false, "a0 b1": false, "a3 b1": true, "b0 c0": true} {
		var heard []store.Holder
		for name := range strings.FieldsSeq(names) {
			heard = append(heard, store.Holder{Name: name})
		}
		if meetEveryMajority(log, heard) != want {
			t.Errorf("%q: want %v", names, want)
		}
	}
}
