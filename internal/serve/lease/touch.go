package lease

import (
	"bytes"
	"context"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Touch says how far a server can be sure that no value has been erased, and no token key dropped, without its knowledge.
type Touch uint8

// The degrees of touch. Each of the last two needs a lease that was granted within the last idle_lease, however short it was.
const (
	OutOfTouch Touch = iota
	// ByOnlyVoter rests on a later log's lease, and on the word of this log's only voter. That voter's machine may have been
	// replaced unknown to it, so a value may be shown only if it has moved, and CopyIntact then holds for it.
	ByOnlyVoter
	InTouch
)

// Touch returns the server's degree of touch.
func (k *Keeper) Touch() Touch {
	s, now, log := k.state.Load(), readClocks(k.env.Host), k.server.Place().Log
	switch grace := max(log.IdleLease-s.duration, 0); {
	case len(s.leases) > 0 && now.before(s.leases[len(s.leases)-1].expires.add(grace)):
		return InTouch
	case !now.before(s.inTouchUntil):
		return OutOfTouch
	case len(log.VotingCells()) == 1:
		return ByOnlyVoter
	}
	return InTouch
}

// CopyIntact reports whether the next log says that it has not erased a label.
func (k *Keeper) CopyIntact(ctx context.Context, label []byte) bool {
	next := k.successor()
	if next == nil {
		return false
	}
	labels := &protocol.Labels{Each: [][]byte{bytes.Clone(label)}}
	erased, err := protocol.CopyErased.CallBest(ctx, k.env.Net, &k.successors, k.server.Place().Counterparts(next), labels, runningLimit)
	return err == nil && len(*erased) == 1 && !(*erased)[0]
}

// KeepInTouch turns to the next log while a moving log has no leader, since owners read this one on their way to that. Its lease
// names the token keys, and most voters must show that the server has missed no erasure.
func (k *Keeper) KeepInTouch(ctx context.Context) error {
	for !k.server.State().Sealed {
		asked, duration := readClocks(k.env.Host), k.server.Place().Log.IdleLease
		if k.Leaderless() && k.successor() != nil && k.askRunningLog(ctx) == nil && k.isLevelWithVoters(ctx) {
			k.update(func(s *state) { s.inTouchUntil = asked.add(duration) })
		}
		if err := host.Sleep(ctx, k.env.Host, min(duration/renewals, sealedPoll)); err != nil {
			return err
		}
	}
	return nil
}

// isLevelWithVoters reports whether the server has every epoch that has a head. An only voter would be taking its own
// word, which is worthless if a revision that it lacks has replaced its machine.
func (k *Keeper) isLevelWithVoters(ctx context.Context) bool {
	voters, err := k.polls.ask(ctx, pollLimit)
	if err != nil || len(voters) == 1 && k.env.TokenKeys.HasHeardLater() {
		return false
	}
	size, _ := k.server.CatchUpWith(ctx, voters, pollLimit)
	return size > 0
}
