package sequencer

import (
	"context"
	"errors"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// The leader has most witnesses store each head after the cells' vote, and before it commits the head's roots.
// Two roots of one size would need two majorities, which share a witness. The epoch is committed and on the
// cells' disks by then, so after a crash the next leader computes the same head, and reserves it again.

// reserve returns once the panel consents to the head that an entry gives the pending epoch, and to the padding after it.
func (l *leader) reserve(ctx context.Context, now *view, entry kt.LogEntry) error {
	h, began := l.env.Host, l.env.Host.Uptime()
	defer l.rollbackCheck.pending.Store(nil)
	l.witnessRound.aim(&now.Snapshot, entry)
	for review := began + stuckAfter; ; {
		news, names := l.witnessRound.answered.Next(), layout.Names(l.env.Log().Witnesses)
		if now = l.machine.view(); now.halted != "" {
			return now.refusal()
		}
		l.askWitnesses(ctx, names)
		poll := l.witnessRound.poll(names)
		l.rollbackCheck.heed(poll, now)
		consent, appoint := poll.decide(&now.Snapshot, l.rollbackCheck.vouchedFor(now))
		if appoint != nil {
			l.env.Logger.Info("seating witnesses", "seats", appoint.Seats, "vouched", appoint.Vouched)
			if _, err := l.propose(ctx, appoint); err != nil {
				return err
			}
			continue
		}
		if consent {
			l.metrics.reserveWait.Observe((h.Uptime() - began).Seconds())
			return nil
		}
		if h.Uptime() >= review {
			l.rollbackCheck.await(l.env.Logger, poll.obstacle(&now.Snapshot, l.env.Self.Log))
			l.yieldIfCutFromWitnesses(ctx, poll)
			review = h.Uptime() + reachPause
		}
		if err := h.Wait(ctx, news, retryPause); err != nil && !errors.Is(err, host.ErrTimeout) {
			return err
		}
	}
}

// askWitnesses starts a call to each witness that is due one. A call outlives the wait for its head,
// so a witness that is slower than the majority still keeps up.
func (l *leader) askWitnesses(ctx context.Context, names []string) {
	for _, name := range names {
		reservation := l.witnessRound.begin(name, l.env.Host.Uptime())
		if reservation == nil {
			continue
		}
		l.env.Host.Go(func() {
			held, err := protocol.Reserve.Call(ctx, l.env.Net, name, reservation, witnessLimit)
			if err != nil {
				held = nil
			}
			taken := held != nil && held.Holds(reservation.Last())
			if !taken {
				_ = l.hear(ctx, name, held) // a halt shows in the view, and any other failure is met again at the next call
			}
			l.witnessRound.end(answer{name: name, state: held, willing: taken}, l.env.Host.Uptime())
		})
	}
}

// witnessReachCall asks a sequencer whether most witnesses answer it. Most cells must too, or it would only hand the lead back.
var witnessReachCall = rpc.Method[rpc.None, reach]{Name: "sequencer-witness-reach", Callers: []layout.Role{layout.Sequencer}}

func (s *sequencer) serveWitnessReach(ctx context.Context, _ *rpc.None) (*reach, error) {
	heard := s.pollWitnesses(ctx, witnessLimit)
	return &reach{heard.mostAnswer() && !s.lacksClosure(heard) && s.reachesCells(ctx, nil)}, nil
}

// yieldIfCutFromWitnesses hands over to a follower that reaches most witnesses, if this leader does not.
// It asks in the background, since the followers may wait long for witnesses that are down.
func (l *leader) yieldIfCutFromWitnesses(ctx context.Context, own poll) {
	if own.mostAnswer() || !l.yielding.CompareAndSwap(false, true) {
		return
	}
	l.env.Host.Go(func() {
		defer l.yielding.Store(false)
		peers := l.peers()
		answers, _ := askAll(ctx, l.env.Host, l.env.Net, witnessReachCall, peers, 2*witnessLimit) // a silent one is not fit
		var fit []string
		for i, answer := range answers {
			if answer != nil && answer.InTouch {
				fit = append(fit, peers[i].Name)
			}
		}
		if len(fit) > 0 && !l.pollWitnesses(ctx, witnessLimit).mostAnswer() { // they may have returned meanwhile
			l.env.Logger.Warn("handing over, since the witnesses answer other sequencers and not this one", "peers", fit)
			_ = l.node.HandOverTo(ctx, fit) // the next review tries again
		}
	})
}
