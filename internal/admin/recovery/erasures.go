package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Trail is the operators' record of erasures. It is asked because a copy may be older than an erasure.
type Trail interface {
	// Names reports whether any erasure named a label.
	Names(label []byte) bool
	// Covers reports whether one was meant for the version that an entry of a log added. The entry's time is costly to get.
	Covers(log string, label []byte, entry kt.Position, added func() time.Time) bool
	// Outlived returns the IDs of those, if none of them took effect in a log that still had the value at a later time.
	Outlived(log string, label []byte, entry kt.Position, added, kept time.Time) []string
	// Outside returns the IDs of the erasures that a log did not take itself after it had reached a size.
	Outside(log string, size kt.Size) []string
}

// leaver is a label that the trail names.
type leaver struct {
	label   []byte
	arrived time.Time // in the source, and so later than all its versions in the logs before
}

func (r *Recovery) erased(s *source, v survivor, label []byte, entry kt.Position) bool {
	for _, later := range s.later {
		if at, erased := later.erasedAt[string(label)]; erased && !r.Trail.Names(label) && v.timeOf(entry).Before(at) {
			return true
		}
	}
	return r.Trail.Covers(s.log.Name, label, entry, func() time.Time { return v.timeOf(entry) })
}

// outlived returns the failed erasures on whose word alone a label would lose the value that its log went on serving.
func (r *Recovery) outlived(s *source, v survivor, label []byte, record *store.Record) []string {
	last := kt.Version(record.Count() - 1)
	for record.Position(last).Size() > s.end.Size {
		last--
	}
	if _, _, opens := record.Value(last); !opens || record.Tombstoned() || isErasure(record, last) {
		return nil
	}
	return r.Trail.Outlived(s.log.Name, label, record.Position(last), v.timeOf(record.Position(last)), v.timeOf(v.Head().Position))
}

// checkOutlived leaves those to the operator, since either choice can undo what cannot be done again.
func (r *Recovery) checkOutlived(_ context.Context, p *plan) error {
	for _, s := range p.sources {
		for _, id := range slices.Sorted(maps.Keys(s.outlived)) {
			if !slices.Contains(r.Erasures, id) {
				return api.Errorf(api.Invalid, "erasure %s did not complete, and the copy of log %q has values that it named. "+
					"To erase them, say --erasure %[1]s. To keep them, move its file out of erasures/", id, s.log.Name)
			}
		}
	}
	return nil
}

// remakeErasures makes again the records of each sealed log's erasures. They were kept in the logs after it,
// which may be lost, or have been copied too early.
func (r *Recovery) remakeErasures(_ context.Context, p *plan) error {
	for _, log := range r.earlier() {
		var hashes protocol.Erasures
		if s := p.source(log.Name); s != nil {
			hashes = s.withheld
		} else {
			end, _ := p.notice.End(log.ID())
			labels := r.erasedIn(log.Name, end.Size, p.sources)
			if len(labels) == 0 {
				continue
			}
			if len(log.Cells) == 0 || slices.Contains(p.abandoned, log.Name) { // in case its disks are ever put back
				p.erasures = append(p.erasures, protocol.Item{Label: protocol.ErasuresLabel(log.ID(), 0), Value: protocol.MissedErasuresRecord()})
				continue
			}
			key, err := r.Placement(log.Name)
			if err != nil {
				return fmt.Errorf("the erasures of the sealed log %q cannot be recorded again: %w. If its replicas are never to serve again, say --lost %s", log.Name, err, log.Name)
			}
			for _, label := range labels {
				hashes = append(hashes, key.Hash(label))
			}
		}
		for part := range slices.Chunk(hashes, protocol.MaxErasures) {
			p.erasures = append(p.erasures, protocol.Item{Label: protocol.ErasuresLabel(log.ID(), 0), Value: part.Record()})
		}
	}
	return nil
}

// erasedIn returns the labels that are to keep no value in a sealed log. They have all moved to the sources.
func (r *Recovery) erasedIn(log string, final kt.Size, sources []*source) (labels [][]byte) {
	for _, s := range sources {
		for _, l := range s.leavers {
			if r.Trail.Covers(log, l.label, final.Last(), func() time.Time { return l.arrived }) {
				labels = append(labels, l.label)
			}
		}
	}
	return labels
}

// eraseCopies is for a target that an earlier run has written to, with a trail that may have been shorter. It erases
// each label whose copy is a value that the trail now covers.
func (r *Recovery) eraseCopies(ctx context.Context, plan *plan, p *progress) error {
	for _, s := range plan.sources {
		covered, err := s.collect(len(s.leavers) > 0, func(v survivor, label []byte, record *store.Record) []byte {
			if last, copied := r.lastVersion(record); copied && r.Trail.Names(label) && !s.counted(label) && r.erased(s, v, label, record.Position(last)) {
				_, value, _ := record.Value(last)
				return value
			}
			return nil
		})
		var stale []protocol.Item
		if err == nil { // every label has its copy by now, so these only compare
			err = r.putAll(ctx, protocol.Copy, covered, p, func(item protocol.Item, result protocol.PutResult) {
				if result.Outcome == protocol.Saved {
					stale = append(stale, protocol.Item{Label: item.Label})
				}
			})
		}
		if err == nil {
			err = r.putAll(ctx, protocol.Erase, stale, p, func(protocol.Item, protocol.PutResult) {})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// carryErasures gives records the next free numbers, since the target may have some already.
func (r *Recovery) carryErasures(ctx context.Context, step string, records []protocol.Item) error {
	for i, item := range records {
		if err := r.AppendErasures(ctx, r.Target, protocol.ErasuresAbout(item.Label), item.Value); err != nil {
			return err
		}
		r.Progress(step, uint64(i+1), uint64(len(records)))
	}
	return nil
}
