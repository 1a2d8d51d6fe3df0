package lease

import (
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// applyingServer has an epoch that it has yet to apply.
type applyingServer struct {
	distantServer
	incoming *epoch.Epoch
}

func (s *applyingServer) Incoming() *epoch.Epoch { return s.incoming }

func TestOnlyAHolderMayAnswerAtTheHeadBeforeAnEpochThatItIsApplying(t *testing.T) {
	log := &layout.Log{PartitionBits: 1}
	e := &epoch.Epoch{Range: log.PartitionBits.All(), Slices: make([]epoch.Slice, 2)}
	written, unwritten := epoch.LabelHash{1}, epoch.LabelHash{2}
	e.Slices[log.PartitionBits.OfLabel(written)].Writes = []epoch.Write{{Hash: written}}
	k := &Keeper{server: &applyingServer{distantServer{place: &cell.Place{Log: log}}, e}}
	held, borrowed := func() bool { return true }, func() bool { return false }

	indexes := k.indexesFrom(&protocol.Promise{Size: 10, Chain: e.Chain()}, []Label{
		{Hash: unwritten, Held: held}, {Hash: written, Held: held}, {Hash: unwritten, Held: borrowed}, {Hash: unwritten},
	})
	for i, want := range []uint64{9, 10, 10, 10} {
		if uint64(indexes[i].Size) != want {
			t.Errorf("label %d may be answered at size %d, want %d", i, indexes[i].Size, want)
		}
	}
}
