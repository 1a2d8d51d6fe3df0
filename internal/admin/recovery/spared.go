package recovery

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// A partition is read from its latest copy, which lacks any value that was erased after the end. That erasure may be a thief's,
// or withdrawn. So if an earlier copy has the value, the erasure log decides its fate, just as if only that copy had been given.

// sparedValue is a label's last value as of the end, from a copy that had not taken its erasure.
type sparedValue struct {
	epoch.OpenedValue
	unexplained bool // the erasure log has no such erasure
}

// missingValue is a label's last value as of the end, which no copy of its log has and no erasure that stands covers.
type missingValue struct {
	version    kt.Version
	commitment kt.Hash
	explained  bool // by an erasure that was withdrawn
}

// restore takes a candidate for a missing value, if the value's commitment opens to it.
func (f *findings) restore(label []byte, candidate epoch.OpenedValue) {
	if m, missing := f.missing[string(label)]; missing && kt.Commit(candidate.Opening, label, m.version, candidate.Value) == m.commitment {
		candidate.Value = bytes.Clone(candidate.Value)
		f.spared[string(label)] = sparedValue{candidate, !m.explained && !bytes.Equal(candidate.Value, erasedMark)}
		delete(f.missing, string(label))
	}
}

// offer tries each version that a copy of any log has of a label, and each that a backup retains.
func (r *Recovery) offer(f *findings, v survivor, label []byte, record *store.Record) {
	for version := range kt.Version(record.Count()) {
		if opening, value, opens := record.Value(version); opens {
			f.restore(label, epoch.OpenedValue{Opening: opening, Value: value})
		} else if kept, found := v.erased[record.Commitment(version)]; found && r.Stolen {
			f.restore(label, kept)
		}
	}
}

// spare looks in the other copies for a value that the holder has lost. Only a record of an erasure accounts for that loss.
// The copy's own word does not: erasing a moved value adds no version, and the end signs no mark that follows it.
func (r *Recovery) spare(f *findings, s *source, holder survivor, hash epoch.LabelHash, label []byte, record *store.Record) {
	last := lastAsOf(record, s.end.Size)
	if record.Tombstoned() && int(last) == record.Count()-1 {
		if tombstoneOf(record).Successor == r.Target.ID() { // so nothing is copied
			return
		}
		last = max(last, 1) - 1
	}
	if _, _, opens := record.Value(last); opens {
		return
	}
	explained := r.ErasureLog.Explains(s.log.Name, label, record.Position(last), holder.timeOf(record.Position(last))) || r.ErasureLog.Withholds(s.log.Name, label, holder.Head().Size())
	f.missing[string(label)] = missingValue{last, record.Commitment(last), explained}
	for _, v := range f.soundSpares(s, s.log.PartitionBits.OfLabel(hash)) {
		var other store.Record
		if v.Label(hash, s.end.Size, &other) == nil {
			r.offer(f, v, label, &other)
		}
		other.Release()
	}
	for _, v := range s.survivors { // a backup may retain a value although its copy of the partition is of no use
		if kept, found := v.erased[record.Commitment(last)]; found && r.Stolen {
			f.restore(label, kept)
		}
	}
	if _, missing := f.missing[string(label)]; missing && r.erased(s, holder, label, record, last) {
		if delete(f.missing, string(label)); !s.counted(label) {
			f.unasked = append(f.unasked, r.unasked(s.log.Name, label, record.Position(last), holder.timeOf(record.Position(last)))...)
		}
	}
}

// searchOtherLogs looks for the missing values in every copy that was given, sealed logs' too, and beyond their ends.
// A move and a fill keep a value's opening, so the commitment in one log proves a value that another log has.
// A label that a later source has is copied from there, so its value in an earlier one is not missed.
func (r *Recovery) searchOtherLogs(ctx context.Context, p *plan) error {
	for _, s := range p.sources {
		maps.DeleteFunc(s.missing, func(label string, _ missingValue) bool { return s.counted([]byte(label)) })
	}
	for _, log := range r.earlier() {
		if !slices.ContainsFunc(p.sources, func(s *source) bool { return len(s.missing) > 0 }) {
			break
		}
		other := p.source(log.Name)
		if other == nil {
			other = r.openCopies(log)
			defer other.close()
		}
		for _, v := range other.survivors {
			r.searchCopy(ctx, p, v)
		}
	}
	return ctx.Err()
}

// searchCopy passes over what is damaged. The operator is then told of each value that is still missing.
func (r *Recovery) searchCopy(ctx context.Context, p *plan, v survivor) {
	for part := v.Range().First; part < v.Range().End && ctx.Err() == nil; part++ {
		if v.Verify(part) == nil {
			_ = v.Scan(part, v.Head().Size(), func(_ epoch.LabelHash, label []byte, record *store.Record) {
				for _, s := range p.sources {
					if _, missing := s.missing[string(label)]; missing {
						r.offer(&s.findings, v, label, record)
					}
				}
			})
		}
		r.Progress("looking for erased values in "+v.name, uint64(part-v.Range().First)+1, uint64(v.Range().Len()))
	}
}

// soundSpares returns the copies that have the findings' partition sound. A read of a damaged one would end the use of that whole copy.
func (f *findings) soundSpares(s *source, p epoch.Partition) []survivor {
	if f.sound == nil {
		f.sound = slices.DeleteFunc(s.holding(p), func(v survivor) bool { return v.Verify(p) != nil })
	}
	return f.sound
}

// lastAsOf returns the last version that a label had at a size, at which it had some.
func lastAsOf(record *store.Record, size kt.Size) kt.Version {
	last := kt.Version(record.Count() - 1)
	for record.Position(last).Size() > size {
		last--
	}
	return last
}

// openLast opens a label's last value as of the end, from whichever copy has it.
func (f *findings) openLast(label []byte, record *store.Record, last kt.Version) (_ kt.Opening, value []byte, opens bool) {
	if spared, found := f.spared[string(label)]; found {
		return spared.Opening, spared.Value, true
	}
	return record.Value(last)
}

// checkSpared leaves it to the operator whether an erasure with no record was a thief's or a forger's.
// A label that a later source has is copied from there, so its value here decides nothing.
func (r *Recovery) checkSpared(_ context.Context, p *plan) error {
	for _, s := range p.sources {
		var labels []string
		for _, label := range slices.Sorted(maps.Keys(s.spared)) {
			if s.spared[label].unexplained && !r.Revive && !s.counted([]byte(label)) {
				labels = append(labels, fmt.Sprintf("%q", label))
			}
		}
		if len(labels) > 0 {
			return api.Errorf(api.Invalid, "one copy of log %q has erased the values that another has for %s, and the erasure log has no such erasure, so it may be a thief's. "+
				"If it is yours, erase those labels again, which exits with 3, and name that with --erasure. "+
				"Do not if you withdrew the erasure, or a label has a new holder. To keep the values, say --revive", s.log.Name, strings.Join(labels, ", "))
		}
	}
	return nil
}
