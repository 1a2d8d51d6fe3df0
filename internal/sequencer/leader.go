package sequencer

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/consensus"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

const (
	retryPause = 50 * time.Millisecond
	// firstEpoch lets the writes that waited for an election into the new leader's first epoch.
	firstEpoch = 200 * time.Millisecond
	// paddingInterval is the least time between the epochs that pad a log before its seal. Each still
	// waits for its votes.
	paddingInterval = 4 * time.Millisecond
	// signedPaddingInterval takes its place in a log with a signer, whose service may have a quota that other logs share.
	signedPaddingInterval = 100 * time.Millisecond
	// A signer's failure may be a quota's, so each outage doubles that interval, up to mostDoublings. One doubling lapses in each doublingLife.
	mostDoublings, doublingLife = 4, 10 * time.Minute
	// One reservation covers as much padding as takes paddingPerWait times its own wait, so that distant witnesses
	// slow a seal little. Writes wait for the end of that padding, so it lasts at most longestPadding.
	paddingPerWait, longestPadding = 8, 500 * time.Millisecond
	// maxAmendments bounds the operators' changes to a plan that wait for their turn.
	maxAmendments = 64
)

// leader is a sequencer during one term in which it leads.
// What it knows beyond the replicated state, the next leader learns afresh.
type leader struct {
	*sequencer
	reign         *consensus.Reign[state.Outcome]
	rollbackCheck rollbackCheck
	intake        *intake
	tally         tally
	witnessRound  witnessRound
	yielding      atomic.Bool // while it looks for a follower that reaches the witnesses
	holds         holds
	clearing      clearing
	amending      *host.Slots   // one, so that each amendment sees the one before
	padTo         atomic.Uint64 // the size that the operator wants reached before the seal
	forewarned    atomic.Uint64 // the furthest fence that this leader has begun to tell the voters of
	// foretold is a signed head that was shown to this leader while it awaited the head of that size.
	foretold atomic.Pointer[kt.SignedRoot]

	// Only the task that leads uses the rest.
	due     time.Duration // the uptime at which the open epoch is to end
	ended   time.Duration // the uptime at which this leader last ended one, or took office
	leapDue time.Duration // the uptime from which it follows clocks that are far ahead, or zero if they are not
	// slowUntil is the uptime at which the padding regains its pace, after the signer's outages. signerFails says that one is under way.
	slowUntil   time.Duration
	signerFails bool
	// heldBack says that the other nodes' clocks refused the last leap.
	heldBack bool
	// reserveWait is how long the witnesses last took, and epochTime how long the last epoch did without them.
	reserveWait, epochTime time.Duration
	reserved               kt.Size // what the witnesses then reserved
}

// lead turns out epochs and their heads until ctx ends, or the log is sealed or halted.
func (s *sequencer) lead(ctx context.Context, reign *consensus.Reign[state.Outcome]) {
	now := s.env.Host.Uptime()
	l := &leader{sequencer: s, reign: reign, intake: newIntake(s.env), amending: host.NewSlots(s.env.Host, 1, maxAmendments), due: now + min(firstEpoch, s.env.Log().Period), ended: now}
	l.witnessRound.calls = map[string]witnessCall{}
	l.clearing.begin(now)
	s.machine.noteMove()
	s.leading.Store(l)
	defer s.leading.Store(nil)
	s.env.Host.Go(func() { l.keepClearing(ctx) })
	s.env.Host.Go(func() { l.keepCheckingAcks(ctx) })
	s.inheritTime(ctx)
	for ctx.Err() == nil {
		if err := l.step(ctx); err != nil {
			s.env.Logger.Debug("no progress", "cause", err)
			_ = host.Sleep(ctx, s.env.Host, retryPause) // the loop sees ctx end
		}
	}
}

func (l *leader) step(ctx context.Context) error {
	switch now := l.machine.view(); {
	case now.halted != "", now.Sealed() && l.rollbackCheck.granted.Load():
		return l.env.Host.Wait(ctx, nil, host.Forever)
	case !l.rollbackCheck.granted.Load():
		return l.checkRollback(ctx)
	case l.closed() != nil:
		return l.closed()
	case now.Pending != nil:
		return l.commitRoots(ctx, now)
	default:
		return l.endEpoch(ctx)
	}
}

// propose commits a command. After an error other than the command's refusal, it may yet be committed.
func (l *leader) propose(ctx context.Context, command state.Command) (state.Outcome, error) {
	return l.proposeEncoded(ctx, state.AppendCommand(nil, command), 0)
}

