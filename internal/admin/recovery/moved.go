package recovery

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// A move goes on beside an erasure that fails or is killed. Its copy of a value is then younger than the erasure,
// so the erasure log's times do not cover it. Such a copy is judged by the version that it was made from.

// tracesAtOnce bounds the labels that a sealed log's replicas are asked about side by side.
const tracesAtOnce = 16

// firstValue is a label's first version in a source, which may be a mover's copy of a value that an erasure was meant for.
type firstValue struct {
	epoch.OpenedValue
	label   []byte
	current bool
}

// undatedValue is a current value that a recovery would keep, though no log shows that it was saved after some erasures.
type undatedValue struct {
	label    []byte
	erasures []string
	failed   []string // those of them that may have left their value behind
}

// original is a label's last value in a log, which is the one that a mover copies. It is zero if the label had none there.
type original struct {
	version    kt.Version
	entry      kt.Position
	added      time.Time
	commitment kt.Hash // known only from a copy of the log
}

func originalIn(v survivor, record *store.Record) original {
	last, found := lastBeforeTombstone(record)
	if !found {
		return original{}
	}
	return original{last, record.Position(last), v.timeOf(record.Position(last)), record.Commitment(last)}
}

// traceCopies finds those copies in each source.
func (r *Recovery) traceCopies(ctx context.Context, p *plan) error {
	for _, s := range p.sources {
		firsts, err := r.firstValuesIn(s)
		if err != nil {
			return err
		}
		s.coveredCopies = map[string]bool{}
		var undated []undatedValue
		for log := r.Layout().Log(s.log.Predecessor); log != nil && len(firsts) > 0; log = r.Layout().Log(log.Predecessor) {
			originals := r.originalsOf(ctx, p, log, firsts)
			firsts = slices.DeleteFunc(firsts, func(a firstValue) bool {
				o, known := originals[string(a.label)]
				if !known && a.current {
					undated = append(undated, undatedValue{a.label, r.ErasureLog.Incomplete(a.label), r.failedBefore(s.log.Name, a.label)})
				}
				if o == (original{}) || r.judgeCopy(s, a, log, o) {
					return true
				}
				if ids := r.ErasureLog.Undated(log.Name, a.label, o.entry, o.added); a.current && len(ids) > 0 {
					undated = append(undated, undatedValue{a.label, ids, ids})
				}
				return o.version > 0 // a first version may be a copy in its turn
			})
		}
		for _, l := range s.erasedLabels {
			if len(l.undated) > 0 && !l.dropped && !s.counted(l.label) {
				undated = append(undated, undatedValue{l.label, l.undated, l.undated})
			}
		}
		undated = slices.DeleteFunc(undated, func(u undatedValue) bool { return s.coveredCopies[string(u.label)] })
		if err := cmp.Or(ctx.Err(), r.checkUndated(s, undated)); err != nil {
			return err
		}
	}
	return nil
}

// firstValuesIn leaves out a fill's copies, since an erasure that a fill lacked has to be repeated.
func (r *Recovery) firstValuesIn(s *source) (firsts []firstValue, _ error) {
	for _, l := range s.erasedLabels {
		if len(r.ErasureLog.Incomplete(l.label)) == 0 {
			continue
		}
		var record store.Record
		v := s.holders[s.log.PartitionBits.OfLabel(l.hash)]
		err := v.Label(l.hash, s.end.Size, &record)
		if err == nil && (s.filling == nil || record.Position(0) <= s.filledFrom) && !r.erased(s, v, l.label, &record, 0) {
			last, hasValue := lastBeforeTombstone(&record)
			if opening, value, opens := s.openLast(l.label, &record, 0); opens && !bytes.Equal(value, erasedMark) && hasValue {
				firsts = append(firsts, firstValue{epoch.OpenedValue{Opening: opening, Value: bytes.Clone(value)}, l.label, last == 0 && !s.counted(l.label)})
			}
		}
		if record.Release(); err != nil || v.Err() != nil {
			return nil, cmp.Or(err, v.Err())
		}
	}
	return firsts, nil
}

// judgeCopy reports whether an erasure covers a first value's original. The operator is then asked, since none has reached the copy.
func (r *Recovery) judgeCopy(s *source, a firstValue, log *layout.Log, o original) bool {
	ids, _ := r.ErasureLog.Attempts(log.Name, a.label, o.entry, o.added)
	if a.current && len(ids) > 0 && !slices.ContainsFunc(ids, r.Wants) {
		s.unasked = append(s.unasked, ids...)
		if o.version == 0 { // the original may be a copy in its turn
			s.unasked = append(s.unasked, slices.DeleteFunc(r.failedBefore(log.Name, a.label), r.Wants)...)
		}
	}
	s.coveredCopies[string(a.label)] = len(ids) > 0
	return len(ids) > 0
}

