package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// An erasure is repeated if it failed, if a fill lacked it, or by mistake. Someone may have saved a value under the label since.
// So a repeat gives up only a value that an earlier erasure is shown to cover, and the replicas keep any other.

// LateErasure is an erasure of one label that a fill lacked.
type LateErasure struct {
	ID    string
	Fill  string  // the log that was filled
	Began kt.Size // a size that it had when the erasure began, or zero
	// Reach returns a size up to which the erasure is sure to cover the label's versions in a log.
	Reach func(log string) kt.Size
	// Redundant says that it was meant for no more than another erasure of the label.
	Redundant bool
}

// Repeat is the plan for erasing labels that an earlier erasure has named.
type Repeat struct {
	Spared operator.Spared
	// Later has the labels whose current value may have been saved after that erasure. Spared keeps those values.
	Later [][]byte
	// Unsparable has those of them whose value may also be the erased one. The plan must not be used unless it is empty.
	Unsparable [][]byte
}

// PlanRepeat plans the repeat of some labels' erasures. The erasure log must have been read.
func (r *Recovery) PlanRepeat(ctx context.Context, labels [][]byte) (*Repeat, error) {
	fills, err := r.fills()
	if err != nil {
		return nil, err
	}
	p := repeatPlanner{Recovery: r, fills: fills, logs: r.since(r.Layout().Logs[0].Name)}
	if len(fills) > 0 {
		p.fill.Basis = fills[len(fills)-1]
		if err := r.checkSoleHome(ctx, p.fill.Basis); err != nil {
			return nil, err
		}
		if p.fill, err = r.readFill(ctx, p.fill.Basis); err != nil {
			return nil, err
		}
		p.logs = r.since(p.fill.Log)
	}
	repeat := &Repeat{Spared: operator.Spared{}}
	for batch := range slices.Chunk(labels, repeatsAtOnce) {
		if err := p.planBatch(ctx, batch, repeat); err != nil {
			return nil, err
		}
	}
	return repeat, nil
}

// repeatsAtOnce bounds the labels whose verified answers, of about 10 kB for each log, are in memory at once.
const repeatsAtOnce = 1024

