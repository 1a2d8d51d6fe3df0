package move

import (
	"bytes"
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Operator takes the steps of a move that need a person's decision. Each is safe to repeat.
type Operator struct {
	Host   host.Host
	Net    rpc.Network
	Layout layout.Source
}

// DefaultRate moves 40 million labels in under 17 minutes.
const DefaultRate = 40_000

// Pace limits a move.
type Pace struct {
	Rate    uint64  // labels a second; zero means DefaultRate
	Percent float64 // of all labels, after which the move waits; zero means all
}

// patience is how long a step outlasts temporary refusals, which is longer than an election.
const patience = 10 * time.Second

// insist repeats a step while its failures are temporary.
func insist[T any](ctx context.Context, o Operator, step func() (T, error)) (T, error) {
	for deadline := o.Host.Uptime() + patience; ; {
		result, err := step()
		if err == nil || !api.AsError(err).Code.Temporary() || api.Is(err, api.Halted) ||
			o.Host.Uptime() > deadline || host.Sleep(ctx, o.Host, max(pause, api.AsError(err).RetryAfter)) != nil {
			return result, err
		}
	}
}

// Start introduces the named log's successor to its clients, and starts the move there.
// On a move that is under way it changes the pace.
func (o Operator) Start(ctx context.Context, log string, pace Pace) error {
	if !(0 <= pace.Percent && pace.Percent <= 100) {
		return api.Errorf(api.Invalid, "the share to move must be between 0 and 100 percent")
	}
	logs, err := findPair(o.Layout(), log)
	if err != nil {
		return err
	}
	if err := o.checkReady(ctx, logs); err != nil {
		return err
	}
	if err := o.introduce(ctx, logs); err != nil {
		return err
	}
	plan := protocol.Plan{Successor: logs.to.ID(), Rate: pace.Rate, Until: epoch.EndRank}
	if pace.Rate == 0 {
		plan.Rate = DefaultRate
	}
	if pace.Percent > 0 {
		plan.Until = epoch.Rank(pace.Percent / 100 * float64(epoch.EndRank))
	}
	return o.steer(ctx, logs.from, plan)
}

// checkReady refuses a move that would freeze labels with nowhere to go.
func (o Operator) checkReady(ctx context.Context, logs pair) error {
	if len(logs.from.Movers) == 0 {
		return api.Errorf(api.Invalid, "log %q has no mover: add one to the cluster file first", logs.from.Name)
	}
	if before := o.Layout().Log(logs.from.Predecessor); before != nil {
		_, err := o.Read(ctx, logs.from.Name, chain.TopicFinal.Label(before.ID()))
		if api.Is(err, api.NotFound) {
			return api.Errorf(api.Unfinished, "log %q must be sealed before %q moves", before.Name, logs.from.Name)
		} else if err != nil {
			return err
		}
	}
	// Only a log that is serving can tell that a label is absent.
	if _, err := o.Read(ctx, logs.to.Name, chain.TopicFinal.Label(logs.from.ID())); !api.Is(err, api.NotFound) {
		return err
	}
	return nil
}

// Introduction returns the record in which a log names its successor.
func Introduction(from, to *layout.Log) (protocol.Item, error) {
	successor := chain.Successor{Configuration: to.Configuration}
	replicas := layout.ReplicasOf(to.Sample(0, maxURLs))
	for _, replica := range replicas[:min(len(replicas), maxURLs)] {
		successor.URLs = append(successor.URLs, replica.URL())
	}
	record, err := successor.Encode()
	return protocol.RecordItem(chain.TopicSuccessor, from.ID(), record), err
}

// introduce publishes the successor's configuration in the old log.
func (o Operator) introduce(ctx context.Context, logs pair) error {
	item, err := Introduction(logs.from, logs.to)
	if err != nil {
		return err
	}
	if err = o.record(ctx, logs.from, protocol.Record, item); !errors.Is(err, errRecorded) {
		return err
	}
	// The log's replicas may have changed since it was introduced. Its keys may not.
	record, err := o.Read(ctx, logs.from.Name, item.Label)
	if err != nil {
		return err
	}
	if first, err := chain.ParseSuccessor(record); err != nil || !bytes.Equal(first.Configuration, logs.to.Configuration) {
		return api.Errorf(api.Invalid, "log %q has already named another successor", logs.from.Name)
	}
	return nil
}

// maxURLs keeps the successor's record small, since every phone fetches it.
const maxURLs = 32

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
	state.Plan.Paused = paused
	return o.steer(ctx, log, state.Plan)
}

func errNoMove(log string) error {
	return api.Errorf(api.Unfinished, "no move from log %q has been started", log)
}

func (o Operator) steer(ctx context.Context, log *layout.Log, plan protocol.Plan) error {
	_, err := insist(ctx, o, func() (*rpc.None, error) {
		return toAny(ctx, o.Net, protocol.Steer, layout.Names(log.Sequencers), &plan, readLimit)
	})
	return err
}

// moveState asks the leader, with a report of no progress.
func (o Operator) moveState(ctx context.Context, log *layout.Log) (*protocol.Move, error) {
	return insist(ctx, o, func() (*protocol.Move, error) {
		return toAny(ctx, o.Net, protocol.Sweep, layout.Names(log.Sequencers), &protocol.Swept{}, readLimit)
	})
}
