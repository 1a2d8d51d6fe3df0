package recovery

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A fill ends once, in a notice or in a cancellation. Publish and Cancel each first write the filled log's record of
// the verdict, which has only one version, so at most one of them goes on.

// topicVerdict concerns no phone, and neither a seal nor a recovery carries it on.
const topicVerdict chain.Topic = "fill-verdict"

// verdict is that record's only byte. A later format takes other numbers.
type verdict byte

const (
	published verdict = iota + 1
	cancelled
)

// decide records a verdict in a log unless that has one. It reports whether the log now has this one, and from which size.
// A sealed log refuses the record. That is no defeat, since it also refuses any notice that it lacks, so the two can no longer race.
func (r *Recovery) decide(ctx context.Context, log *layout.Log, v verdict) (size kt.Size, won bool, _ error) {
	results, err := r.putTo(ctx, log, protocol.Record, []protocol.Item{protocol.RecordItem(topicVerdict, log.ID(), []byte{byte(v)})})
	if err != nil {
		return 0, false, err
	}
	return results.Size, results.Each[0].Outcome != protocol.Differs, nil
}

var errCancelled = api.Errorf(api.Invalid, "this recovery was cancelled, and the old logs may have saved updates since. "+
	"To recover after all, stop them and the log that was filled, and recover to a log after it")

// checkVerdict fails if the target records a cancellation.
func (r *Recovery) checkVerdict(ctx context.Context) error {
	record, err := r.Read(ctx, r.Target.Name, topicVerdict.Label(r.Target.ID()))
	if api.Is(err, api.NotFound) {
		return nil
	} else if err == nil && !bytes.Equal(record, []byte{byte(published)}) {
		return errCancelled
	}
	return err
}

// checkNotCancelled also heeds the trail, which is all that release 0.6.0 told of a cancellation.
func (r *Recovery) checkNotCancelled(ctx context.Context) error {
	if notice, err := r.readNotice(ctx, chain.TopicRecovery); notice != nil || err != nil {
		return err
	}
	filling, err := r.readNotice(ctx, protocol.TopicFilling)
	if err != nil {
		return err
	}
	reopened := func(log *layout.Log) bool { return reopenedSince(r.Layout(), r.Trail.Bases(), r.Target, log.Name) }
	if filling != nil && slices.ContainsFunc(r.earlier(), reopened) {
		return errCancelled
	}
	return r.checkVerdict(ctx)
}

// cancellation names a note of one, for Basis.Follows.
func (b Basis) cancellation() string { return fmt.Sprintf("%x/%s/%d", b.ID, b.Reopened, b.Ended) }

// reopenedSince reports whether a log has been reopened since the fill of a target began. Release 0.6.0 may have noted that under any later log.
func reopenedSince(cluster *layout.Cluster, bases []Basis, target *layout.Log, log string) bool {
	return slices.ContainsFunc(bases, func(note Basis) bool {
		concerns := note.ID == target.ID() || slices.ContainsFunc(cluster.After(target.Name), func(l *layout.Log) bool { return l.ID() == note.ID })
		follows := func(fill Basis) bool {
			return fill.ID == target.ID() && slices.Contains(fill.Follows, note.cancellation())
		}
		return note.Reopened == log && concerns && !slices.ContainsFunc(bases, follows)
	})
}

// Cancel opens the logs before the target again at their witnesses, and returns their names. It leaves out any that a seal or a notice has ended.
// No fill that has left one of them can be finished afterwards.
func (r *Recovery) Cancel(ctx context.Context) (opened []string, _ error) {
	notices, err := r.published()
	if err != nil {
		return nil, err
	}
	// The newest goes first, since a log must run before it can say that it has no notice.
	for _, log := range slices.Backward(r.earlier()) {
		ending, err := r.Ending(ctx, log, r.Layout().After(log.Name))
		if ending != move.Unended || slices.ContainsFunc(notices, func(n *chain.Notice) bool { _, ended := n.End(log.ID()); return ended }) {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("log %q stays closed, because %w. It may have recorded a notice, so start it and run this again. "+
				"If it is lost, add a log after it, and recover to that one with --lost", log.Name, err)
		}
		if err := r.reopen(ctx, log); err != nil {
			return nil, err
		}
		opened = slices.Insert(opened, 0, log.Name)
	}
	if len(opened) == 0 {
		return nil, api.Errorf(api.Invalid, "log %q has taken over, so there is no recovery to cancel", r.Target.Name)
	}
	return opened, nil
}

func (r *Recovery) reopen(ctx context.Context, log *layout.Log) error {
	if err := r.cancelFills(ctx, log); err != nil {
		return err
	}
	if silent := lackingMajority(log, r.setClosure(ctx, log, protocol.Open)); len(silent) > 0 {
		return api.Errorf(api.Unavailable, "log %q stays closed until most of its witnesses answer: start %s", log.Name, strings.Join(silent, ", "))
	}
	// A fill records itself before it closes a log. So this finds any that began meanwhile, and whose closure has just been undone.
	return r.cancelFills(ctx, log)
}

// cancelFills ends every fill of a log after one.
func (r *Recovery) cancelFills(ctx context.Context, log *layout.Log) error {
	bases, err := r.Trail.ReadBases(ctx)
	if err != nil {
		return err
	}
	for _, later := range r.Layout().After(log.Name) {
		noted := func(says func(Basis) bool) bool {
			return slices.ContainsFunc(bases, func(b Basis) bool { return b.ID == later.ID() && says(b) })
		}
		_, err := r.Read(ctx, later.Name, protocol.TopicFilling.Label(later.ID()))
		if err != nil && !api.Is(err, api.NotFound) {
			return err
		} else if err != nil && !noted(func(b Basis) bool { return b.Began > 0 }) {
			continue
		}
		size, won, err := r.decide(ctx, later, cancelled)
		if err != nil {
			return err
		} else if !won {
			return api.Errorf(api.Invalid, "log %q has begun to record its notice, so it is too late to cancel: finish that recovery", later.Name)
		}
		if noted(func(b Basis) bool { return b.Reopened == log.Name && b.Ended > 0 }) {
			continue
		}
		// The note also ends a fill that was killed, so that later erasures count as having reached its copies.
		note := Basis{Log: later.Name, ID: later.ID(), Reopened: log.Name, Ended: r.now(), FilledBy: size}
		if i := slices.IndexFunc(bases, func(b Basis) bool { return b.ID == later.ID() && b.FilledBy > 0 }); i >= 0 {
			note.Ended, note.FilledBy = bases[i].Ended, bases[i].FilledBy
		}
		if err := r.Trail.Note(ctx, note); err != nil {
			return err
		}
	}
	return nil
}

// CheckReopened fails if a fill has abandoned a log, unless Cancel has since opened it. The operator's word can start a log
// that no witness holds closed, and the notice would then be published over whatever that saves.
func CheckReopened(cluster *layout.Cluster, bases []Basis, log string) error {
	for _, target := range slices.Backward(cluster.After(log)) {
		left := func(b Basis) bool {
			return b.ID == target.ID() && (slices.Contains(b.Abandoned, log) || slices.Contains(b.Dropped, log))
		}
		if slices.ContainsFunc(bases, left) && !reopenedSince(cluster, bases, target, log) {
			return api.Errorf(api.Invalid, "a recovery has left log %q for %q, which would lack whatever it saves. To go back to it, first run 'keyferry recover --to %[2]s --cancel'", log, target.Name)
		}
	}
	return nil
}
