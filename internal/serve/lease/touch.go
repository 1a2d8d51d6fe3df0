package lease

import (
	"context"

	"keyferry.example/keyferry/internal/host"
)

// InTouch reports whether the server was granted a lease within the last idle_lease, however short that lease was, by its own
// log or by a later one. If not, values may have been erased and token keys dropped without its knowledge.
func (k *Keeper) InTouch() bool {
	s, now := k.state.Load(), readClocks(k.env.Host)
	if now.before(s.inTouchUntil) {
		return true
	}
	grace := max(k.server.Place().Log.IdleLease-s.duration, 0)
	return len(s.leases) > 0 && now.before(s.leases[len(s.leases)-1].expires.add(grace))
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
