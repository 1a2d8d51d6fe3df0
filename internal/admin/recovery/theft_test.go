package recovery

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// smallPages is a replica with a label of one byte at each of some ranks, and with two labels to a page.
type smallPages []epoch.Rank

func (ranks smallPages) Call(_ context.Context, _, _ string, request []byte, _ time.Duration) ([]byte, error) {
	scan, page := new(protocol.Scan), new(protocol.Page)
	err := json.Unmarshal(request, scan)
	for i, rank := range ranks {
		if rank < scan.From || rank >= scan.To {
			continue
		}
		if page.More = len(page.Items) == 2; !page.More {
			page.Items = append(page.Items, protocol.Item{Label: []byte{byte(i)}})
		}
	}
	return wire.Append(nil, page), err
}

func TestEachLabelIsListedOnceThoughTheyFillManyPages(t *testing.T) {
	ranks := smallPages{0, 1, 2, epoch.EndRank/2 - 1, epoch.EndRank / 2, epoch.EndRank/2 + 1, epoch.EndRank - 1}
	r := &Recovery{Operator: operator.Operator{Host: host.OS{}, Net: ranks}, Target: &layout.Log{Cells: []*layout.Cell{{Replicas: []*layout.Node{{Partitions: epoch.Range{End: 1}}}}}}}
	var listed []byte
	err := r.listLabels(t.Context(), protocol.ListLabels, protocol.Scan{Range: epoch.Range{End: 1}, To: epoch.EndRank}, func(label []byte) { listed = append(listed, label...) })
	if err != nil || !slices.Equal(listed, []byte{0, 1, 2, 3, 4, 5, 6}) {
		t.Errorf("it lists %v, %v", listed, err)
	}
}
