package sequencer

import (
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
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
	if page, _, err := f.read(epoch.Cursor{Epochs: 1}, all); err != nil || len(page.Heads) != 1 {
		t.Errorf("a cell that holds the epoch cannot get its head: %+v, %v", page, err)
	}
}
