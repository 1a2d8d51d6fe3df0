package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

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
	last, err := r.readFill(ctx, fills[len(fills)-1], labels)
	if err != nil {
		return nil, err
	}
	histories, err := r.histories(ctx, r.since(last.Log), labels)
	if err != nil {
		return nil, err
	}
	for i, label := range labels {
		spares := func(e LateErasure) bool { return !last.copiedOnlyBefore(e) }
		if live, changed := judgeHistory(histories[i]); live && (changed || !last.wrote(last.first[i]) || slices.ContainsFunc(r.Trail.MissedOf(label, fills), spares)) {
			saved = append(saved, label)
		}
	}
	return saved, nil
}

// since returns a log and those after it.
func (r *Recovery) since(log string) []*layout.Log {
	return append([]*layout.Log{r.Layout().Log(log)}, r.Layout().After(log)...)
}

// histories returns each label's greatest version in each of some logs.
func (r *Recovery) histories(ctx context.Context, logs []*layout.Log, labels [][]byte) ([][]*kt.Found, error) {
	histories := make([][]*kt.Found, len(labels))
	for _, log := range logs {
		if len(log.Cells) == 0 {
			return nil, api.Errorf(api.Invalid, "log %q has left the cluster file", log.Name)
		}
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
		sparing, first := move.Sparing{}, sealed
		switch live, _ := judgeHistory(histories[i]); {
		case !live: // a failed run may have left the erased value last in an earlier log, just before its tombstone
			first = max(first, slices.IndexFunc(histories[i], isHome))
		case !mayBeLater[string(label)] && len(r.Trail.MissedOf(label, fills)) > 0:
			for _, found := range histories[i] {
				if !found.Absent {
					sparing.Unless = append(sparing.Unless, found.FirstCommitment)
				}
			}
			if !slices.ContainsFunc(histories[i], isHome) {
				unsparable = append(unsparable, label)
			}
		default:
			var sparable bool
			if first, sparable = originOf(histories[i], sealed); sparable && first == 0 {
				if sparable, err = r.followsFill(ctx, fill, label, histories[i][0]); err != nil {
					return nil, nil, err
				}
			}
			if !sparable {
				unsparable = append(unsparable, label)
			}
		}
		for _, log := range logs[first:] {
			sparing.Logs = append(sparing.Logs, log.Name)
		}
		spared[string(label)] = sparing
	}
	return spared, unsparable, nil
}

// followsFill reports whether a label's last value in a filled log came after the fill. A log that was receiving a move has earlier ones.
func (r *Recovery) followsFill(ctx context.Context, fill Basis, label []byte, greatest *kt.Found) (bool, error) {
	version := greatest.Version
	if !isHome(greatest) {
		version--
	}
	added, err := r.Additions(ctx, r.Layout().Log(fill.Log), version, label)
	return err == nil && fill.FilledBy > 0 && added[0].Entry.Size() > fill.FilledBy, err
}

// isHome reports whether a label's greatest version in a log shows that it lives there.
func isHome(greatest *kt.Found) bool {
	value, _ := chain.ParseValue(greatest.Value) // a replica has checked the envelope
	return !greatest.Absent && value.Kind != chain.KindTombstone
}

// originOf takes the same as judgeHistory, and how many of those logs are sealed. It returns the place of the log in which the current value was saved.
// A first version may be a copy of the very value that was erased, so it is not sparable. Nor is a value that was saved
// in a log which is now sealed, and so can only erase whole labels. Nor is one of which a later log has a rival copy.
func originOf(greatest []*kt.Found, sealed int) (origin int, sparable bool) {
	for i, found := range greatest {
		if _, changed := judgeHistory(greatest[i : i+1]); changed {
			origin, sparable = i, i >= sealed
		}
		if isHome(found) {
			rival := func(later *kt.Found) bool { return !later.Absent && !bytes.Equal(later.Value, found.Value) }
			return origin, sparable && !slices.ContainsFunc(greatest[i+1:], rival)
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
	if len(f.log.Cells) == 0 {
		return nil, api.Errorf(api.Invalid, "log %q has left the cluster file", b.Log)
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
