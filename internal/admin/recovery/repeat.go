package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// An erasure that a fill lacked is made up for by erasing its labels again. That destroys every value of a label, though
// its owner may have saved one since. So the operator is first told of each current value that the late erasure may not cover.

// LateErasure is an erasure of one label that a fill lacked.
type LateErasure struct {
	ID      string
	Fill    string // the log that was filled
	Started kt.Timestamp
	// EndIn returns the head at which a log had erased the label, or zero if it did not take the erasure.
	EndIn func(log string) protocol.Moment
}

// SavedSince returns those of some labels that a late erasure named, and whose current value may have been saved after it.
// The trail must have been read. It asks no log unless there is such an erasure.
func (r *Recovery) SavedSince(ctx context.Context, labels [][]byte) (saved [][]byte, _ error) {
	fills, err := r.fills()
	labels = slices.DeleteFunc(slices.Clone(labels), func(label []byte) bool { return len(r.Trail.MissedOf(label, fills)) == 0 })
	if err != nil || len(labels) == 0 {
		return nil, err
	}
	if err := r.checkSoleHome(ctx, fills[len(fills)-1]); err != nil {
		return nil, err
	}
	last, err := r.readFill(ctx, fills[len(fills)-1], labels)
	if err != nil {
		return nil, err
	}
	logs := r.since(last.Log)
	histories, err := r.histories(ctx, logs, labels)
	if err != nil {
		return nil, err
	}
	traced := slices.Contains(logs, last.log) // or else a log that has gone may have had a later value
	for i, label := range labels {
		spares := func(e LateErasure) bool { return !last.copiedOnlyBefore(e) }
		live, changed := judgeHistory(histories[i])
		if live && (changed || !traced || !last.wrote(last.first[i]) || slices.ContainsFunc(r.Trail.MissedOf(label, fills), spares)) {
			saved = append(saved, label)
		}
	}
	return saved, nil
}

// checkSoleHome fails if labels may live in a log before the one that was filled. The rest of this file reads only the filled
// log and those after it, so it would take a stale copy for a label's current value.
func (r *Recovery) checkSoleHome(ctx context.Context, fill Basis) error {
	of := &Recovery{Operator: r.Operator, Target: r.Layout().Log(fill.Log), Trail: r.Trail}
	cancelled := api.Errorf(api.Invalid, "the recovery to log %q was cancelled, so its copies do not show which values are later. "+
		"Erase the labels that are to go with --including-later. To keep the others' current values, run 'keyferry erasures --withdraw ID'. "+
		"Their earlier values then stay readable, unless you first stop the logs and fill a further one with 'keyferry recover --erasure ID'", fill.Log)
	if of.isReopened() {
		return cancelled
	} else if len(of.Target.Cells) == 0 {
		return nil
	}
	if err := of.checkVerdict(ctx); errors.Is(err, errCancelled) {
		return cancelled
	} else if err != nil {
		return fmt.Errorf("log %q: %w", fill.Log, err)
	}
	if inCharge, err := r.HasTakenOver(ctx, of.Target); inCharge || err != nil {
		return err
	}
	return r.checkStopped(ctx, fill.Abandoned...)
}

// since returns a log and those after it, but none up to the last that has lost its cells.
func (r *Recovery) since(first string) (logs []*layout.Log) {
	for _, log := range append([]*layout.Log{r.Layout().Log(first)}, r.Layout().After(first)...) {
		if logs = append(logs, log); len(log.Cells) == 0 {
			logs = nil
		}
	}
	return logs
}

// histories returns each label's greatest version in each of some logs.
func (r *Recovery) histories(ctx context.Context, logs []*layout.Log, labels [][]byte) ([][]*kt.Found, error) {
	histories := make([][]*kt.Found, len(labels))
	for _, log := range logs {
		found, err := r.Greatest(ctx, log, labels...)
		if err != nil {
			return nil, fmt.Errorf("log %q: %w", log.Name, err)
		}
		for i := range labels {
			histories[i] = append(histories[i], found[i])
		}
	}
	return histories, nil
}

