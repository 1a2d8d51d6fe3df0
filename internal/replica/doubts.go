package replica

import (
	"context"

	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// keepDoubted gives each frozen label that a recovery has listed its opening, so that its copy is listed too.
func (h *holdings) keepDoubted(ctx context.Context, v *follow.View, items []protocol.Item) error {
	read := func(label []byte) ([]byte, error) {
		reader, err := h.openReserved(ctx, label, v.Size())
		if err != nil || reader.Count() == 0 {
			return nil, err
		}
		value, err := chain.ParseValue(reader.record.value)
		return value.Bytes, err
	}
	place := h.cell.Place()
	for _, root := range protocol.DoubtsRoots(place.Cluster, place.Log) {
		if record, err := read(root); err != nil {
			return err
		} else if len(record) > 0 {
			_, recovered := chain.ParseLabel(root)
			return h.keepListed(v, items, recovered, read)
		}
	}
	return nil
}

func (h *holdings) keepListed(v *follow.View, items []protocol.Item, recovered kt.Hash, read func(label []byte) ([]byte, error)) (err error) {
	var record store.Record
	for i := 0; i < len(items) && err == nil; i++ {
		if err = loadLabel(v, h.bits, h.preparer.Placement.Hash(items[i].Label), v.Size(), &record); err != nil {
			break
		}
		opening, _, _ := record.Value(0)
		commitment, copied := record.Commitment(0), record.Count() == 1
		if record.Release(); !copied {
			continue
		}
		listed, _ := chain.Doubted(recovered, commitment, func(label []byte) (found []byte, known bool) {
			found, err = read(label)
			return found, err == nil
		})
		if listed {
			items[i].Opening = opening
		}
	}
	if err != nil {
		return err
	}
	return v.Store.Err()
}
