package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// The target must take no update while a phone could accept an answer from an abandoned log, or that phone would be given a
// replaced key. A log that does not answer the operator may only be cut off, and still serve phones. So the notice is recorded
// only once each abandoned log is quiet: either the operator says that it is off, or its witnesses have kept it from signing
// for so long that phones refuse its last head. See journal/an-abandoned-log-must-be-quiet.md.

// closedSince is a time after which no head of a log was reserved or is dated, or zero if none is known.
// The operator's folder keeps one for each target and abandoned log. Losing it only starts the wait again.
// Release 0.7.0 kept it under another name, which is never read, since that release did not ask which witnesses the sequencers count.
type closedSince kt.Timestamp

// Code implements wire.Message.
func (t *closedSince) Code(c *wire.Codec) { wire.Uint(c, t) }

func (r *Recovery) closedFile(log *layout.Log) durable.File {
	id := log.ID()
	return progressFile(r.Target, fmt.Sprintf("stopped-%x", id[:8]), "keyferry recovery closure 1\n")
}

func (r *Recovery) loadClosedSince(log *layout.Log) (since closedSince, _ error) {
	err := r.closedFile(log).Load(r.State, &since)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return 0, nil
	}
	return since, err
}

// closeLog closes a log at its witnesses, and returns what each then holds. It stores the time at which that first stopped the log.
func (r *Recovery) closeLog(ctx context.Context, log *layout.Log) ([]*protocol.WitnessState, error) {
	since, err := r.loadClosedSince(log)
	if err == nil && since > 0 && mayBeOpen(r.witnessed(ctx, log)) { // before it is closed again, which hides that
		since = 0
		err = r.closedFile(log).Save(r.State, &since)
	}
	if err != nil {
		return nil, err
	}
	states := r.setClosure(ctx, log, protocol.Closed)
	if since > 0 || !stopsSigning(log, states) {
		return states, nil
	}
	_, latest, err := r.readClocks(ctx)
	if err != nil {
		return nil, err
	}
	for _, state := range states {
		if state != nil {
			latest = max(latest, state.Dated)
		}
	}
	return states, r.closedFile(log).Save(r.State, new(closedSince(latest)))
}

// stopsSigning reports whether most of a log's witnesses hold it closed, and can date the last head that they reserved.
// One that has reserved none since it started shows nothing: the log may sign without witnesses, or have dated its heads far ahead.
// The same must hold of each former list, since a log that is cut off may have had none of the revisions since.
// The folder may not know every such list, so it must also hold of the one that each sequencer last told those witnesses.
func stopsSigning(log *layout.Log, states []*protocol.WitnessState) bool {
	var closed []string
	lists, told := append(slices.Clip(log.FormerWitnesses), layout.Names(log.Witnesses)), map[string]bool{}
	for i, state := range states {
		if state != nil && state.Closure != protocol.Open && state.Dated > 0 {
			closed = append(closed, log.Witnesses[i].Name)
			for sequencer, list := range state.Counted {
				lists, told[sequencer] = append(lists, list), true
			}
		}
	}
	maySign := func(list []string) bool {
		open := slices.DeleteFunc(slices.Clone(list), func(name string) bool { return slices.Contains(closed, name) })
		return 2*len(open) >= len(list)
	}
	return !slices.ContainsFunc(lists, maySign) && !slices.ContainsFunc(log.Sequencers, func(n *layout.Node) bool { return !told[n.Name] })
}

// readClocks returns the operator's time and that of the target's latest head, in order.
// The wait runs from the later to the earlier, so that one wrong clock cannot shorten it.
func (r *Recovery) readClocks(ctx context.Context) (earliest, latest kt.Timestamp, _ error) {
	state, err := r.targetState(ctx)
	if err != nil {
		return 0, 0, err
	}
	now := r.now()
	return min(now, state.Timestamp), max(now, state.Timestamp), nil
}

// targetState asks the target's leader, and outlasts an election.
func (r *Recovery) targetState(ctx context.Context) (*protocol.SequencerState, error) {
	policy := retry.Policy{Pause: r.Target.Period, Patience: patience, If: retry.Passing}
	return retry.Do(ctx, r.Host, policy, func(int) (*protocol.SequencerState, error) { return r.Leader(ctx, r.Target) })
}

// checkQuiet fails while a phone could accept an answer from a log that the fill has abandoned.
// A trial cluster's logs were stopped by the command itself, and a log with no sequencers in the layout had ended before.
func (r *Recovery) checkQuiet(ctx context.Context) error {
	filled, err := r.loadProgress(r.Target)
	if err != nil || r.Stopped != nil {
		return err
	}
	var unquiet []error
	for _, log := range r.earlier() {
		switch {
		case len(log.Sequencers) == 0, filled.Notice != nil && !slices.Contains(filled.Abandoned, log.Name):
		case slices.Contains(r.IsOff, log.Name):
			unquiet = append(unquiet, r.checkOff(ctx, log))
		default:
			unquiet = append(unquiet, r.checkHeadsExpired(ctx, log))
		}
	}
	return errors.Join(unquiet...)
}

// checkOff refuses the operator's word that a log is off if one of its servers answers. Fill has asked its sequencers.
func (r *Recovery) checkOff(ctx context.Context, log *layout.Log) error {
	servers := slices.Concat(log.Replicas(), log.Lookups)
	return host.Each(r.Host, len(servers), len(servers), func(i int) error {
		if _, err := protocol.ReplicaStatus.Call(ctx, r.Net, servers[i].Name, &rpc.None{}, witnessLimit); err == nil {
			return api.Errorf(api.Invalid, "log %q is not off, since %s is running. Stop its replicas, and run `keyferry lookup-servers stop %[1]s` if it has shared ones", log.Name, servers[i].Name)
		}
		return nil
	})
}

// checkHeadsExpired fails until phones refuse every head that a log can have signed. The bound is in the log's signed
// configuration, which no phone of any release exceeds. MaxAhead is added for a phone whose clock is behind the log's.
func (r *Recovery) checkHeadsExpired(ctx context.Context, log *layout.Log) error {
	const word = "make sure that every sequencer, replica and lookup server of that log is off and stays off, and add --is-off"
	since, err := r.loadClosedSince(log)
	if err != nil {
		return err
	} else if since == 0 {
		return api.Errorf(api.Unfinished, "log %q may still be serving phones, and its witnesses cannot show that it has stopped signing. To record the notice, %s %[1]s", log.Name, word)
	}
	now, _, err := r.readClocks(ctx)
	if err != nil {
		return err
	}
	config := log.Config()
	left := config.MaxBehind + config.MaxAhead - time.Duration(int64(now)-int64(since))*time.Millisecond
	if left >= 0 {
		return api.Errorf(api.Unfinished, "log %q may be cut off and still serve phones, which would accept its old keys for another %v. "+
			"Run this again after that. To record the notice now, %s %[1]s", log.Name, left.Truncate(time.Second)+time.Second, word)
	}
	return nil
}
