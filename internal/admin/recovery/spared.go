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
	for _, v := range f.soundSpares(s, s.log.PartitionBits.OfLabel(hash)) {
		var other store.Record
		if v.Label(hash, s.end.Size, &other) == nil && int(last) < other.Count() {
			if opening, value, opens := other.Value(last); opens && kt.Commit(opening, label, last, value) == record.Commitment(last) {
				f.spared[string(label)] = sparedValue{epoch.OpenedValue{Opening: opening, Value: bytes.Clone(value)}, !explained && !bytes.Equal(value, erasedMark)}
			}
		}
		other.Release()
	}
	for _, v := range s.survivors {
		if kept, found := v.erased[record.Commitment(last)]; r.Stolen && found && kt.Commit(kept.Opening, label, last, kept.Value) == record.Commitment(last) {
			f.spared[string(label)] = sparedValue{kept, !explained && !bytes.Equal(kept.Value, erasedMark)}
		}
	}
	if _, spared := f.spared[string(label)]; !spared && !explained {
		f.vanished = append(f.vanished, string(label))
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
		inLater := func(label string) bool { return s.counted([]byte(label)) }
		if s.vanished = slices.DeleteFunc(s.vanished, inLater); len(s.vanished) > 0 {
			return api.Errorf(api.Invalid, "the copies of log %q lack the current values of %q, and no erasure accounts for that, so they may have been altered. Give other copies, or put the missing records in erasures/. "+
				"To give those values up, erase the labels, which exits with 3, and name that with --erasure", s.log.Name, slices.Sorted(slices.Values(s.vanished)))
		}
		var labels []string
		for _, label := range slices.Sorted(maps.Keys(s.spared)) {
			if s.spared[label].unexplained && !r.Revive && !inLater(label) {
				labels = append(labels, fmt.Sprintf("%q", label))
			}
		}
		if len(labels) > 0 {
			return api.Errorf(api.Invalid, "one copy of log %q has erased the values that another has for %s, and the erasure log has no such erasure, so it may be a thief's. "+
				"If it is yours, erase those labels again, which exits with 3, and name that with --erasure. To keep the values, say --revive", s.log.Name, strings.Join(labels, ", "))
		}
	}
	return nil
}
