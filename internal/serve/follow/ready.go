package follow

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Ready reports whether phones should be sent to this server. With no lease, one that nobody will confirm, or a lease
// behind, it refuses most lookups, so it is ready then only if the others are no better off. They all still prove tombstones and the past.
func (f *Follower) Ready() bool {
	state := f.State()
	current := f.Leases.Current(state.Cursor.Heads)
	if state.Sealed {
		current = f.Leases.KnowsTokenKeys()
	}
	return state.Phase == protocol.Serving && f.Audits.Current() && (current || f.outage.Load())
}

// Unconfirmed reports whether this server answers what its lease covers, and is unready only for want of a word on the fence.
func (f *Follower) Unconfirmed() bool {
	state := f.State()
	return state.Phase == protocol.Serving && !state.Sealed && f.Audits.Current() && f.Leases.Unconfirmed(state.Cursor.Heads)
}

// Uncounted says why a voter's log has a leader that gets no vote from it, or is empty. It reads on from "it is".
func (f *Follower) Uncounted() string {
	switch state := f.State(); {
	case state.Sealed || !f.Leases.Current(state.Cursor.Heads) || !f.Place().Votes():
		return ""
	case !f.roster.Stamp().Joined:
		return "waiting for most sequencers to reach it at its address, and to store its ID"
	case f.undelivered.Load() > 1: // one is lost at a change of leader
		return "unable to get its ballots to the leader"
	}
	return ""
}

// watchOutage finds out, while the lease cannot be renewed, whether the log has lost its leader or this server the log.
// A sealed log's server needs only its first lease, and until then finds out whether its peers can get theirs.
func (l *life) watchOutage(ctx context.Context) error {
	for !l.State().Sealed || !l.Leases.KnowsTokenKeys() {
		if l.State().Sealed {
			l.outage.Store(l.mostCellsLack(ctx, l.hasSealedLease))
		} else {
			l.outage.Store(l.Leases.Leaderless() && l.mostCellsLack(ctx, l.givesLease))
		}
		if err := host.Sleep(ctx, l.env.Host, 500*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func (f *Follower) givesLease(ctx context.Context, peer string) (bool, error) {
	_, err := protocol.Renew.Call(ctx, f.env.Net, peer, &protocol.Renewal{Leaseholders: []protocol.Leaseholder{f.Leases.Leaseholder()}}, relayLimit)
	return err == nil, err
}

func (f *Follower) hasSealedLease(ctx context.Context, peer string) (bool, error) {
	state, err := protocol.ReplicaStatus.Call(ctx, f.env.Net, peer, &rpc.None{}, relayLimit)
	return err == nil && state.SealedLease, err
}

// mostCellsLack asks the cells that this server may follow, and reports whether none has a lease and most say so. Silence is no evidence.
func (f *Follower) mostCellsLack(ctx context.Context, ask func(ctx context.Context, peer string) (leased bool, _ error)) bool {
	place := f.Place()
	_, cells := f.above()
	leased, errs := make([]bool, len(cells)), make([]error, len(cells))
	_ = host.Each(f.env.Host, len(cells), len(cells), func(i int) error { // errs has the results
		leased[i], errs[i] = ask(ctx, cells[i].Holder(place.Anchor()).Name)
		return nil
	})
	lacking, asked := 0, len(cells)
	if place.Votes() { // its own cell counts too
		lacking, asked = 1, asked+1
	}
	for _, err := range errs {
		if rpc.Answered(err) {
			lacking++
		}
	}
	return !slices.Contains(leased, true) && 2*lacking > asked
}