// Spare plans the repeat of an erasure that keeps later values. It gives up a current value only if a late erasure is shown to
// cover it. Any other is either spared, as one that is saved meanwhile will be, or named in unsparable. The trail must have been read.
func (r *Recovery) Spare(ctx context.Context, labels [][]byte) (spared move.Spared, unsparable [][]byte, _ error) {
	fills, err := r.fills()
	if err != nil {
		return nil, nil, err
	}
	if i := slices.IndexFunc(labels, func(label []byte) bool { return len(fills) == 0 || !r.Trail.Names(label) }); i >= 0 {
		return nil, nil, api.Errorf(api.Invalid, "no erasure that a recovery may have lacked names %q", labels[i])
	}
	fill := fills[len(fills)-1]
	if err := r.checkSoleHome(ctx, fill); err != nil {
		return nil, nil, err
	}
	logs := r.since(fill.Log)
	// In this order, a value that SavedSince does not name was already current in the histories.
	histories, errHistories := r.histories(ctx, logs, labels)
	saved, errSaved := r.SavedSince(ctx, labels)
	if err := cmp.Or(errHistories, errSaved); err != nil {
		return nil, nil, err
	}
	mayBeLater := map[string]bool{}
	for _, label := range saved {
		mayBeLater[string(label)] = true
	}
	sealed := 0
	for i, log := range logs {
		if is, err := r.IsSealed(ctx, log); err != nil {
			return nil, nil, fmt.Errorf("log %q: %w", log.Name, err)
		} else if is {
			sealed = i + 1
		}
	}
	spared = move.Spared{}
	for i, label := range labels {
		sparing, first, sparable := move.Sparing{}, sealed, true
		switch live, _ := judgeHistory(histories[i]); {
		case !live: // a failed run may have left the erased value last in an earlier log, just before its tombstone
			first = max(first, slices.IndexFunc(histories[i], isHome))
		case !mayBeLater[string(label)] && len(r.Trail.MissedOf(label, fills)) > 0:
			for _, found := range histories[i] {
				if !found.Absent {
					sparing.Unless = append(sparing.Unless, found.FirstCommitment)
				}
			}
			sparable = slices.ContainsFunc(histories[i], isHome)
		default:
			if first, sparable = originOf(histories[i], sealed); sparable {
				sparable, err = r.isLater(ctx, fill, logs[first], label, histories[i][first])
			}
			if sparable && first < sealed {
				sparing.Sealed, err = r.headsBefore(ctx, logs[first:sealed], label, histories[i][first:])
				first = sealed
			}
		}
		if err != nil {
			return nil, nil, err
		} else if !sparable {
			unsparable = append(unsparable, label)
		}
		for _, log := range logs[first:] {
			sparing.Logs = append(sparing.Logs, log.Name)
		}
		spared[string(label)] = sparing
	}
	return spared, unsparable, nil
}

// isLater reports whether a label's last value in its log of origin is sure to be later than the erasures that the fills lacked.
func (r *Recovery) isLater(ctx context.Context, fill Basis, origin *layout.Log, label []byte, greatest *kt.Found) (bool, error) {
	last, err := r.readLastValue(ctx, origin, label, greatest)
	switch {
	case err != nil || r.Trail.Covers(origin.Name, label, last.entry, func() time.Time { return last.added }):
		return false, err
	case last.version > 0:
		return true, nil
	case origin.Name != fill.Log: // a first version is a sign-up, unless it may have come from a log that has gone
		return len(r.Layout().Log(origin.Predecessor).Cells) > 0, nil
	default: // the fill and the abandoned log's movers had stopped before the notice was recorded
		notice, err := r.AdditionsAt(ctx, origin, greatest.View.Size(), 0, chain.TopicRecovery.Label(fill.ID))
		return err == nil && notice[0].Found && last.entry > notice[0].Entry, err
	}
}

// headsBefore takes a label's greatest versions in some logs, and returns each log's last head before the label's last value.
func (r *Recovery) headsBefore(ctx context.Context, logs []*layout.Log, label []byte, greatest []*kt.Found) (map[string]protocol.Moment, error) {
	heads := map[string]protocol.Moment{}
	for i, log := range logs {
		added, err := r.AdditionsAt(ctx, log, greatest[i].View.Size(), lastValueOf(greatest[i]), label)
		if err != nil {
			return nil, err
		}
		size := added[0].Entry.Size() - 1
		head, err := r.HeadAt(ctx, log, size)
		if err != nil {
			return nil, err
		}
		heads[log.Name] = protocol.Moment{Size: size, Time: head.Timestamp}
	}
	return heads, nil
}

