package sequencer

import (
	"bytes"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sequencer/consensus"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func TestAnEpochIsNotTrimmedBeforeItsHeadHoweverLarge(t *testing.T) {
	f := feed{keptBytes: largestEpoch}
	all := epoch.Bits(0).All()
	e := &epoch.Epoch{Range: all, Slices: make([]epoch.Slice, 1)}
	f.addEpoch(new(encoder).finish(e), 3*f.keptBytes, &checkpoint{state: state.Snapshot{Pending: &e.Header}})
	if f.trim() != nil {
		t.Fatal("trimmed an epoch that no cell may hold")
	}
	if f.addHead(&epoch.Head{}); f.trim() == nil {
		t.Fatal("kept it after its head")
	}
	if page, err := f.read(&protocol.PullRequest{After: epoch.Cursor{Epochs: 1}, Range: all}, nil); err != nil || len(page.heads) != 1 {
		t.Errorf("a cell that holds the epoch cannot get its head: %+v, %v", page, err)
	}
}

func TestAPageIsEncodedAsTheFeedThatWasAskedFor(t *testing.T) {
	const bits = epoch.Bits(2)
	e := &epoch.Epoch{Range: bits.All(), Slices: make([]epoch.Slice, 4)}
	var filling encoder
	gained := make([]epoch.Slice, 4)
	filling.finish(&epoch.Epoch{Slices: []epoch.Slice{{Writes: make([]epoch.Write, 3)}, {}, {}, {}}}) // the epoch before
	for i := range byte(12) {
		if i%5 == 0 {
			filling.add(gained)
			clear(gained)
		}
		w := epoch.Write{Hash: epoch.LabelHash{i % 3 << 6, i}, Kind: []epoch.Kind{epoch.Value, epoch.Reserved}[i%2], Label: []byte{i}}
		for _, s := range [][]epoch.Slice{e.Slices, gained} {
			s[i%3].Writes, s[i%4].Leaves = append(s[i%3].Writes, w), append(s[i%4].Leaves, kt.Leaf{Key: kt.SearchKey{i}})
		}
	}
	head := epoch.Head{States: make([]epoch.State, 4)}
	var f feed
	f.addEpoch(filling.finish(&epoch.Epoch{Range: e.Range, Slices: gained}), 1, nil)
	f.addHead(&head)
	for _, share := range []*epoch.Share{nil, {}, {Partitions: []epoch.Partition{0, 3}, Labels: []epoch.LabelHash{{1 << 6, 1}, {2 << 6, 11}}}} {
		for _, r := range []epoch.Range{bits.All(), {First: 1, End: 3}} {
			q, want := &protocol.PullRequest{Range: r, Share: share}, &epoch.Feed{Epochs: []epoch.Epoch{e.Within(r)}, Heads: []epoch.Head{head}}
			q.Select(want)
			if got, err := f.read(q, nil); err != nil || !bytes.Equal(wire.Append(nil, got), wire.Append(nil, want)) {
				t.Errorf("the page of %v and share %v differs: %v", r, share, err)
			}
		}
	}
}

func TestTheEndOfAnEpochFindsItEncoded(t *testing.T) {
	m := &machine{state: state.Restore(state.Genesis(kt.Hash{}, 2, nil, kt.LogFrontier{}))}
	m.latest.Store(&view{})
	writes := protocol.Writes{{Hash: epoch.LabelHash{1}}, {Hash: epoch.LabelHash{2}}, {Hash: epoch.LabelHash{2}}}
	if _, err := m.Apply(consensus.Entry{}, state.AppendCommand(nil, &state.Submit{Writes: writes})); err != nil {
		t.Fatal(err)
	}
	if encoded := m.encoder.slices[0].writes.count; encoded != 2 {
		t.Errorf("%d writes are encoded, want the 2 that were admitted", encoded)
	}
}

func TestALongPageLetsOtherCallsGoFirst(t *testing.T) {
	e := &epoch.Epoch{Range: epoch.Bits(4).All(), Slices: make([]epoch.Slice, 16)}
	for p := range e.Slices {
		e.Slices[p].Writes = []epoch.Write{{Label: make([]byte, copiedPiece/2)}}
	}
	var f feed
	f.addEpoch(new(encoder).finish(e), 1, nil)
	yields := 0
	page, err := f.read(&protocol.PullRequest{Range: e.Range}, func() { yields++ })
	if err != nil {
		t.Fatal(err)
	}
	if wire.Append(nil, page); yields != 7 {
		t.Errorf("it yielded %d times between 8 pieces", yields)
	}
}
