package lease

import (
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// applyingServer has an epoch that it has yet to apply.
type applyingServer struct {
	distantServer
	incoming *epoch.Pulled
}

func (s *applyingServer) Incoming() *epoch.Pulled { return s.incoming }

func TestOnlyAServerThatPulledALabelsWritesMayAnswerAtTheHeadBeforeAnEpochThatItIsApplying(t *testing.T) {
	log := &layout.Log{PartitionBits: 1}
	whole := epoch.Epoch{Range: log.PartitionBits.All(), Slices: make([]epoch.Slice, 2)}
	written, unwritten := epoch.LabelHash{1}, epoch.LabelHash{2}
	p := log.PartitionBits.OfLabel(written)
	whole.Slices[p].Writes = []epoch.Write{{Hash: written}}
	pulledWith := func(share epoch.Share) epoch.Pulled { return epoch.Pulled{Epoch: new(share.Of(whole)), Share: &share} }
	for name, run := range map[string]struct {
		epoch.Pulled
		unwritten kt.Size
	}{
		"all writes":               {epoch.Pulled{Epoch: &whole}, 9},
		"a range without them":     {epoch.Pulled{Epoch: new(whole.Within((1 - p).Range()))}, 10},
		"their partition":          {pulledWith(epoch.Share{Partitions: []epoch.Partition{p}}), 9},
		"another partition":        {pulledWith(epoch.Share{Partitions: []epoch.Partition{1 - p}}), 10},
		"only the unwritten label": {pulledWith(epoch.Share{Labels: []epoch.LabelHash{unwritten}}), 9},
	} {
		k := &Keeper{server: &applyingServer{distantServer{place: &cell.Place{Log: log}}, &run.Pulled}}
		indexes := k.indexesFrom(&protocol.Promise{Size: 10, Chain: whole.Chain()}, []Label{{Hash: written}, {Hash: unwritten}})
		if indexes[0].Size != 10 || indexes[1].Size != run.unwritten {
			t.Errorf("with %s, the indexes are %v", name, indexes)
		}
	}
}
