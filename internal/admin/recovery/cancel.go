package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A fill ends once, in a notice or in a cancellation. Publish and Cancel each first write the filled log's record of
// the verdict, which has only one version, so at most one of them goes on.

// decide records a verdict in a log unless that has one. It reports whether the log now has this one, and from which size.
// A sealed log refuses the record. That is no defeat, since it also refuses any notice that it lacks, so the two can no longer race.
func (r *Recovery) decide(ctx context.Context, log *layout.Log, v protocol.FillVerdict) (size kt.Size, won bool, _ error) {
	results, err := r.putTo(ctx, log, protocol.Record, []protocol.Item{protocol.RecordItem(protocol.TopicVerdict, log.ID(), []byte{byte(v)})})
	if err != nil {
		return 0, false, err
	}
	return results.Size, results.Each[0].Outcome != protocol.Differs, nil
}

var errCancelled = api.Errorf(api.Invalid, "this recovery was cancelled, and the old logs may have saved updates since. "+
	"To recover after all, stop them and the log that was filled, and recover to a log after it")

// checkVerdict fails if the target records a cancellation.
func (r *Recovery) checkVerdict(ctx context.Context) error {
	record, err := r.Read(ctx, r.Target.Name, protocol.TopicVerdict.Label(r.Target.ID()))
	if api.Is(err, api.NotFound) {
		return nil
	} else if err == nil && protocol.SaysCancelled(record) {
		return errCancelled
	}
	return err
}

// checkNotCancelled also heeds the erasure log, which is all that release 0.6.0 told of a cancellation.
func (r *Recovery) checkNotCancelled(ctx context.Context) error {
	if notice, err := r.readNotice(ctx, chain.TopicRecovery); notice != nil || err != nil {
		return err
	}
	filling, err := r.readNotice(ctx, protocol.TopicFilling)
	if err != nil {
		return err
	}
	if filling != nil && r.isReopened() {
		return errCancelled
	}
	return r.checkVerdict(ctx)
}

// isReopened reports whether the erasure log says that a log has been reopened since the target's fill began.
func (r *Recovery) isReopened() bool {
	return slices.ContainsFunc(r.earlier(), func(log *layout.Log) bool { return reopenedSince(r.Layout(), r.ErasureLog.Bases(), r.Target, log.Name) })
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
	closed, err := r.findClosed(ctx)
	if err == nil {
		err = r.checkCanReopen(ctx, closed)
	}
	if err != nil {
		return nil, err
	}
	for _, log := range closed {
		if log.silence != nil {
			return nil, fmt.Errorf("the recovery is cancelled, and log %q can run again. But %w", opened[0], log.errUnknown())
		}
		if err := r.reopen(ctx, log.Log); err != nil {
			return nil, err
		}
		opened = slices.Insert(opened, 0, log.Name)
	}
	return opened, nil
}

// closedLog is a log before the target that no seal or notice is known to have ended.
type closedLog struct {
	*layout.Log
	silence error // of a later log, which may hold such a notice
}

func (log closedLog) errUnknown() error {
	return fmt.Errorf("log %q stays closed, because %w. It may have recorded a notice, so start it and run this again. "+
		"If it is lost, add a log after it, and recover to that one with --lost", log.Name, log.silence)
}

// findClosed returns the newest first, since a log must run before it can say that it has no notice.
func (r *Recovery) findClosed(ctx context.Context) (closed []closedLog, _ error) {
	notices, err := r.published()
	if err != nil {
		return nil, err
	}
	for _, log := range slices.Backward(r.earlier()) {
		ending, err := r.Ending(ctx, log, r.Layout().After(log.Name))
		if ending == operator.Unended && !slices.ContainsFunc(notices, func(n *chain.Notice) bool { _, ended := n.End(log.ID()); return ended }) {
			closed = append(closed, closedLog{log, err})
		}
	}
	if len(closed) == 0 {
		return nil, api.Errorf(api.Invalid, "log %q has taken over, so there is no recovery to cancel", r.Target.Name)
	}
	return closed, nil
}

// checkCanReopen refuses a cancellation that is known not to lead back. Its verdict is final, and would take away the way on too.
func (r *Recovery) checkCanReopen(ctx context.Context, closed []closedLog) error {
	if closed[0].silence != nil {
		return closed[0].errUnknown()
	}
	filling, err := r.readNotice(ctx, protocol.TopicFilling)
	if err != nil {
		return err
	}
	for i, log := range closed {
		if filling != nil && slices.Contains(filling.Ends, chain.End{Log: log.ID()}) && i+1 < len(closed) && closed[i+1].silence != nil {
			return api.Errorf(api.Invalid, "the recovery gave log %q up as lost, and only that log can say that it has no notice which ends %q. Nothing was cancelled, so finish the recovery",
				log.Name, closed[i+1].Name)
		}
		if err := errStaysClosed(log.Log, r.witnessed(ctx, log.Log)); err != nil {
			return err
		}
	}
	return nil
}