// planBatch adds some labels to a plan.
func (p *repeatPlanner) planBatch(ctx context.Context, labels [][]byte, repeat *Repeat) error {
	if err := p.readFirsts(ctx, &p.fill, labels); err != nil {
		return err
	}
	histories, err := p.histories(ctx, p.logs, labels)
	if err != nil {
		return err
	}
	for i, log := range p.logs {
		if is, err := p.IsSealed(ctx, log); err != nil {
			return fmt.Errorf("log %q: %w", log.Name, err)
		} else if is {
			p.sealed = i + 1
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	each := make([]labelRepeat, len(labels))
	_ = host.Each(p.Host, len(labels), tracesAtOnce, func(i int) (err error) { // the first failure is the cause
		if each[i], err = p.plan(ctx, i, labels[i], histories[i]); err != nil {
			stop(err)
		}
		return nil
	})
	for i, label := range labels {
		if repeat.Spared[string(label)] = each[i].Sparing; each[i].later {
			repeat.Later = append(repeat.Later, label)
		}
		if each[i].later && !each[i].sparable {
			repeat.Unsparable = append(repeat.Unsparable, label)
		}
	}
	return context.Cause(ctx)
}

// repeatPlanner has what the labels of one repeat share.
type repeatPlanner struct {
	*Recovery
	fills  []Basis
	fill   recordedFill  // the last, or zero
	logs   []*layout.Log // those in which a label may live, oldest first
	sealed int           // how many of them are
}

// labelRepeat is a Repeat for one label.
type labelRepeat struct {
	operator.Sparing
	later, sparable bool
}

// plan takes the i-th label, and its greatest version in each log.
func (p *repeatPlanner) plan(ctx context.Context, i int, label []byte, greatest []*kt.Found) (l labelRepeat, err error) {
	missed := slices.DeleteFunc(p.ErasureLog.MissedOf(label, p.fills), func(e LateErasure) bool { return e.Redundant })
	if len(missed) > 0 {
		l.later = p.mayFollowFill(i, missed, greatest)
	} else if l.later, err = p.hasUncoveredValue(ctx, label, greatest); err != nil {
		return l, err
	}
	first := max(p.sealed, slices.IndexFunc(greatest, isHome)) // the logs that the label has left hold no current value
	if l.later {
		if first, l.sparable = originOf(greatest, p.sealed); l.sparable {
			l.sparable, l.Copied, err = p.isLater(ctx, i, p.logs[first], label, greatest[first], len(missed) > 0)
		}
		if l.sparable && first < p.sealed {
			l.Sealed, err = p.headsBefore(ctx, p.logs[first:p.sealed], label, greatest[first:])
			first = p.sealed
		}
	}
	for k, log := range p.logs[first:] {
		if l.Logs = append(l.Logs, log.Name); !l.later && isLive(greatest[first+k]) {
			l.Unless = append(l.Unless, greatest[first+k].Opening)
		}
	}
	return l, err
}

// mayFollowFill reports whether the i-th label has a value that is not just the last fill's copy of one that it should have left out.
func (p *repeatPlanner) mayFollowFill(i int, missed []LateErasure, greatest []*kt.Found) bool {
	traced := slices.Contains(p.logs, p.fill.log) // or else a log that has gone may have had a later value
	spares := func(e LateErasure) bool { return !p.fill.copiedOnlyBefore(e) }
	changed := slices.ContainsFunc(greatest, hasChanged)
	return slices.ContainsFunc(greatest, isLive) && (changed || !traced || !p.fill.wrote(p.fill.first[i]) || slices.ContainsFunc(missed, spares))
}

// hasUncoveredValue reports whether a label has a current value that no erasure was meant for.
// A mover's copy is judged by the version that it was made from.
func (p *repeatPlanner) hasUncoveredValue(ctx context.Context, label []byte, greatest []*kt.Found) (bool, error) {
	for i, found := range greatest {
		if !isLive(found) || i > 0 && isLive(greatest[i-1]) && greatest[i-1].Opening == found.Opening {
			continue
		}
		origin := i
		for origin > 0 && lastValueOf(greatest[origin]) == 0 && !isHome(greatest[origin-1]) && greatest[origin-1].Version > 0 {
			origin--
		}
		last, err := p.readLastValue(ctx, p.logs[origin], label, greatest[origin])
		if err != nil || !p.ErasureLog.GivesUp(p.logs[origin].Name, label, last.entry, last.added) {
			return true, err
		}
	}
	return false, nil
}

// checkSoleHome fails if labels may live in a log before the one that was filled. The rest of this file reads only the filled
// log and those after it, so it would take a stale copy for a label's current value.
func (r *Recovery) checkSoleHome(ctx context.Context, fill Basis) error {
	of := &Recovery{Operator: r.Operator, Target: r.Layout().Log(fill.Log), ErasureLog: r.ErasureLog}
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

// isLater reports whether the i-th label's last value in its log of origin is sure to be later than its erasures, and if so, whether it may be a copy.
// missed says that a fill lacked one of them.
func (p *repeatPlanner) isLater(ctx context.Context, i int, origin *layout.Log, label []byte, greatest *kt.Found, missed bool) (later, copied bool, _ error) {
	last, err := p.readLastValue(ctx, origin, label, greatest)
	switch {
	case err != nil:
		return false, false, err
	case p.ErasureLog.Covers(origin.Name, label, last.entry, func() time.Time { return last.added }):
		return false, false, nil
	case last.version > 0:
		return true, false, nil
	case origin.Name != p.fill.Log: // a first version is a sign-up, unless it may have come from a log that has gone
		later = origin.Predecessor == "" || len(p.Layout().Log(origin.Predecessor).Cells) > 0
	default: // the fill and the abandoned log's movers had stopped before the notice was recorded
		notice, err := p.AdditionsAt(ctx, origin, greatest.View.Size(), 0, chain.TopicRecovery.Label(p.fill.ID))
		if err != nil {
			return false, false, err
		}
		later = notice[0].Found && last.entry > notice[0].Entry
	}
	if later {
		return true, false, nil
	}
	// A copy is later too if the fill that wrote it had every erasure, or if no erasure can have left its value behind.
	leftBehind := len(p.failedBefore(origin.Name, label)) > 0
	return !missed && (!leftBehind || origin.Name == p.fill.Log && p.fill.wrote(p.fill.first[i])), true, nil
}

// headsBefore takes a label's greatest versions in some logs, and returns each log's last head before the label's last value.
func (r *Recovery) headsBefore(ctx context.Context, logs []*layout.Log, label []byte, greatest []*kt.Found) (map[string]protocol.Moment, error) {
	heads := map[string]protocol.Moment{}
	for i, log := range logs {
		saved, err := r.savedAt(ctx, log, label, greatest[i])
		if err != nil {
			return nil, err
		}
		size := saved.Size() - 1
		head, err := r.HeadAt(ctx, log, size)
		if err != nil {
			return nil, err
		}
		heads[log.Name] = protocol.Moment{Size: size, Time: head.Timestamp}
	}
	return heads, nil
}

// savedAt returns the entry in which a label's last value in a log was saved. An earlier repeat may have written it again since,
// in one entry with a mark of erasure, which a sealed log may no longer show.
func (r *Recovery) savedAt(ctx context.Context, log *layout.Log, label []byte, greatest *kt.Found) (kt.Position, error) {
	last := lastValueOf(greatest)
	added, err := r.EntryOf(ctx, log, greatest.View.Size(), label, last)
	if err == nil && added.First > 0 && added.First == last-1 && added.Erased {
		added, err = r.EntryOf(ctx, log, greatest.View.Size(), label, added.First-1)
	}
	if err != nil {
		return 0, err
	}
	return added.Entry, nil
}

// isLive reports whether a label's greatest version in a log is a user's value.
func isLive(greatest *kt.Found) bool {
	value, _ := chain.ParseValue(greatest.Value) // a replica has checked the envelope
	return !greatest.Absent && value.Kind == chain.KindUser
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

// originOf takes a label's greatest version in each of some logs, and how many of those logs are sealed. It returns the place of the first log that has the current value.
// That value is not sparable unless it lives in a running log, and no later log has a rival copy.
func originOf(greatest []*kt.Found, sealed int) (origin int, sparable bool) {
	for i, found := range greatest {
		if hasChanged(found) {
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

// hasChanged reports whether a log has given a label a second value, given its greatest version there.
func hasChanged(greatest *kt.Found) bool {
	return !greatest.Absent && greatest.Version > 0 && lastValueOf(greatest) > 0
}

// recordedFill is what a filled log says of its fill.
type recordedFill struct {
	Basis
	log   *layout.Log
	from  kt.Position         // the entry after which the fill wrote its copies
	ends  map[string]kt.Size  // of the logs that it read, by name
	first []operator.Addition // of the labels of one batch
}

func (r *Recovery) readFill(ctx context.Context, b Basis) (recordedFill, error) {
	f := recordedFill{Basis: b, log: r.Layout().Log(b.Log), ends: map[string]kt.Size{}}
	if len(f.log.Cells) == 0 { // so it says nothing
		return f, nil
	}
	added, err := r.Additions(ctx, f.log, 0, protocol.TopicFilling.Label(b.ID))
	if err != nil {
		return f, fmt.Errorf("log %q: %w", b.Log, err)
	}
	heads, err := parseNoticeRecord(added[0].Value)
	if err != nil {
		return f, fmt.Errorf("log %q has no record of its fill: %w", b.Log, err)
	}
	for _, log := range r.Layout().Logs {
		if end, _ := heads.End(log.ID()); slices.Contains(b.Read, log.Name) || slices.Contains(b.Abandoned, log.Name) {
			f.ends[log.Name] = end.Size
		}
	}
	f.from = added[0].Entry
	return f, nil
}

// readFirsts reads the first versions of some labels in a filled log, if there is one and it can say.
func (r *Recovery) readFirsts(ctx context.Context, f *recordedFill, labels [][]byte) (err error) {
	if f.log == nil || len(f.log.Cells) == 0 {
		return nil
	}
	if f.first, err = r.Additions(ctx, f.log, 0, labels...); err != nil {
		return fmt.Errorf("log %q: %w", f.Log, err)
	}
	return nil
}

// wrote reports whether a first version is the fill's copy, and not a mover's or a sign-up.
func (f *recordedFill) wrote(first operator.Addition) bool {
	return first.Found && first.Entry > f.from && (f.FilledBy == 0 || first.Entry.Size() <= f.FilledBy)
}

// copiedOnlyBefore reports whether every value that the fill can have copied is older than an erasure.
// If an earlier fill lacked that too, the owner may have saved between the two.
func (f *recordedFill) copiedOnlyBefore(e LateErasure) bool {
	for log, size := range f.ends {
		if size > e.Reach(log) && e.Began < f.from.Size() {
			return false
		}
	}
	return e.Fill == f.Log
}
