package sequencer

import (
	"bytes"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func TestAnEpochIsNotTrimmedBeforeItsHeadHoweverLarge(t *testing.T) {
	f := feed{keptBytes: largestEpoch}
	all := epoch.Bits(0).All()
	e := &epoch.Epoch{Range: all, Slices: make([]epoch.Slice, 1)}
	f.addEpoch(e, 3*f.keptBytes, &checkpoint{state: state.Snapshot{Pending: &e.Header}})
	if f.trim() != nil {
		t.Fatal("trimmed an epoch that no cell may hold")
	}
	if f.addHead(&epoch.Head{}); f.trim() == nil {
		t.Fatal("kept it after its head")
	}
	if page, err := f.read(&protocol.PullRequest{After: epoch.Cursor{Epochs: 1}, Range: all}); err != nil || len(page.heads) != 1 {
		t.Errorf("a cell that holds the epoch cannot get its head: %+v, %v", page, err)
	}
}

func TestAPageIsEncodedAsTheFeedThatWasAskedFor(t *testing.T) {
	const bits = epoch.Bits(2)
	e := &epoch.Epoch{Range: bits.All(), Slices: make([]epoch.Slice, 4)}
	for i := range byte(12) {
		w := epoch.Write{Hash: epoch.LabelHash{i % 3 << 6, i}, Kind: []epoch.Kind{epoch.Value, epoch.Reserved}[i%2], Label: []byte{i}}
		e.Slices[i%3].Writes, e.Slices[i%4].Leaves = append(e.Slices[i%3].Writes, w), append(e.Slices[i%4].Leaves, kt.Leaf{Key: kt.SearchKey{i}})
	}
	head := epoch.Head{States: make([]epoch.State, 4)}
	var f feed
	f.addEpoch(e, 1, nil)
	f.addHead(&head)
	for _, share := range []*epoch.Share{nil, {}, {Partitions: []epoch.Partition{0, 3}, Labels: []epoch.LabelHash{{1 << 6, 1}, {2 << 6, 11}}}} {
		for _, r := range []epoch.Range{bits.All(), {First: 1, End: 3}} {
			q, want := &protocol.PullRequest{Range: r, Share: share}, &epoch.Feed{Epochs: []epoch.Epoch{e.Within(r)}, Heads: []epoch.Head{head}}
			q.Select(want)
			if got, err := f.read(q); err != nil || !bytes.Equal(wire.Append(nil, got), wire.Append(nil, want)) {
				t.Errorf("the page of %v and share %v differs: %v", r, share, err)
			}
		}
	}
}
