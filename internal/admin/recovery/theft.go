package recovery

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// A mover copies whatever its log has, so a later log may hold what a thief wrote after the trusted head.
// No fill overwrites that, so the target lists it among its doubts.

// findUntrusted returns the full target's first versions that had not moved as of a stolen log's end, and are not what that log then had.
func (r *Recovery) findUntrusted(ctx context.Context, plan *plan, s *source, p *progress) (items []protocol.Item, _ error) {
	if !s.stolen || s.sealed() || !plan.movedInto && len(s.later) == 0 {
		return nil, nil
	}
	labels, err := r.findChanged(ctx, s, p)
	if err != nil {
		return nil, err
	}
	first, err := r.Additions(ctx, r.Target, 0, labels...)
	for i := range first {
		if first[i].Value != nil && !bytes.Equal(first[i].Value, erasedMark) {
			items = append(items, protocol.Item{Label: labels[i], Value: first[i].Value})
		}
	}
	return items, err
}

// findChanged returns the labels that a source gained after its end, and the unmoved ones that have another value in the target.
// The fill has only counted those, so it makes each copy again, which changes nothing.
func (r *Recovery) findChanged(ctx context.Context, s *source, p *progress) (labels [][]byte, failure error) {
	changed := map[string]bool{}
	if err := r.scanBeyond(ctx, s, everyCopy, func(label []byte, _ kt.Version, _ []byte) { changed[string(label)] = true }); err != nil {
		return nil, err
	}
	var copies []protocol.Item
	compare := func() {
		if failure == nil {
			failure = r.putAll(ctx, protocol.Copy, copies, p, func(item protocol.Item, result protocol.PutResult) {
				if result.Outcome == protocol.Differs {
					changed[string(item.Label)] = true
				}
			})
		}
		copies = nil
	}
	err := s.eachUser(func(v survivor, label []byte, record *store.Record) {
		if delete(changed, string(label)); p.Diverged == 0 || record.Tombstoned() {
			return
		}
		if value := r.lastValue(s, v, label, record); v.Err() == nil {
			copies = append(copies, protocol.Item{Label: bytes.Clone(label), Value: bytes.Clone(value)})
		}
		if len(copies) == batchItems {
			compare()
		}
	})
	compare()
	for _, label := range slices.Sorted(maps.Keys(changed)) {
		labels = append(labels, []byte(label))
	}
	return labels, cmp.Or(err, failure)
}
