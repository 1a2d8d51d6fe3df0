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
// names the token keys. It also answers only servers in the cluster file, and no erasure succeeds without each of those.
func (k *Keeper) KeepInTouch(ctx context.Context) error {
	for !k.server.State().Sealed {
		asked, duration := readClocks(k.env.Host), k.server.Place().Log.IdleLease
		if k.Leaderless() && k.successor() != nil && k.askRunningLog(ctx) == nil {
			k.update(func(s *state) { s.inTouchUntil = asked.add(duration) })
		}
		if err := host.Sleep(ctx, k.env.Host, min(duration/renewals, sealedPoll)); err != nil {
			return err
		}
	}
	return nil
}