// originalsOf returns, by label, the originals of some first values in an earlier log. It leaves out those that nothing shows.
func (r *Recovery) originalsOf(ctx context.Context, p *plan, log *layout.Log, firsts []firstValue) map[string]original {
	s := p.source(log.Name)
	if s == nil {
		end, _ := p.notice.End(log.ID())
		if end.Size == 0 || r.isLost(log.Name) {
			return nil
		}
		s = r.openCopies(log, end.Root)
		defer s.close()
		if s.end = end; r.check(ctx, s) != nil {
			return r.askForOriginals(ctx, log, firsts)
		}
	}
	last, originals := map[string]original{}, map[string]original{}
	for _, l := range s.erasedLabels {
		last[string(l.label)] = l.last
	}
	for _, a := range firsts {
		// The copy of the log may be too early. A mover's copy has its original's opening, so an earlier save of the same bytes does not pass for that.
		o, found := last[string(a.label)]
		if o == (original{}) && (found || s.sealed()) || kt.Commit(a.Opening, a.label, o.version, a.Value) == o.commitment {
			originals[string(a.label)] = o
		}
	}
	return originals
}

// askForOriginals is originalsOf for a sealed log whose replicas are running.
func (r *Recovery) askForOriginals(ctx context.Context, log *layout.Log, firsts []firstValue) map[string]original {
	if len(log.Cells) == 0 {
		return nil
	} else if sealed, _ := r.IsSealed(ctx, log); !sealed {
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	each := make([]original, len(firsts))
	err := host.Each(r.Host, len(firsts), tracesAtOnce, func(i int) (err error) {
		if each[i], err = r.askForOriginal(ctx, log, firsts[i].label); err != nil {
			stop()
		}
		return err
	})
	if err != nil {
		return nil
	}
	originals := map[string]original{}
	for i, a := range firsts {
		originals[string(a.label)] = each[i]
	}
	return originals
}

func (r *Recovery) askForOriginal(ctx context.Context, log *layout.Log, label []byte) (o original, _ error) {
	greatest, err := r.Greatest(ctx, log, label)
	if err != nil || greatest[0].Version == 0 { // it is absent, or has only its tombstone
		return o, err
	}
	return r.readLastValue(ctx, log, label, greatest[0])
}

// readLastValue takes a label's greatest version in a log where it has had a value, and asks that log when the last was added.
func (r *Recovery) readLastValue(ctx context.Context, log *layout.Log, label []byte, greatest *kt.Found) (o original, _ error) {
	o.version = lastValueOf(greatest)
	added, err := r.EntryOf(ctx, log, greatest.View.Size(), label, o.version)
	if err != nil {
		return o, err
	}
	head, err := r.HeadAt(ctx, log, added.Entry.Size())
	if err == nil {
		o.entry, o.added = added.Entry, time.UnixMilli(int64(head.Timestamp))
	}
	return o, err
}

// checkUndated keeps no value in silence against an erasure that may have been meant for it. The operator is first asked whether
// a failed erasure is still wanted, and then about each such value of one that is.
func (r *Recovery) checkUndated(s *source, undated []undatedValue) error {
	if r.Revive {
		return nil
	}
	var labels, ids []string
	for _, u := range undated {
		if wanted := slices.DeleteFunc(slices.Clone(u.erasures), func(id string) bool { return !r.Wants(id) }); len(wanted) > 0 {
			labels, ids = append(labels, string(u.label)), append(ids, wanted...)
		} else {
			s.unasked = append(s.unasked, u.failed...)
		}
	}
	if labels = sortedSet(labels); len(labels) == 0 || r.KeepUntraced {
		return nil
	}
	var reasons []string
	for _, id := range sortedSet(ids) {
		if r.ErasureLog.IsComplete(id) {
			reasons = append(reasons, "Erasure "+id+" is recorded as complete, so the values are later ones unless a thief made that record.")
		} else {
			reasons = append(reasons, "Erasure "+id+" did not complete, so the values may be the ones that it was meant for.")
		}
	}
	return api.Errorf(api.Invalid, "the values of %q came to log %q after an erasure that you want applied, as far as any record says, and no earlier log shows when they were saved. %s\n"+
		"Start those logs' replicas, or give their latest copies. Otherwise ask the account service about each label, since its value may be a key that is in use. To keep the values, say --revive. "+
		"Only if it confirms that a current value is to go, first erase that label with --including-later, which exits with 3, and name that erasure with --erasure",
		labels, s.log.Name, strings.Join(reasons, " "))
}
