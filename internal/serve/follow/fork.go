package follow

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/serve/lease"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// A signed head that the log lacks must halt it. So a replica goes on showing its head to the
// sequencers, whatever else it is doing, and does not give that head up for a log that may lack it.

var errRejoined = errors.New("a source extends this replica's head after all")

// report shows the sequencers this replica's head whenever it stands still. If they were
// restored from a backup and lack it, that halts the log.
func (f *Follower) report(ctx context.Context) error {
	for {
		before := f.State()
		if err := host.Sleep(ctx, f.env.Host, f.reportInterval()); err != nil {
			return err
		}
		now := f.State()
		if now.Head.Size == 0 || now.Sealed || now.Head.Size != before.Head.Size {
			continue
		}
		if _, err := ToLeader(ctx, f, protocol.Report, &now.Head, callLimit); err != nil {
			f.env.Logger.Debug("head not reported", "error", err)
		}
	}
}

// ShowLeader passes on a signed head that this replica lacks. It sends one at a time and drops the
// rest, since a replica that merely lags may be shown the same head by all its phones.
func (f *Follower) ShowLeader(ctx context.Context, head kt.SignedRoot) error {
	if f.showing.Swap(true) {
		return nil
	}
	head.Signature = slices.Clone(head.Signature)
	var verdict error
	done := make(chan struct{})
	f.env.Host.Go(func() { // the phone is not kept waiting while each silent sequencer is tried
		_, verdict = ToLeader(context.WithoutCancel(ctx), f, protocol.Report, &head, 2*callLimit)
		f.showing.Store(false)
		close(done)
	})
	if err := f.env.Host.Wait(ctx, done, lease.AskLimit); err != nil {
		return err
	}
	return verdict
}

// reportInterval grows along the layout, since every head stands still when the leader is lost.
func (f *Follower) reportInterval() time.Duration {
	const promptCells = 16
	place := f.Place()
	if place.Votes() {
		return 2 * place.Log.Period
	}
	return 2 * place.Log.Period * time.Duration(1+slices.Index(place.Log.Cells, place.Own())/promptCells)
}

// audit asks the replicas in turn for a proof about the head held here. Both results are false if
// none has gone further.
func (l *life) audit(ctx context.Context) (extended, forked bool) {
	held := l.State().Head
	if held.Size == 0 {
		return true, false
	}
	for range l.Place().Log.Replicas() {
		if seen, err := l.auditor.Follow(ctx, held); err == nil && (len(seen.Fork) > 0 || seen.Head.Size > held.Size) {
			return len(seen.Fork) == 0, len(seen.Fork) > 0
		}
	}
	return false, false
}

// markForked stops serving and voting. An epoch is not signed, so it may be the sources that are
// wrong, and the replica keeps asking them.
func (l *life) markForked() {
	if state := l.State(); state.Phase != protocol.Forked {
		l.env.Logger.Error("the feed does not extend the signed head that this replica holds", "size", state.Head.Size)
	}
	l.update(func(s *protocol.ReplicaState) {
		s.Phase, s.Voting = protocol.Forked, false
		l.view.Store(nil)
	})
}