func (l *leader) proposeEncoded(ctx context.Context, command []byte, linger time.Duration) (state.Outcome, error) {
	outcome, err := l.reign.Propose(ctx, command, linger)
	if err != nil {
		return outcome, err
	}
	return outcome, outcome.Refusal
}

func (l *leader) endEpoch(ctx context.Context) error {
	h := l.env.Host
	if err := host.Sleep(ctx, h, l.due-h.Uptime()); err != nil {
		return err
	}
	if err := l.recordVoters(ctx, l.env.Log()); err != nil { // first, since only the recorded voters can be forewarned
		return err
	}
	log, now, uptime := l.env.Log(), l.machine.view(), h.Uptime()
	timestamp, err := l.timestamp(ctx, now, uptime)
	if err != nil {
		return err
	}
	end := &state.End{Position: now.Open(), Timestamp: timestamp, Leases: state.Leases{Idle: log.IdleLease}}
	limit := min(l.holds.lowest(uptime), l.fenceLimit(now))
	end.Announced, end.Fenced = l.machine.pacer.next(uptime, &now.Snapshot, log.Period, uptime-l.ended, limit)
	l.forewarn(ctx, now, log, end)
	if _, err := l.propose(ctx, l.withPadding(now, end)); err != nil {
		return err
	}
	place := slices.IndexFunc(l.env.Layout().Logs, func(other *layout.Log) bool { return other.Name == log.Name })
	l.due, l.ended = uptime+untilPhase(timestamp, place, log.Period), uptime
	if uint64(end.Position.Size()) < l.padTo.Load() || l.machine.view().Padding() {
		l.due = uptime + min(log.Period, l.paddingPause())
	}
	l.intake.ended(now.openBytes)
	return nil
}

// paddingPause returns the least time between two epochs of padding.
func (l *leader) paddingPause() time.Duration {
	if l.signer == nil {
		return paddingInterval
	}
	return signedPaddingInterval << l.doublings()
}

func (l *leader) doublings() int {
	return int((max(l.slowUntil-l.env.Host.Uptime(), 0) + doublingLife - 1) / doublingLife)
}

// withPadding adds to the end of an epoch the padding that its reservation is to cover.
func (l *leader) withPadding(now *view, end *state.End) state.Command {
	target := kt.Size(l.padTo.Load())
	if now.Padding() || target <= end.Position.Size() {
		return end
	}
	epochs := kt.Size(min(paddingPerWait*l.reserveWait, longestPadding) / max(l.epochTime, l.paddingPause()))
	return &state.EndAndPad{End: *end, Padding: min(epochs, target-end.Position.Size(), protocol.MaxPadding)}
}

// commitRoots gives the pending epoch its head.
func (l *leader) commitRoots(ctx context.Context, now *view) (err error) {
	roots := &state.Roots{Chain: now.Pending.Chain(), States: now.decided}
	if roots.States == nil {
		if roots.States, err = l.awaitVotes(ctx, now); err != nil {
			return err
		}
	}
	var waited time.Duration
	reserve := func() error {
		began := l.env.Host.Uptime()
		head, _ := now.NextHead(roots.States)
		err := l.reserve(ctx, now, kt.LogEntry{Timestamp: head.Timestamp, PrefixRoot: head.Top().Root()})
		waited = l.env.Host.Uptime() - began
		return err
	}
	if l.signer != nil {
		err = l.decideAndSign(ctx, now, roots, reserve)
	} else if err = reserve(); err == nil {
		_, err = l.propose(ctx, roots)
	}
	if err != nil {
		return err
	}
	if err := l.checkForetold(ctx, now, roots.States); err != nil { // one may have been shown meanwhile
		return err
	}
	took := l.env.Host.Uptime() - l.ended
	if l.epochTime = took - waited; l.reserved < now.Horizon() {
		l.reserved, l.reserveWait = now.Horizon(), waited
	}
	l.metrics.headWait.Observe(took.Seconds())
	l.intake.headed(took > l.env.Log().Period)
	return nil
}

// awaitVotes returns the states that most voting cells give the pending epoch, once those voters are on record.
func (l *leader) awaitVotes(ctx context.Context, now *view) (states []epoch.State, err error) {
	var log *layout.Log
	agreed := func() bool {
		log = l.env.Log()
		states = l.tally.agreed(now.Pending.Chain(), log)
		return states != nil
	}
	// The limit lets a halt, or a change in which cells vote, be noticed.
	if err := l.tally.cast.Until(ctx, l.env.Host, time.Second, agreed); err != nil {
		return nil, err
	}
	if err := l.checkForetold(ctx, now, states); err != nil {
		return nil, err
	}
	if !recorded(&now.Clearing, log, l.tally.voters()) {
		err = l.recordVoters(ctx, log)
	}
	return states, err
}
