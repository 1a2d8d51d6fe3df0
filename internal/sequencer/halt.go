package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/kt"
)

// A signed head that the sequencers lack means that their disks have gone back, or that another
// log has their key. Whatever they signed next could be a fork, so they stop.

// askLimit is short, because a change of leader waits for a silent witness.
const askLimit = 300 * time.Millisecond

func (l *leader) report(ctx context.Context, head *kt.SignedRoot) (*rpc.None, error) {
	if err := l.config.VerifyHead(*head); err != nil {
		return nil, api.Errorf(api.Invalid, "this log did not sign that head")
	}
	ruled, err := l.judge(ctx, *head)
	if err != nil || ruled {
		return &rpc.None{}, err
	}
	// Only replicas hold the whole log tree. If none can help now, the head is reported again.
	if seen, err := l.auditor.Follow(ctx, *head); err == nil && len(seen.Fork) > 0 {
		return nil, l.halt(ctx, "the log's heads do not extend a signed head of size %d", head.Size)
	}
	return &rpc.None{}, nil
}

func (l *leader) reportFork(ctx context.Context, seen *protocol.WitnessState) (*rpc.None, error) {
	if err := l.machine.view().refusal(); err != nil {
		return nil, err
	}
	return &rpc.None{}, l.hear(ctx, "a witness", seen)
}

// judge halts the log if it lacks a signed head. It does not rule on one from long ago.
func (l *leader) judge(ctx context.Context, head kt.SignedRoot) (ruled bool, err error) {
	now, err := l.current(ctx) // a deposed leader would lack heads innocently
	if err != nil {
		return false, err
	}
	foreign, ruled := now.Judge(head)
	if foreign {
		return true, l.halt(ctx, "a head of size %d was signed that is not in the sequencers' log, of size %d", head.Size, now.Frontier.Size)
	}
	return ruled, nil
}

// halt always returns an error, which is api.Halted if it succeeded.
func (l *leader) halt(ctx context.Context, format string, args ...any) error {
	_, err := l.propose(ctx, &state.Halt{Reason: fmt.Sprintf(format, args...)})
	return cmp.Or(err, l.machine.view().refusal())
}

// consultWitnesses clears the leader to work. After a cold start, when every disk may have been
// restored from a backup, that takes a majority of them. Otherwise they get one chance to object.
func (l *leader) consultWitnesses(ctx context.Context) error {
	witnesses := l.env.Log().Witnesses
	answers, silence := askAll(ctx, l.env.Host, l.env.Net, protocol.WitnessStatus, witnesses, askLimit)
	heard := 0
	for i, seen := range answers {
		if seen == nil {
			continue
		}
		if err := l.hear(ctx, witnesses[i].Name, seen); err != nil {
			return err
		}
		heard++
	}
	if silence != nil && 2*heard <= len(witnesses) && l.cold(ctx) {
		l.warnOnce.Do(func() { l.env.Logger.Warn("waiting for the witnesses before signing again", "cause", silence) })
		return silence
	}
	l.cleared.Store(true)
	return nil
}

// cold reports whether a majority of the sequencers may have started since the log last worked.
func (l *leader) cold(ctx context.Context) bool {
	states, _ := askAll(ctx, l.env.Host, l.env.Net, protocol.SequencerStatus, l.env.Log().Sequencers, askLimit) // silence counts as cold
	warm := 0
	for _, state := range states {
		if state != nil && state.Warm {
			warm++
		}
	}
	return 2*warm <= len(states)
}

// askAll returns each node's answer, or nil in its place, and the first failure.
func askAll[A any](ctx context.Context, h host.Host, net rpc.Network, m rpc.Method[rpc.None, A], nodes []*layout.Node, limit time.Duration) ([]*A, error) {
	answers := make([]*A, len(nodes))
	return answers, host.Each(h, len(nodes), len(nodes), func(i int) error {
		answer, err := m.Call(ctx, net, nodes[i].Name, &rpc.None{}, limit)
		if err != nil {
			return fmt.Errorf("%s: %w", nodes[i].Name, err)
		}
		answers[i] = answer
		return nil
	})
}

func (l *leader) hear(ctx context.Context, witness string, seen *protocol.WitnessState) error {
	switch {
	case seen.Head.Size == 0:
		return nil
	case l.config.VerifyHead(seen.Head) != nil:
		l.env.Logger.Warn("a witness holds a head that this log did not sign", "witness", witness)
		return nil
	case l.auditor.Forked(seen):
		return l.halt(ctx, "%s holds evidence of a fork at size %d", witness, seen.Head.Size)
	default:
		_, err := l.judge(ctx, seen.Head)
		return err
	}
}

// serving refuses the calls whose answers a log that has gone back would get wrong.
func (l *leader) serving() error {
	if err := l.machine.view().refusal(); err != nil || l.cleared.Load() {
		return err
	}
	return api.Errorf(api.Unavailable, "the sequencers are waiting to hear from the log's witnesses")
}