func errStaysClosed(log *layout.Log, states []*protocol.WitnessState) error {
	if silent := lackingMajority(log, states); len(silent) > 0 {
		return api.Errorf(api.Unavailable, "log %q stays closed until most of its witnesses answer: start %s", log.Name, strings.Join(silent, ", "))
	}
	return nil
}

func (r *Recovery) reopen(ctx context.Context, log *layout.Log) error {
	if err := r.cancelFills(ctx, log); err != nil {
		return err
	}
	if err := errStaysClosed(log, r.setClosure(ctx, log, protocol.Open)); err != nil {
		return fmt.Errorf("the recovery is cancelled, but %w", err)
	}
	// A fill records itself before it closes a log. So this finds any that began meanwhile, and whose closure has just been undone.
	return r.cancelFills(ctx, log)
}

// cancelFills ends every fill of a log after one.
func (r *Recovery) cancelFills(ctx context.Context, log *layout.Log) error {
	bases, err := r.ErasureLog.ReadBases(ctx)
	if err != nil {
		return err
	}
	for _, later := range r.Layout().After(log.Name) {
		if err := r.cancelFill(ctx, log, later, bases); err != nil {
			return err
		}
	}
	return nil
}

// cancelFill ends the fill of a later log, if that has had one.
func (r *Recovery) cancelFill(ctx context.Context, log, later *layout.Log, bases []Basis) error {
	noted := func(says func(Basis) bool) bool {
		return slices.ContainsFunc(bases, func(b Basis) bool { return b.ID == later.ID() && says(b) })
	}
	_, err := r.Read(ctx, later.Name, protocol.TopicFilling.Label(later.ID()))
	if err != nil && !api.Is(err, api.NotFound) {
		return err
	} else if err != nil && !noted(func(b Basis) bool { return b.Began > 0 }) {
		return nil
	}
	size, won, err := r.decide(ctx, later, protocol.FillCancelled)
	if err != nil {
		return err
	} else if !won {
		return api.Errorf(api.Invalid, "log %q has begun to record its notice, so it is too late to cancel: finish that recovery", later.Name)
	}
	if noted(func(b Basis) bool { return b.Reopened == log.Name && b.Ended > 0 }) {
		return nil
	}
	if size, err = r.outwaitBatches(ctx, later, size); err != nil {
		return err
	}
	// The note also ends a fill that was killed, so that later erasures count as having reached its copies.
	note := Basis{Log: later.Name, ID: later.ID(), Reopened: log.Name, Ended: r.now(), FilledBy: size}
	if i := slices.IndexFunc(bases, func(b Basis) bool { return b.ID == later.ID() && b.FilledBy > 0 }); i >= 0 {
		note.Ended, note.FilledBy = bases[i].Ended, bases[i].FilledBy
	}
	return r.ErasureLog.Note(ctx, note)
}

// outwaitBatches takes a size at which a log has the verdict that cancels its fill, and returns one after which it takes no copy.
// A batch that a replica checked before the verdict may still be on its way to the sequencers, unless the fill has finished.
func (r *Recovery) outwaitBatches(ctx context.Context, log *layout.Log, decided kt.Size) (kt.Size, error) {
	if p, err := r.loadProgress(log); err == nil && p.Notice != nil {
		return decided, nil
	}
	size, policy := decided+protocol.CheckWindow, retry.Policy{Pause: log.Period, Patience: patience, If: retry.Passing}
	return size, retry.Run(ctx, r.Host, policy, func(int) error {
		if sealed, err := r.IsSealed(ctx, log); sealed || err != nil {
			return err
		}
		_, err := r.HeadAt(ctx, log, size)
		return err
	})
}

// endCancelledFills repeats each cancellation that release 0.6.0 made of an unfinished fill. It noted no end, so every later erasure counted as missed.
// That stays so while the filled log is silent.
func (r *Recovery) endCancelledFills(ctx context.Context) error {
	bases := r.ErasureLog.Bases()
	for _, log := range r.Layout().Logs {
		for _, later := range r.Layout().After(log.Name) {
			if len(later.Cells) == 0 || !reopenedSince(r.Layout(), bases, later, log.Name) || slices.ContainsFunc(bases, func(b Basis) bool { return b.ID == later.ID() && b.FilledBy > 0 }) {
				continue
			}
			if ending, err := r.Ending(ctx, log, []*layout.Log{later}); err != nil || ending != operator.Unended {
				continue
			}
			if err := r.cancelFill(ctx, log, later, bases); err != nil {
				return err
			}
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
