package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A mover copies whatever its log has, so a later log may hold what a thief wrote after the trusted head.
// No fill overwrites that, so the target lists it among its doubts. The revision that came with it is taken back.

// findUntrusted returns the full target's first versions that had not moved as of a stolen log's end, and are not what that log then had.
func (r *Recovery) findUntrusted(ctx context.Context, plan *plan, s *source, p *progress) (items []protocol.Item, _ error) {
	if !s.stolen || s.sealed() {
		return nil, nil
	}
	changed, errChanged := r.findChanged(ctx, s, p)
	signUps, errSignUps := r.findSignUps(ctx, plan.sources[slices.Index(plan.sources, s):], p.filledBy)
	if err := cmp.Or(errChanged, errSignUps); err != nil {
		return nil, err
	}
	strangers := make([]protocol.Item, len(signUps))
	for i, label := range signUps {
		strangers[i].Label = label
	}
	if err := r.markAll(ctx, protocol.Distrust, strangers, p, func(protocol.Item, protocol.PutResult) {}); err != nil {
		return nil, err
	}
	labels := append(changed, signUps...)
	first, err := r.Additions(ctx, r.Target, 0, labels...)
	for i := range first {
		if first[i].Value != nil && !bytes.Equal(first[i].Value, erasedMark) {
			items = append(items, protocol.Item{Label: labels[i], Value: first[i].Value})
		}
	}
	return items, err
}

// findChanged returns a source's unmoved labels that have another value in the target.
// It takes the revision of each unmoved label back to the one that the fill would have copied, even if the value is the same.
func (r *Recovery) findChanged(ctx context.Context, s *source, p *progress) (labels [][]byte, failure error) {
	var copies []protocol.Item
	held := 0 // bytes, in those
	compare := func() {
		if failure == nil {
			failure = r.markAll(ctx, protocol.Distrust, copies, p, func(item protocol.Item, result protocol.PutResult) {
				if result.Outcome == protocol.Differs {
					labels = append(labels, item.Label)
				}
			})
		}
		copies, held = nil, 0
	}
	err := s.eachUser(func(v survivor, label []byte, record *store.Record) {
		if record.Tombstoned() {
			return
		}
		if value := r.lastValue(s, v, label, record); v.Err() == nil {
			published := r.publicationOfCopy(s, v, label, record, !bytes.Equal(value, erasedMark))
			copies = append(copies, protocol.Item{Label: bytes.Clone(label), Value: bytes.Clone(value), Published: published})
			held += len(label) + len(value)
		}
		if len(copies) == inFlight*batchItems || held >= inFlight*batchBytes {
			compare()
		}
	})
	compare()
	return labels, cmp.Or(err, failure)
}

// findSignUps returns the target's labels that none of some sources had as of its end. No copy need show them, so it asks the target.
// The fingerprints are keyed anew in each process, so a thief cannot choose a label that passes for another.
func (r *Recovery) findSignUps(ctx context.Context, sources []*source, size kt.Size) (labels [][]byte, err error) {
	known, err := fingerprintsIn(sources, func(*store.Record) bool { return true })
	if err != nil {
		return nil, err
	}
	err = r.listTarget(ctx, protocol.ListLabels, size, func(label []byte) {
		if _, found := slices.BinarySearch(known, fingerprint(label)); !found {
			labels = append(labels, bytes.Clone(label))
		}
	})
	return labels, err
}

// fingerprintsIn returns those of the users' labels that some sources have as of their ends and that pass a test, in order.
func fingerprintsIn(sources []*source, passes func(*store.Record) bool) (known []uint64, _ error) {
	for _, s := range sources {
		err := s.eachUser(func(_ survivor, label []byte, record *store.Record) {
			if passes(record) {
				known = append(known, fingerprint(label))
			}
		})
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(known)
	return known, nil
}

// listing is a call that lists some of a log's labels.
type listing = rpc.Method[protocol.Scan, protocol.Page]

// listTarget shows visit each label that a listing has at a head of at least some size.
func (r *Recovery) listTarget(ctx context.Context, list listing, size kt.Size, visit func(label []byte)) (err error) {
	all := r.Target.PartitionBits.All()
	for p := all.First; p < all.End && err == nil; p++ {
		err = r.listLabels(ctx, list, protocol.Scan{Range: epoch.Range{First: p, End: p + 1}, To: epoch.EndRank, MinSize: size}, visit)
		r.Progress("listing the labels of "+r.Target.Name, uint64(p+1), uint64(all.End))
	}
	return err
}

const listLimit = 10 * time.Second

// listLabels shows visit the target's labels in some ranks of one partition. It halves the ranks until they fit in a page.
func (r *Recovery) listLabels(ctx context.Context, list listing, scan protocol.Scan, visit func(label []byte)) error {
	var holders []string
	for _, cell := range r.Target.Cells {
		holders = append(holders, cell.Holder(scan.Range.First).Name)
	}
	policy := retry.Policy{Pause: r.Target.Period, Patience: patience, If: func(err error) bool { return retry.Passing(err) && !list.Unknown(err) }}
	page, err := retry.Do(ctx, r.Host, policy, func(int) (*protocol.Page, error) {
		return list.CallAny(ctx, r.Net, new(rpc.Rotation), holders, &scan, listLimit)
	})
	switch {
	case err != nil:
		return fmt.Errorf("after a theft, the replicas of log %q must list its labels, which needs this release: %w", r.Target.Name, err)
	case page.More:
		lower, upper := scan, scan
		lower.To = scan.From + (scan.To-scan.From)/2
		upper.From = lower.To
		if err := r.listLabels(ctx, list, lower, visit); err != nil {
			return err
		}
		return r.listLabels(ctx, list, upper, visit)
	}
	for _, item := range page.Items {
		visit(item.Label)
	}
	return nil
}
