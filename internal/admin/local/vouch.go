package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// ErrUnwitnessed reports a log that cannot start until the operator vouches for it.
var ErrUnwitnessed = errors.New("no witness can tell whether it was restored from a backup")

// awaitLogs is WaitReady for every node, except that it does not wait for a log that cannot start.
// If vouch is set, it gives the operator's word to each leader that asks for it.
func (c *Cluster) awaitLogs(ctx context.Context, vouch bool) error {
	return c.watchUntilReady(ctx, nil, func(log *layout.Log, state *protocol.SequencerState) (bool, error) {
		switch {
		case state.Halted != "":
			return false, fmt.Errorf("log %s has halted: %s", log.Name, state.Halted)
		case state.Waiting != "" && 2*countWitnesses(state, objects) > len(state.Witnesses):
			return false, fmt.Errorf("log %s cannot start: %s", log.Name, state.Waiting)
		case countWitnesses(state, isSilent) > 0: // it is still starting
			return false, nil
		case state.Unwitnessed:
			if err := c.checkNotRestored(ctx, log, state); err != nil && !vouch {
				return false, err
			}
			err := c.CheckNoLaterHead(ctx, log, state.Head.Size)
			if errors.As(err, new(deploy.OvertakenError)) {
				return false, nil
			}
			if err = cmp.Or(c.CheckNotEnded(ctx, log), err); err == nil && vouch { // an end says more than a later head
				c.dropMarks(log)
			}
			return true, err
		}
		return true, nil
	})
}

// checkNotRestored fails with ErrUnwitnessed unless the sequencers' processes or the witnesses' disks can stand in for the operator's word.
func (c *Cluster) checkNotRestored(ctx context.Context, log *layout.Log, state *protocol.SequencerState) error {
	switch forgotten := c.forgottenHead(log); {
	case forgotten > state.Head.Size:
		return GoneBackError{fmt.Errorf("log %s has gone back to size %d, from %d when it last ran on this machine, so going on would fork it and lose updates", log.Name, state.Head.Size, forgotten)}
	case c.keptRunning(ctx, log):
	case !witnessesAgree(log, state):
		return fmt.Errorf("log %s stopped at size %d, and %w", log.Name, state.Head.Size, ErrUnwitnessed)
	case !state.Unused && !c.witnessesInPlace(log, state):
		return fmt.Errorf("log %s stopped at size %d, and its files have since been copied, so %w", log.Name, state.Head.Size, ErrUnwitnessed)
	}
	return nil
}

// keptRunning reports whether most of a log's sequencers have run without a break since it last worked. Only its witnesses
// have then restarted. A copy of the folder may still have gone on meanwhile, on other ports, which only forgottenHead shows.
func (c *Cluster) keptRunning(ctx context.Context, log *layout.Log) bool {
	var warm atomic.Int64
	_ = host.Each(host.OS{}, len(log.Sequencers), len(log.Sequencers), func(i int) error { // silence counts as cold
		state, err := protocol.SequencerStatus.Call(ctx, c.Net(), log.Sequencers[i].Name, &rpc.None{}, time.Second)
		if err == nil && state.Warm {
			warm.Add(1)
		}
		return nil
	})
	return 2*int(warm.Load()) > len(log.Sequencers)
}

// GoneBackError is ErrUnwitnessed for a log that is known to have been restored.
type GoneBackError struct{ error }

// Unwrap returns ErrUnwitnessed.
func (GoneBackError) Unwrap() error { return ErrUnwitnessed }

// awaitUnrestored is WaitReady, except that it fails for a log that may have been restored.
func (c *Cluster) awaitUnrestored(ctx context.Context, names ...string) error {
	return c.watchUntilReady(ctx, names, func(log *layout.Log, state *protocol.SequencerState) (bool, error) {
		if !state.Unwitnessed || countWitnesses(state, isSilent) > 0 {
			return false, nil
		}
		if err := c.checkNotRestored(ctx, log, state); err != nil {
			return false, fmt.Errorf("%w; to go on from there, run `keyferry vouch %s %d`, and then this again", err, log.Name, state.Head.Size)
		}
		return true, nil
	})
}

