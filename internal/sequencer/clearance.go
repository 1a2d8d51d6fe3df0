package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// No node can tell that its own disk is old. After a cold start, when most sequencers have
// restarted together, the log may therefore have signed heads that none of them knows. Until the
// leader has ruled that out, it ends no epoch, admits no write and grants no lease, and without a
// lease no replica that has restarted answers. The cells rule out a restore of the sequencers, and
// the witnesses or the operator a restore of the cells too.

var (
	errUnsettled   = errors.New("some are still hearing from their peers, or hold an epoch that the sequencers lack")
	errUnwitnessed = errors.New("no witness knows how far the log had come")
)

// clearance is how far a leader has come in ruling out a later head.
type clearance struct {
	granted atomic.Bool
	vouched atomic.Bool           // by the operator, in place of the witnesses
	pending atomic.Pointer[error] // why the last attempt failed
}

// describe adds to a sequencer's status what its log is waiting for.
func (c *clearance) describe(status *protocol.SequencerState) {
	if cause := c.pending.Load(); cause != nil && !c.granted.Load() && status.Halted == "" {
		status.Waiting, status.Unwitnessed = (*cause).Error(), errors.Is(*cause, errUnwitnessed)
	}
}

// seekClearance makes one attempt to clear the leader for work.
func (l *leader) seekClearance(ctx context.Context) error {
	err := l.ruleOutLaterHead(ctx)
	if err == nil {
		l.clearance.granted.Store(true)
		return nil
	}
	before := l.clearance.pending.Swap(&err)
	if before == nil || errors.Is(*before, errUnwitnessed) != errors.Is(err, errUnwitnessed) {
		l.env.Logger.Warn("waiting to rule out a later head", "cause", err)
	}
	return err
}

// ruleOutLaterHead gives the witnesses a chance to object even if the log has never stopped.
func (l *leader) ruleOutLaterHead(ctx context.Context) error {
	witnesses := l.env.Log().Witnesses
	seen, silence := askAll(ctx, l.env.Host, l.env.Net, protocol.WitnessStatus, witnesses, askLimit)
	for i, state := range seen {
		if err := l.hear(ctx, witnesses[i].Name, state); err != nil {
			return err
		}
	}
	if l.machine.view().Sealed() || l.warm(ctx) { // nothing follows a final head
		return nil
	}
	if err := l.consultCells(ctx); err != nil {
		return err
	}
	return l.countWitnesses(ctx, seen, silence)
}

// warm reports whether a majority of the sequencers have run without a break since the log last
// worked. It returns as soon as they have said so, since the last leader is likely to be silent.
func (l *leader) warm(ctx context.Context) bool {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	sequencers := l.env.Log().Sequencers
	var warm atomic.Int64
	_ = host.Each(l.env.Host, len(sequencers), len(sequencers), func(i int) error { // silence counts as cold
		state, err := protocol.SequencerStatus.Call(ctx, l.env.Net, sequencers[i].Name, &rpc.None{}, askLimit)
		if err == nil && state.Warm && isMajority(int(warm.Add(1)), len(sequencers)) {
			enough()
		}
		return err
	})
	return isMajority(int(warm.Load()), len(sequencers))
}

func isMajority(part, whole int) bool { return 2*part > whole }

// consultCells succeeds if, for every partition, a majority of the voting cells hold no epoch that
// the sequencers lack. A later head would have needed the vote of one of them. A replica counts
// only once it has earned its vote, which shows that its own disk has lost nothing.
func (l *leader) consultCells(ctx context.Context) error {
	log := l.env.Log()
	replicas := votingReplicas(log)
	states, silence := askAll(ctx, l.env.Host, l.env.Net, protocol.ReplicaStatus, replicas, askLimit)
	now := l.machine.view()
	for i, state := range states {
		if state == nil {
			continue
		}
		if err := l.hear(ctx, replicas[i].Name, &protocol.WitnessState{Head: state.Head}); err != nil {
			return err
		}
	}
	agrees := func(i int) bool {
		return states[i] != nil && states[i].Voting && states[i].Within(now.Frontier.Size, now.Last().Chain())
	}
	if inMostCells(log, replicas, agrees) {
		return nil
	}
	return fmt.Errorf("too few voting cells have confirmed where the log ends: %w", cmp.Or(silence, errUnsettled))
}

