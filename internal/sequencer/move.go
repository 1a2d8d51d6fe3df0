package sequencer

import (
	"cmp"
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func (l *leader) steer(ctx context.Context, plan *protocol.Plan) (*rpc.None, error) {
	if err := l.serving(); err != nil {
		return nil, err
	}
	_, err := l.propose(ctx, (*state.Steer)(plan))
	return &rpc.None{}, err
}

func (l *leader) amend(ctx context.Context, a *protocol.Amendment) (*rpc.None, error) {
	if err := l.amending.Take(ctx, host.Forever); err != nil {
		return nil, err
	}
	defer l.amending.Release()
	now, err := l.current(ctx)
	if err != nil {
		return nil, err
	}
	if a.Paused != nil && *a.Paused {
		l.padTo.Store(0) // a seal that is still running asks again
	}
	return l.steer(ctx, new(a.Apply(now.Plan)))
}

// sweep is called many times a second, and adds to the Raft log only when there is news.
// Otherwise it still makes sure of leading, so that an operator is never shown an old plan.
func (l *leader) sweep(ctx context.Context, swept *protocol.Swept) (*protocol.Move, error) {
	if err := l.serving(); err != nil {
		return nil, err
	}
	now, err := l.current(ctx)
	if err != nil {
		return nil, err
	}
	command := (*state.Sweep)(swept)
	changes, err := command.Check(&now.Snapshot)
	if err == nil && swept.Hold != nil && len(swept.Partitions) > 0 {
		l.holds.set(swept, l.env.Host.Uptime(), l.env.Log().Period)
	}
	if err == nil && swept.PadTo > 0 {
		l.padTo.Store(uint64(swept.PadTo))
	}
	if changes {
		_, err = l.propose(ctx, command)
	}
	move := l.machine.view().Move()
	move.Attended = l.holds.lanes(l.env.Host.Uptime())
	return &move, err
}

func (l *leader) lease(ctx context.Context, q *protocol.Renewal) (*protocol.Promise, error) {
	if err := cmp.Or(l.revocation(), l.serving()); err != nil {
		return nil, err
	}
	l.clearing.hear(q.Leaseholders)
	now, err := l.enrolled(ctx, q.Leaseholders)
	if err != nil {
		return nil, err
	}
	if err := l.admitLeaseholder(q.Leaseholders); err != nil {
		return nil, err
	}
	if now.Inherits() || uint64(now.Frontier.Size) < l.rollbackCheck.reserved.Load() { // a phone may hold that head, and tombstones in it
		return nil, api.Errorf(api.Unavailable, "the sequencers have yet to learn their latest head from the cells")
	}
	if now.Sealed() && !now.warm { // a sealed log may have been restored whole, with old token keys, and its servers need no lease of its own
		return nil, api.Errorf(api.Unavailable, "a sealed log's sequencers grant no lease after a restart")
	}
	if !l.knowsTokenKeys() {
		return nil, errTokenKeysUnheard
	}
	// A longer lease in the layout counts once it is committed, and so known to every later leader.
	promise := &protocol.Promise{
		Size: now.Frontier.Size, Fenced: l.fenceForLeases(now), TokenKeys: l.env.TokenKeys.Get(),
		Horizon: now.Clearing.Horizon, Voters: now.Clearing.Voters, Duration: min(l.env.Log().IdleLease, now.Leases.Idle),
	}
	if now.Head != nil {
		promise.Chain = now.Head.Chain()
	}
	if !now.Clearing.Started && now.Declared() { // the next leader may be of release 0.6.1, and go by these
		promise.Horizon, promise.Duration = now.Last().Marks.Announced, min(promise.Duration, cmp.Or(now.Leases.Move, promise.Duration))
	}
	return promise, nil
}

// current returns the state of a log that has not halted, as of some instant during the call.
func (l *leader) current(ctx context.Context) (*view, error) {
	if err := l.reign.Barrier(ctx); err != nil {
		return nil, err
	}
	now := l.machine.view()
	return now, now.refusal()
}
