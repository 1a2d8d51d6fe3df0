package operator

import (
	"bytes"
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Operator takes the steps of a move that need a person's decision. Each is safe to repeat.
type Operator struct {
	Host   host.Host
	Net    rpc.Network
	Layout layout.Source
}

// DefaultRate is the labels a second at which a move runs if it was given no rate.
const DefaultRate = protocol.DefaultRate

// Pace limits a move. A field left at zero keeps what the move has, or for a new one takes its default.
type Pace struct {
	Rate    uint64  // labels a second; DefaultRate by default
	Percent float64 // of all labels, after which the move waits; all by default
}

// Until returns the rank at which the move waits, if Percent is set.
func (p Pace) Until() epoch.Rank { return epoch.Rank(p.Percent / 100 * float64(epoch.EndRank)) }

func (p Pace) amendment(logs Pair) (*protocol.Amendment, error) {
	a := &protocol.Amendment{Successor: logs.To.ID(), Rate: p.Rate}
	switch {
	case !(0 <= p.Percent && p.Percent <= 100):
		return nil, api.Errorf(api.Invalid, "the share to move must be between 0 and 100 percent")
	case p.Rate > protocol.MaxRate:
		return nil, api.Errorf(api.Invalid, "a move takes at most %d labels a second", protocol.MaxRate)
	case p.Percent > 0:
		a.Until = new(p.Until())
	}
	return a, nil
}

// patience is how long a step outlasts temporary refusals, which is longer than an election.
const patience = 10 * time.Second

// insist repeats a step while its failures are temporary.
func insist[T any](ctx context.Context, o Operator, step func() (T, error)) (T, error) {
	policy := retry.Policy{Pause: Pause, Patience: patience, If: retry.Passing}
	return retry.Do(ctx, o.Host, policy, func(int) (T, error) { return step() })
}

// Start introduces the named log's successor to its clients, and starts the move there.
// On a move that is under way it changes only what pace sets, and does not end a pause.
func (o Operator) Start(ctx context.Context, log string, pace Pace) error {
	return o.start(ctx, log, pace, func(*layout.Log) error { return nil })
}

// start calls claim after its checks, and before its first write.
func (o Operator) start(ctx context.Context, log string, pace Pace, claim func(to *layout.Log) error) error {
	logs, a, err := o.plan(log, pace)
	if err != nil {
		return err
	}
	state, err := o.moveState(ctx, logs.From)
	if err != nil {
		return err
	}
	// A change that sends no further label needs nothing of the new log, which may be why it is made.
	if pace == (Pace{}) || state.Plan.Successor != a.Successor || a.Apply(state.Plan).Until > state.Plan.Until {
		if err := o.checkReady(ctx, logs); err != nil {
			return err
		}
		if err := claim(logs.To); err != nil {
			return err
		}
		if err := o.introduce(ctx, logs); err != nil {
			return err
		}
		if err := o.carryDoubts(ctx, logs); err != nil {
			return err
		}
		if err := o.carryRowsLost(ctx, logs); err != nil {
			return err
		}
	}
	return o.amend(ctx, logs.From, a)
}

// Preview makes the checks of Start, and changes nothing. It returns the move's progress with the
// share and the rate that Start would give it.
func (o Operator) Preview(ctx context.Context, log string, pace Pace) (Progress, error) {
	logs, a, err := o.plan(log, pace)
	if err == nil {
		err = o.checkReady(ctx, logs)
	}
	if err != nil {
		return Progress{}, err
	}
	state, err := o.moveState(ctx, logs.From)
	if err != nil {
		return Progress{}, err
	}
	replica, err := o.replicaState(ctx, logs.From)
	if err != nil {
		return Progress{}, err
	}
	a.Successor = state.Plan.Successor // so that a move which has not begun is described so
	state.Plan = a.Apply(state.Plan)
	return Describe(state, replica), nil
}

func (o Operator) plan(log string, pace Pace) (Pair, *protocol.Amendment, error) {
	logs, err := FindPair(o.Layout(), log)
	if err != nil {
		return Pair{}, nil, err
	}
	a, err := pace.amendment(logs)
	return logs, a, err
}

// checkReady refuses a move that would freeze labels with nowhere to go.
func (o Operator) checkReady(ctx context.Context, logs Pair) error {
	if len(logs.From.Movers) == 0 {
		return api.Errorf(api.Invalid, "log %q has no mover: add one to the cluster file first", logs.From.Name)
	}
	if err := CheckSuccessor(o.Layout(), logs.To); err != nil {
		return err
	}
	if before := o.Layout().Log(logs.From.Predecessor); before != nil {
		inCharge, err := o.HasTakenOver(ctx, logs.From)
		if err != nil {
			return err
		} else if !inCharge {
			return api.Errorf(api.Unfinished, "log %q must be sealed before %q moves", before.Name, logs.From.Name)
		}
	}
	if err := o.CheckUnfilled(ctx, logs.To); err != nil { // which only a log that is serving can pass
		return err
	}
	return o.checkFits(ctx, logs)
}

// CheckBounds refuses a log that phones would not follow, if their app ships the first one.
func CheckBounds(first, to *layout.Log) error { return checkBounds(Pair{first, to}) }

// CheckSuccessor refuses a log that some phones would not follow. An app may ship any of the logs before it.
func CheckSuccessor(cluster *layout.Cluster, log *layout.Log) error {
	for shipped := cluster.Log(log.Predecessor); shipped != nil; shipped = cluster.Log(shipped.Predecessor) {
		if err := CheckBounds(shipped, log); err != nil {
			return err
		}
	}
	return nil
}

// HasTakenOver reports whether a log records the end of its predecessor, by a seal or by a recovery.
func (o Operator) HasTakenOver(ctx context.Context, log *layout.Log) (bool, error) {
	for _, label := range [][]byte{chain.TopicFinal.Label(o.Layout().Log(log.Predecessor).ID()), chain.TopicRecovery.Label(log.ID())} {
		_, err := o.Read(ctx, log.Name, label)
		if !api.Is(err, api.NotFound) {
			return err == nil, err
		}
	}
	return false, nil
}

// Introduction returns the record in which a log names its successor.
func Introduction(from, to *layout.Log) (protocol.Item, error) {
	record, err := AsSuccessor(to).Encode()
	return protocol.RecordItem(chain.TopicSuccessor, from.ID(), record), err
}

// AsSuccessor returns what phones need in order to use a log.
func AsSuccessor(to *layout.Log) chain.Successor {
	return chain.Successor{Configuration: to.Configuration, URLs: to.IntroducedURLs()}
}

// introduce publishes the successor's configuration in the old log.
func (o Operator) introduce(ctx context.Context, logs Pair) error {
	item, err := Introduction(logs.From, logs.To)
	if err != nil {
		return err
	}
	if err = o.record(ctx, logs.From, protocol.Record, item); !errors.Is(err, errRecorded) {
		return err
	}
	// The log's replicas may have changed since it was introduced. Its keys may not.
	record, err := o.Read(ctx, logs.From.Name, item.Label)
	if err != nil {
		return err
	}
	if first, err := chain.ParseSuccessor(record); err != nil || !bytes.Equal(first.Configuration, logs.To.Configuration) {
		return api.Errorf(api.Invalid, "log %q has already named another successor", logs.From.Name)
	}
	return nil
}

// Pause stops the fence. The labels already below it are still moved.
func (o Operator) Pause(ctx context.Context, log string) error { return o.setPaused(ctx, log, true) }

// Resume undoes Pause.
func (o Operator) Resume(ctx context.Context, log string) error { return o.setPaused(ctx, log, false) }

func (o Operator) setPaused(ctx context.Context, name string, paused bool) error {
	log, err := findLog(o.Layout(), name)
	if err != nil {
		return err
	}
	state, err := o.moveState(ctx, log)
	if err != nil {
		return err
	}
	if state.Plan.Successor == (kt.Hash{}) {
		return errNoMove(name)
	}
	if to := o.Layout().Successor(name); to != nil && !paused {
		if err := o.CheckUnfilled(ctx, to); err != nil {
			return err
		}
	}
	return o.amend(ctx, log, &protocol.Amendment{Successor: state.Plan.Successor, Paused: &paused})
}

func errNoMove(log string) error {
	return api.Errorf(api.Unfinished, "no move from log %q has been started", log)
}

func (o Operator) amend(ctx context.Context, log *layout.Log, a *protocol.Amendment) error {
	sequencers := layout.Names(log.Sequencers)
	_, err := insist(ctx, o, func() (*rpc.None, error) {
		return ToAny(ctx, o.Net, protocol.Amend, sequencers, a, ReadLimit)
	})
	return err
}

// Leader returns the state of a sequencer that says it leads a log, whether or not that log can sign.
func (o Operator) Leader(ctx context.Context, log *layout.Log) (*protocol.SequencerState, error) {
	return Race(ctx, o.Host, layout.Names(log.Sequencers), 0, func(ctx context.Context, name string) (*protocol.SequencerState, error) {
		state, err := protocol.SequencerStatus.Call(ctx, o.Net, name, &rpc.None{}, ReadLimit)
		if err == nil && state.Leader != name {
			err = errors.New("it does not lead")
		}
		if err != nil {
			return nil, api.Errorf(api.Unavailable, "no leader of log %q answered: %s: %v", log.Name, name, err)
		}
		return state, nil
	})
}

// moveState asks the leader, with a report of no progress.
func (o Operator) moveState(ctx context.Context, log *layout.Log) (*protocol.Move, error) {
	return o.sweep(ctx, log, &protocol.Swept{})
}

func (o Operator) sweep(ctx context.Context, log *layout.Log, swept *protocol.Swept) (*protocol.Move, error) {
	return insist(ctx, o, func() (*protocol.Move, error) {
		return ToAny(ctx, o.Net, protocol.Sweep, layout.Names(log.Sequencers), swept, ReadLimit)
	})
}
