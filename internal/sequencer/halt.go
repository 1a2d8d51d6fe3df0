package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A signed head that the sequencers lack means that their disks have gone back, or that another
// log has their key. Whatever they signed next could be a fork, so they stop.

// askLimit is short, because a change of leader may wait for a silent node.
const askLimit = 300 * time.Millisecond

func (l *leader) report(ctx context.Context, head *kt.SignedRoot) (*rpc.None, error) {
	if err := l.config.VerifyHead(*head); err != nil {
		return nil, api.Errorf(api.Invalid, "this log did not sign that head")
	}
	if awaited, err := l.foretell(ctx, head); awaited || err != nil {
		return &rpc.None{}, err
	}
	ruled, err := l.judge(ctx, *head)
	if err != nil || ruled {
		return &rpc.None{}, cmp.Or(err, l.revocation()) // servers report a head that stands still, long before they renew a lease
	}
	// Only replicas hold the whole log tree. If none can help now, the head is reported again.
	if seen, err := l.auditor.Follow(ctx, *head); err == nil && len(seen.Fork) > 0 {
		return nil, l.halt(ctx, "the log's heads do not extend a signed head of size %d", head.Size)
	}
	return &rpc.None{}, nil
}

// foretell keeps a head of the epoch that the log was reseeded with, and reports whether it is one.
// Reseeded sequencers start from the replicas, and a lookup server or a phone may have had the next head
// before those did. The log then signs that very head, or none.
func (l *leader) foretell(ctx context.Context, head *kt.SignedRoot) (awaited bool, err error) {
	if !l.machine.view().Awaits(head.Size) {
		return false, nil
	}
	if other := l.foretold.Swap(head); other != nil && other.Root != head.Root {
		return true, l.halt(ctx, "two heads of size %d were signed", head.Size)
	}
	now, err := l.current(ctx) // if the head has come meanwhile, this one is judged like any other
	return err == nil && now.Awaits(head.Size), err
}

// checkForetold halts the log unless some states give the pending epoch the head that was foretold, if any was.
func (l *leader) checkForetold(ctx context.Context, now *view, states []epoch.State) error {
	bound := now.Snapshot
	if signed := l.foretold.Load(); signed != nil && now.Awaits(signed.Size) && !bound.Foretell(*signed) {
		return l.halt(ctx, "two heads of size %d were signed", signed.Size)
	}
	if bound.Contradicts(states) {
		return l.halt(ctx, "a head of size %d was signed that is not the one that the cells vote for", now.Frontier.Size+1)
	}
	return nil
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

// hear halts the log if what a node has seen is not part of it. A silent node's state is nil.
func (l *leader) hear(ctx context.Context, node string, seen *protocol.WitnessState) error {
	switch {
	case seen == nil, seen.Head.Size == 0:
		return nil
	case l.config.VerifyHead(seen.Head) != nil:
		l.env.Logger.Warn("a node holds a head that this log did not sign", "peer", node)
		return nil
	case l.auditor.Forked(seen):
		return l.halt(ctx, "%s holds evidence of a fork at size %d", node, seen.Head.Size)
	default:
		_, err := l.judge(ctx, seen.Head)
		return err
	}
}