// countWitnesses succeeds if a majority of the witnesses have not objected, and were following the log
// up to its last head. One that stopped earlier may have missed later heads too. One with an empty
// disk knows nothing, which will do only for a log that has yet to sign anything.
func (l *leader) countWitnesses(ctx context.Context, seen []*protocol.WitnessState, silence error) error {
	unused := l.machine.view().Unused()
	informed, silent := 0, 0
	for _, state := range seen {
		if state == nil {
			silent++
		} else if unused {
			informed++
		} else if recent, err := l.isRecent(ctx, state.Head); err != nil {
			silent, silence = silent+1, err
		} else if recent {
			informed++
		}
	}
	switch {
	case isMajority(informed, len(seen)), unused && len(seen) == 0, l.clearance.vouched.Load():
		return nil
	case isMajority(informed+silent, len(seen)):
		return fmt.Errorf("too few witnesses have answered: %w", silence)
	}
	return fmt.Errorf("%w; unless it was restored from a backup, run `keyferry vouch %s %d`", errUnwitnessed, l.env.Self.Log, l.machine.view().Frontier.Size)
}

// isRecent allows for the moment that a witness takes over each head. That is one head, or where they
// come quickly, those of an interval and a half.
func (l *leader) isRecent(ctx context.Context, head kt.SignedRoot) (bool, error) {
	last, log := l.machine.view().Head, l.env.Log()
	switch {
	case l.config.VerifyHead(head) != nil:
		return false, nil
	case last == nil || head.Size+1 >= last.Size():
		return true, nil
	}
	spacing := log.Period / 4
	if l.machine.view().Declared() {
		spacing = min(spacing, paddingStep)
	}
	least, most := time.Duration(last.Size()-head.Size-1)*spacing, interval(log.Period)*3/2
	var (
		source  rpc.Rotation
		elapsed time.Duration
	)
	for size, later := last.Size()-1, last.Timestamp; size >= head.Size && max(least, elapsed) <= most; size-- {
		at, err := protocol.TimeAt.CallAny(ctx, l.env.Net, &source, layout.Names(votingReplicas(log)), &size, askLimit)
		switch {
		case protocol.TimeAt.Unknown(err): // the replicas run 0.4.0
			return false, nil
		case err != nil:
			return false, fmt.Errorf("dating a witness's head: %w", err)
		case *at == later: // timestamps stand still while most clocks are set back
			most -= log.Period
		}
		elapsed, later = time.Duration(last.Timestamp-*at)*time.Millisecond, *at
	}
	return least <= elapsed && elapsed <= most, nil
}

// vouch implements protocol.Vouch.
func (l *leader) vouch(ctx context.Context, latest *kt.Size) (*rpc.None, error) {
	now, err := l.current(ctx)
	switch {
	case err != nil:
		return nil, err
	case l.clearance.granted.Load():
	case *latest != now.Frontier.Size:
		return nil, api.Errorf(api.Invalid, "the sequencers' latest head has size %d, not %d", now.Frontier.Size, *latest)
	case !l.clearance.vouched.Swap(true):
		l.env.Logger.Warn("the operator vouches that the log has no later head", "size", *latest)
	}
	return &rpc.None{}, nil
}

// serving refuses the calls whose answers a log that has gone back would get wrong.
func (l *leader) serving() error {
	if err := l.machine.view().refusal(); err != nil || l.clearance.granted.Load() {
		return err
	}
	return api.Errorf(api.Unavailable, "the sequencers have yet to rule out a later head")
}