// lastValueOf takes a label's greatest version in a log where it has had a value, and returns the last that is no tombstone.
func lastValueOf(greatest *kt.Found) kt.Version {
	if isHome(greatest) {
		return greatest.Version
	}
	return greatest.Version - 1
}

// isHome reports whether a label's greatest version in a log shows that it lives there.
func isHome(greatest *kt.Found) bool {
	value, _ := chain.ParseValue(greatest.Value) // a replica has checked the envelope
	return !greatest.Absent && value.Kind != chain.KindTombstone
}

// originOf takes the same as judgeHistory, and how many of those logs are sealed. It returns the place of the first log that has the current value.
// That value is not sparable unless it lives in a running log, and no later log has a rival copy.
func originOf(greatest []*kt.Found, sealed int) (origin int, sparable bool) {
	for i, found := range greatest {
		if _, changed := judgeHistory(greatest[i : i+1]); changed {
			origin = i
		}
		if isHome(found) {
			rival := func(later *kt.Found) bool { return !later.Absent && !bytes.Equal(later.Value, found.Value) }
			return origin, i >= sealed && !slices.ContainsFunc(greatest[i+1:], rival)
		}
		if found.Absent || found.Version == 0 { // it never had a value there
			origin = i + 1
		}
	}
	return origin, false
}

// judgeHistory takes a label's greatest version in the filled log and in each later one. It reports whether
// the label has a value now, and whether any of those logs has given it a second one.
func judgeHistory(greatest []*kt.Found) (live, changed bool) {
	for _, found := range greatest {
		switch value, _ := chain.ParseValue(found.Value); { // a replica has checked the envelope
		case found.Absent:
		case value.Kind == chain.KindTombstone:
			live, changed = true, changed || found.Version > 1
		default:
			live, changed = value.Kind == chain.KindUser, changed || found.Version > 0
		}
	}
	return live, changed
}

// recordedFill is what a filled log says of its fill.
type recordedFill struct {
	Basis
	log   *layout.Log
	from  kt.Position        // the entry after which the fill wrote its copies
	ends  map[string]kt.Size // of the logs that it read, by name
	first []move.Addition    // of some labels
}

func (r *Recovery) readFill(ctx context.Context, b Basis, labels [][]byte) (*recordedFill, error) {
	f := &recordedFill{Basis: b, log: r.Layout().Log(b.Log), ends: map[string]kt.Size{}}
	if len(f.log.Cells) == 0 { // so it says nothing
		return f, nil
	}
	added, err := r.Additions(ctx, f.log, 0, append([][]byte{protocol.TopicFilling.Label(b.ID)}, labels...)...)
	if err != nil {
		return nil, fmt.Errorf("log %q: %w", b.Log, err)
	}
	heads, err := parseNoticeRecord(added[0].Value)
	if err != nil {
		return nil, fmt.Errorf("log %q has no record of its fill: %w", b.Log, err)
	}
	for _, log := range r.Layout().Logs {
		if end, _ := heads.End(log.ID()); slices.Contains(b.Read, log.Name) || slices.Contains(b.Abandoned, log.Name) {
			f.ends[log.Name] = end.Size
		}
	}
	f.from, f.first = added[0].Entry, added[1:]
	return f, nil
}

// wrote reports whether a first version is the fill's copy, and not a mover's or a sign-up.
func (f *recordedFill) wrote(first move.Addition) bool {
	return first.Found && first.Entry > f.from && (f.FilledBy == 0 || first.Entry.Size() <= f.FilledBy)
}

// copiedOnlyBefore reports whether every value that the fill can have copied is older than an erasure.
// If an earlier fill lacked that too, the owner may have saved between the two.
func (f *recordedFill) copiedOnlyBefore(e LateErasure) bool {
	for log, size := range f.ends {
		if size > e.EndIn(log).Size && (f.Began == 0 || e.Started < f.Began) {
			return false
		}
	}
	return e.Fill == f.Log
}
