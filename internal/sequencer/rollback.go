package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// No node can tell that its own disk is old. After a cold start, when most sequencers have
// restarted together, the log may therefore have signed heads that none of them knows. Until the
// leader has ruled that out, it ends no epoch, admits no write and grants no lease, and without a
// lease no replica that has restarted answers. The cells rule out a restore of the sequencers, and
// the witnesses or the operator a restore of the cells too.

var errUnsettled = errors.New("some are still hearing from their peers, or hold an epoch that the sequencers lack")

// rollbackCheck records how far a leader has come in ruling out that the log once signed a later head.
type rollbackCheck struct {
	granted atomic.Bool
	vouched atomic.Pointer[kt.Size] // the size that the operator has vouched for, in place of the witnesses
	// reserved is the size of a head that the log may have signed before it went back to the epoch
	// that awaits it. The leader grants no lease until it has signed that head again.
	reserved atomic.Uint64
	pending  atomic.Pointer[error] // what the leader is waiting for, if anything
	polled   atomic.Pointer[poll]  // what the witnesses said in the last attempt
}

// vouchedFor reports whether the operator's word stands. It ends with the next head.
func (c *rollbackCheck) vouchedFor(now *view) bool {
	size := c.vouched.Load()
	return size != nil && *size == now.Frontier.Size
}

// heed cancels the operator's word if a witness objects. Otherwise the word would prevail once that witness fell silent.
func (c *rollbackCheck) heed(heard poll, now *view) {
	if c.vouched.Load() != nil && heard.objection(&now.Snapshot) != nil {
		c.vouched.Store(nil)
	}
}

// await records what the leader is waiting for, and logs it if the remedy has changed.
func (c *rollbackCheck) await(logger *slog.Logger, cause error) {
	before := c.pending.Swap(&cause)
	if before == nil || errors.Is(*before, errUnwitnessed) != errors.Is(cause, errUnwitnessed) {
		logger.Warn("waiting to rule out a later head", "cause", cause)
	}
}

// describeWait adds to a sequencer's status what its log is waiting for, and where its witnesses stand.
func (l *leader) describeWait(status *protocol.SequencerState) {
	if cause := l.rollbackCheck.pending.Load(); cause != nil && status.Halted == "" {
		status.Waiting, status.Unwitnessed = (*cause).Error(), errors.Is(*cause, errUnwitnessed)
	}
	if err := l.closed(); err != nil && status.Halted == "" && !status.Sealed {
		status.Waiting, status.Unwitnessed = err.Error(), false
	}
	latest, polled := l.witnessRound.poll(layout.Names(l.env.Log().Witnesses)), l.rollbackCheck.polled.Load()
	now := l.machine.view() // read last, so that no answer is ahead of it
	if latest.wanted.Size > 0 && !now.Sealed() {
		status.Witnesses = latest.describe(&now.Snapshot)
	} else if polled != nil && !l.rollbackCheck.granted.Load() {
		status.Witnesses = polled.describe(&now.Snapshot)
	}
}

// checkRollback makes one attempt to rule out a later head. The leader signs nothing until one succeeds.
func (l *leader) checkRollback(ctx context.Context) error {
	if err := l.ruleOutLaterHead(ctx); err != nil {
		l.rollbackCheck.await(l.env.Logger, err)
		return err
	}
	// A log of release 0.5.0 starts without reserving, and so does one that was reseeded beside empty witnesses.
	if now := l.machine.view(); !now.Panel.Reserving && !now.Sealed() {
		if _, err := l.propose(ctx, &state.StartReserving{}); err != nil {
			return err
		}
	}
	l.rollbackCheck.granted.Store(true)
	l.rollbackCheck.pending.Store(nil)
	return nil
}

func (l *leader) ruleOutLaterHead(ctx context.Context) error {
	if l.machine.view().Sealed() || l.warm(ctx) { // nothing follows a final head
		return nil
	}
	heard, err := l.hearWitnesses(ctx)
	if err != nil {
		return err
	}
	if err := l.consultCells(ctx); err != nil {
		return err
	}
	now := l.machine.view()
	l.rollbackCheck.heed(heard, now)
	if err := heard.clears(&now.Snapshot, l.env.Self.Log, l.rollbackCheck.vouchedFor(now)); err != nil {
		return err // a later attempt may find the log warm after all
	}
	if now.Pending != nil && heard.reservedBeyond(&now.Snapshot) {
		l.rollbackCheck.reserved.Store(uint64(now.Cursor().Epochs))
	}
	return nil
}

// hearWitnesses asks each witness what it holds, and halts the log if that is a signed head which it lacks.
func (l *leader) hearWitnesses(ctx context.Context) (poll, error) {
	heard := l.pollWitnesses(ctx, witnessLimit)
	for _, a := range heard.answers {
		if err := l.hear(ctx, a.name, a.state); err != nil {
			return heard, err
		}
	}
	l.rollbackCheck.heed(heard, l.machine.view()) // now, since the attempt may fail at the cells
	l.rollbackCheck.polled.Store(&heard)
	return heard, nil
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
		return states[i] != nil && states[i].VotesAs(replicas[i]) && states[i].Within(now.Frontier.Size, now.Last().Chain())
	}
	if inMostCells(log, replicas, agrees) {
		return nil
	}
	return fmt.Errorf("too few voting cells have confirmed where the log ends: %w", cmp.Or(silence, errUnsettled))
}

// vouch implements protocol.Vouch.
func (l *leader) vouch(ctx context.Context, latest *kt.Size) (*rpc.None, error) {
	now, err := l.current(ctx)
	switch {
	case err != nil:
		return nil, err
	case l.rollbackCheck.granted.Load() && l.rollbackCheck.pending.Load() == nil:
	case *latest != now.Frontier.Size:
		return nil, api.Errorf(api.Invalid, "the sequencers' latest head has size %d, not %d", now.Frontier.Size, *latest)
	case !l.rollbackCheck.vouchedFor(now):
		l.rollbackCheck.vouched.Store(latest)
		l.env.Logger.Warn("the operator vouches that the log has no later head", "size", *latest)
	}
	return &rpc.None{}, nil
}

// serving refuses the calls whose answers a log that has gone back, or has been abandoned, would get wrong.
func (l *leader) serving() error {
	if err := l.machine.view().refusal(); err != nil {
		return err
	}
	if !l.rollbackCheck.granted.Load() {
		return api.Errorf(api.Unavailable, "the sequencers have yet to rule out a later head")
	}
	if err := l.closed(); errors.Is(err, errUnpolled) {
		return api.Errorf(api.Unavailable, "%v", err)
	} else if err != nil {
		return api.Errorf(api.Unavailable, "a recovery has closed this log")
	}
	return nil
}
