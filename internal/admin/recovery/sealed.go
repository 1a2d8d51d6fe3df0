package recovery

import (
	"context"
	"errors"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// hashesIn returns the hashes by which a sealed log knows some erased labels. Its key may have been lost with a key service,
// so a replica that still runs, or a copy, stands in for that.
func (r *Recovery) hashesIn(ctx context.Context, log *layout.Log, end chain.End, erased []erasedLabel) (hashes protocol.Erasures, _ error) {
	labels, wanted := make([][]byte, len(erased)), map[string]bool{}
	for i, l := range erased {
		labels[i], wanted[string(l.label)] = l.label, true
	}
	key, errKey := r.Placement(log.Name)
	if errKey == nil {
		for _, label := range labels {
			hashes = append(hashes, key.Hash(label))
		}
		return hashes, nil
	}
	if hashes, err := r.askForHashes(ctx, log, labels); err == nil {
		return hashes, nil
	}
	s := r.openCopies(log, end.Root)
	defer s.close()
	if s.end = end; r.check(ctx, s) != nil {
		return nil, errors.Join(errKey, ctx.Err())
	}
	for _, l := range s.erasedLabels {
		if wanted[string(l.label)] {
			hashes = append(hashes, l.hash)
		}
	}
	return hashes, nil
}

func (r *Recovery) askForHashes(ctx context.Context, log *layout.Log, labels [][]byte) (hashes protocol.Erasures, _ error) {
	for some := range slices.Chunk(labels, protocol.MaxErasures) {
		more, err := operator.ToAny(ctx, r.Net, protocol.HashLabels, operator.InTurn(log.Cells, 0), &protocol.Labels{Each: some}, operator.ReadLimit)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, *more...)
	}
	return hashes, nil
}

// carryErasures adds records of sealed logs' erasures to the target. Those that are no list come last, since a replica stops reading there.
func (r *Recovery) carryErasures(ctx context.Context, step string, records []protocol.Item, p *progress) error {
	lists, others := packErasures(records)
	// A list that finds its number taken tries the next that no other has tried. So the numbers have no gap once every list is saved,
	// even if an earlier run was killed with some of its lists on their way.
	for tried := map[kt.Hash]int{}; len(lists) > 0; {
		for i, list := range lists {
			log := protocol.ErasuresAbout(list.Label)
			lists[i].Label = protocol.ErasuresLabel(log, tried[log])
			tried[log]++
		}
		var taken []protocol.Item
		refused := false
		err := r.putAll(ctx, step, protocol.Record, lists, p, func(list protocol.Item, result protocol.PutResult) {
			if refused = refused || result.Outcome == protocol.Refused; result.Outcome != protocol.Saved {
				taken = append(taken, list)
			}
		})
		if lists = taken; err != nil {
			return err
		} else if refused {
			return api.Errorf(api.Invalid, "log %q refuses a record, as a sealed one does", r.Target.Name)
		}
	}
	for _, item := range others {
		if err := r.AppendErasures(ctx, r.Target, protocol.ErasuresAbout(item.Label), item.Value); err != nil {
			return err
		}
	}
	return nil
}
