package recovery

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// A recovery accounts for every account that it leaves erased. Either the chosen heads show the account as erased, or an erasure
// that still stands covers its value, or the operator has been shown its label and has accepted the loss.
// A thief can write or date any record, even in the operator's folder. So after a theft an erasure stands only if the operator names it.

// ledger has the accounts that a recovery would leave erased on no word of the operator's.
type ledger struct {
	lost     []string            // no erasure that stands covers their values
	disputed map[string][]string // by the ID of an erasure that the operator has not named
	inTarget bool                // the target already holds some lost account as erased
}

// checkAccounts refuses until the operator has decided about each of those accounts.
func (r *Recovery) checkAccounts(ctx context.Context, p *plan) error {
	l := &ledger{disputed: map[string][]string{}}
	for _, s := range p.sources {
		l.lost = slices.AppendSeq(l.lost, maps.Keys(s.missing))
	}
	if r.Stolen {
		if err := r.weighErasures(ctx, p, l); err != nil {
			return err
		}
	}
	var stakes []error
	for _, id := range slices.Sorted(maps.Keys(l.disputed)) {
		p.unasked = append(p.unasked, id)
		stakes = append(stakes, fmt.Errorf("the accounts at stake in %s are %q", id, sortedSet(l.disputed[id])))
	}
	if err := r.checkAsked(ctx, p); err != nil { // first, since a withdrawal changes which accounts are lost
		return errors.Join(err, errors.Join(stakes...))
	}
	return r.checkAccepted(l)
}

func sortedSet(labels []string) []string { return slices.Compact(slices.Sorted(slices.Values(labels))) }

// checkAccepted takes the operator's word only for exactly the accounts that are lost, so that none goes unseen.
func (r *Recovery) checkAccepted(l *ledger) error {
	labels := fmt.Sprintf("%q", sortedSet(l.lost))
	digest := fmt.Sprintf("%.8x", sha256.Sum256([]byte(labels)))
	if len(l.lost) == 0 || r.Accepted == digest {
		return nil
	}
	remedy := "Give copies of any log from before the loss, or put the missing records in erasures/. After a theft, give --backup too, and heads from before the theft."
	if l.inTarget {
		remedy += fmt.Sprintf(" Log %q has already erased some of them, and a recovery replaces nothing in its target. "+
			"To restore those, stop that log too, and recover --to a log after it, with a --head for each.", r.Target.Name)
	}
	return api.Errorf(api.Invalid, "the recovery would lack the current values of %s, and no erasure accounts for that, unless it was withdrawn. %s\n"+
		"To leave exactly these accounts erased until their owners save again, say --accept-loss %s", labels, remedy, digest)
}

// weighErasures follows each label that a recovery from a theft would leave erased, from the target back to the log that had its value.
func (r *Recovery) weighErasures(ctx context.Context, p *plan, l *ledger) error {
	marks, err := r.weighTarget(ctx, p, l)
	for _, s := range p.sources {
		err = cmp.Or(err, s.eachUser(func(v survivor, label []byte, record *store.Record) {
			last, valued := lastBeforeTombstone(record)
			_, copied := r.lastVersion(record)
			mark := marks[string(label)]
			if !valued || mark == weighedMark || mark == noMark && (!copied || s.counted(label)) {
				return
			}
			_, value, opens := s.openLast(label, record, last)
			switch isMark := bytes.Equal(value, erasedMark); {
			case isMark && last == 0:
				marks[string(label)] = max(mark, copiedMark)
				return
			case isMark: // the head vouches for the erasure, unless the operator has disowned that
				entry := record.Position(last - 1)
				if r.ErasureLog.Explains(s.log.Name, label, entry, v.timeOf(entry)) && !r.erased(s, v, label, record, last-1) {
					l.lost = append(l.lost, string(label))
				}
			case last == 0 && s.coveredCopies[string(label)]: // traceCopies has asked
			case mark != noMark || !opens || r.erased(s, v, label, record, last):
				lost := r.weigh(l, s.log.Name, label, record.Position(last), v.timeOf(record.Position(last)))
				l.inTarget = l.inTarget || lost && mark == copiedToTarget && opens
			}
			delete(marks, string(label))
		}))
	}
	return err
}

// markKind says how a later log holds a label as erased.
type markKind int

const (
	noMark         markKind = iota
	copiedMark              // as its first version, so an earlier log says whether a value was lost
	copiedToTarget          // likewise, in the target
	weighedMark             // after a value of its own
)

// weigh enters a version that stays erased in the ledger, unless the operator has named its erasure. It reports whether it is lost.
func (r *Recovery) weigh(l *ledger, log string, label []byte, entry kt.Position, added time.Time) (lost bool) {
	ids, _ := r.ErasureLog.Attempts(log, label, entry, added)
	if len(ids) == 0 {
		l.lost = append(l.lost, string(label))
	} else if !slices.ContainsFunc(ids, r.Wants) {
		for _, id := range ids {
			l.disputed[id] = append(l.disputed[id], string(label))
		}
	}
	return len(ids) == 0
}

// weighTarget returns the target's marks of erasure. It weighs those that replaced a value there, since no head of the target is trusted.
// It asks the target itself, because a thief's erasure need not have a record, or show in any copy.
func (r *Recovery) weighTarget(ctx context.Context, p *plan, l *ledger) (map[string]markKind, error) {
	marks := map[string]markKind{}
	if !p.running {
		return marks, nil
	}
	if used, err := r.HasLabels(ctx, r.Target); !used {
		return marks, err
	}
	state, err := r.targetState(ctx)
	if err != nil {
		return marks, err
	}
	var labels [][]byte
	if err := r.listTarget(ctx, protocol.ListErased, state.Head.Size, func(label []byte) { labels = append(labels, bytes.Clone(label)) }); err != nil {
		return marks, err
	}
	greatest, err := r.Greatest(ctx, r.Target, labels...)
	if err != nil {
		return marks, err
	}
	replaced := make([]original, len(labels))
	err = host.Each(r.Host, len(labels), tracesAtOnce, func(i int) (err error) {
		if before := *greatest[i]; before.Version > 0 {
			before.Version--
			replaced[i], err = r.readLastValue(ctx, r.Target, labels[i], &before)
		}
		return err
	})
	for i, label := range labels {
		if marks[string(label)] = copiedToTarget; greatest[i].Version > 0 {
			marks[string(label)] = weighedMark
			l.inTarget = r.weigh(l, r.Target.Name, label, replaced[i].entry, replaced[i].added) || l.inTarget
		}
	}
	return marks, err
}