// A verdict says whether to vouch for a log if its leader asks, or why the wait for it is in vain.
type verdict func(*layout.Log, *protocol.SequencerState) (vouch bool, err error)

// watchUntilReady waits for the named nodes, or for all, and meanwhile acts on the verdict on each log.
func (c *Cluster) watchUntilReady(ctx context.Context, names []string, judge verdict) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(c.watchLogs(ctx, judge)) }()
	err := c.awaitNodes(ctx, names)
	if err != nil && ctx.Err() != nil {
		return cmp.Or(failureOf(ctx), err)
	}
	for _, log := range c.Layout().Logs { // a log that was vouched for here has no more use for its voucher
		if err == nil {
			err = c.OfferVoucher(ctx, log)
		}
	}
	return err
}

// failureOf returns the verdict that ended a context, if one did.
func failureOf(ctx context.Context) error {
	if cause := context.Cause(ctx); !errors.Is(cause, ctx.Err()) {
		return cause
	}
	return nil
}

func (c *Cluster) watchLogs(ctx context.Context, judge verdict) error {
	for {
		for _, log := range c.Layout().Logs {
			state := c.leaderState(ctx, log)
			vouch, err := judge(log, &state)
			if err != nil {
				return err
			}
			if vouch && state.Unwitnessed {
				_ = c.ErasureLog(operator.Operator{Host: host.OS{}, Net: c.Net(), Layout: c.Layout}).Vouch(ctx, log, &state) // a leader that missed it asks again
			}
		}
		if err := host.Sleep(ctx, host.OS{}, 10*pollInterval); err != nil {
			return err
		}
	}
}

// witnessesAgree reports whether most witnesses' disks end where the sequencers' do, or the log is new and has shown them nothing.
func witnessesAgree(log *layout.Log, state *protocol.SequencerState) bool {
	var lag kt.Size
	if !state.Reserving { // they get each head after it is signed
		lag = max(1, kt.Size(followingLag/log.Period))
	}
	return state.Unused || 2*countWitnesses(state, func(w protocol.WitnessStanding) bool { return w.Size+lag >= state.Head.Size }) > len(log.Witnesses)
}

// witnessesInPlace reports whether most witnesses have the very folders that they had at the log's latest head. Copies always agree.
func (c *Cluster) witnessesInPlace(log *layout.Log, state *protocol.SequencerState) bool {
	originals := *state
	originals.Witnesses = slices.DeleteFunc(slices.Clone(state.Witnesses), func(w protocol.WitnessStanding) bool {
		signed := time.UnixMilli(int64(state.Timestamp))
		return !inPlaceSince(deploy.Data(deploy.NodeFolder(c.Dir, w.Name)), signed, signed.Add(stopTime))
	})
	return witnessesAgree(log, &originals)
}

// followingLag is how far a witness may lag behind a log that does not reserve its heads.
const followingLag = 1500 * time.Millisecond

func countWitnesses(state *protocol.SequencerState, counts func(protocol.WitnessStanding) bool) (n int) {
	for _, w := range state.Witnesses {
		if counts(w) {
			n++
		}
	}
	return n
}

func isSilent(w protocol.WitnessStanding) bool { return w.Standing == protocol.Silent }

func objects(w protocol.WitnessStanding) bool {
	return w.Standing == protocol.Conflicting || w.Standing == protocol.Closing
}

// versionFile marks a folder whose logs have the witnesses that their operator chose. Release 0.2.0
// wrote none, and gave a log no witness unless asked to.
const versionFile = "local.version"

func markVersion(dir string) error {
	return os.WriteFile(filepath.Join(dir, versionFile), []byte("2\n"), 0o644)
}

func predatesWitnesses(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, versionFile))
	return errors.Is(err, fs.ErrNotExist)
}

// addWitnesses gives one to each running log that has none.
func addWitnesses(spec *deploy.Spec) {
	for _, log := range spec.Logs {
		if len(log.Witnesses) == 0 && len(log.Sequencers) > 0 {
			log.Witnesses = Shape{}.witnesses(log.Name)
		}
	}
}
