package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/sequencer/state"
	"keyferry.example/keyferry/kt"
)

// A signed head that the sequencers lack means that their disks have gone back, or that another
// log has their key. Whatever they signed next could be a fork, so they stop.

// witnessLimit is what a silent witness adds to a change of leader.
const witnessLimit = 300 * time.Millisecond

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
	answers := make([]*protocol.WitnessState, len(witnesses))
	silence := host.Each(l.env.Host, len(witnesses), len(witnesses), func(i int) (err error) {
		answers[i], err = protocol.WitnessStatus.Call(ctx, l.env.Net, witnesses[i].Name, &rpc.None{}, witnessLimit)
		return err
	})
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
	if silence != nil && 2*heard <= len(witnesses) && !l.machine.view().warm {
		l.warnOnce.Do(func() { l.env.Logger.Warn("waiting for the witnesses before signing again", "cause", silence) })
		return silence
	}
	l.cleared.Store(true)
	return nil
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
