package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/witness"
	"keyferry.example/keyferry/kt"
)

// A dead log's witnesses give a recovery what no copy can: the erasures made since the copy, the root of the last epoch,
// and the promise that the log signs nothing more. Only the operator may do without them.

const (
	witnessLimit = 3 * time.Second
	waiver       = "--without-witnesses"
)

// askWitnesses returns what each of a log's witnesses says, or nil for one that is silent or of an earlier release.
func (r *Recovery) askWitnesses(log *layout.Log, ask func(witness string) (*protocol.WitnessState, error)) []*protocol.WitnessState {
	states := make([]*protocol.WitnessState, len(log.Witnesses))
	_ = host.Each(r.Host, len(states), len(states), func(i int) error { // no job fails
		if state, err := ask(log.Witnesses[i].Name); err == nil && state.Incarnation != 0 {
			states[i] = state
		}
		return nil
	})
	return states
}

// witnessed returns what each of a log's witnesses holds, or nil. In a trial cluster it reads their folders.
func (r *Recovery) witnessed(ctx context.Context, log *layout.Log) []*protocol.WitnessState {
	if r.Stopped == nil {
		return r.askWitnesses(log, func(name string) (*protocol.WitnessState, error) {
			return protocol.WitnessStatus.Call(ctx, r.Net, name, &rpc.None{}, witnessLimit)
		})
	}
	states := make([]*protocol.WitnessState, len(log.Witnesses))
	for i, n := range log.Witnesses {
		if state, err := witness.Check(r.Stopped[n.Name]); err == nil && state.Latest().Size > 0 {
			states[i] = &state
		}
	}
	return states
}

// witnessedRoots returns the roots of the last heads that a log's witnesses know it to have signed, or to have been about to sign.
func (r *Recovery) witnessedRoots(ctx context.Context, log *layout.Log) (roots []kt.Hash) {
	for _, state := range r.witnessed(ctx, log) {
		if state != nil {
			roots = append(roots, state.Head.Root, state.Voted.Root)
		}
	}
	return roots
}

func (r *Recovery) setClosure(ctx context.Context, log *layout.Log, closure protocol.Closure) []*protocol.WitnessState {
	return r.askWitnesses(log, func(name string) (*protocol.WitnessState, error) {
		return protocol.SetClosure.Call(ctx, r.Net, name, &closure, witnessLimit)
	})
}

// lackingMajority returns the witnesses that have no state, unless most have one.
func lackingMajority(log *layout.Log, states []*protocol.WitnessState) (names []string) {
	for i, state := range states {
		if state == nil {
			names = append(names, log.Witnesses[i].Name)
		}
	}
	if 2*len(names) < len(states) {
		return nil
	}
	return names
}

// needWitnesses fails unless most witnesses of each abandoned log answer. The operator may waive that, or say that the log is lost.
// Once the target is full, the waiver under which it was filled still holds.
func (r *Recovery) needWitnesses(ctx context.Context, p *plan, ask func(context.Context, *layout.Log) ([]*protocol.WitnessState, error)) error {
	waived := r.Unwitnessed || p.heads == nil && r.hasNoted(r.Target, func(b Basis) bool { return b.Unwitnessed })
	for _, log := range r.among(p.abandoned) {
		states, err := ask(ctx, log)
		if err != nil {
			return err
		}
		end, _ := p.notice.End(log.ID())
		if silent := lackingMajority(log, states); len(silent) > 0 && !waived && end.Size > 0 && !r.isLost(log.Name) {
			return api.Errorf(api.Unavailable, "a recovery needs most witnesses of log %q, and these are down, lost or of an earlier release: %s. Start them. "+
				"If you cannot, copy every operator's erasures/ into this folder's, see that no node of that log starts again, and say %s", log.Name, strings.Join(silent, ", "), waiver)
		}
	}
	return nil
}

func (r *Recovery) checkWitnesses(ctx context.Context, p *plan) error {
	return r.needWitnesses(ctx, p, func(ctx context.Context, log *layout.Log) ([]*protocol.WitnessState, error) {
		return r.witnessed(ctx, log), nil
	})
}

// checkStillClosed refuses to finish a fill on trust if a log's witnesses no longer hold it closed, since it may have saved updates meanwhile.
// The operator must name its latest copies, which checkCopiesAgain compares, or else give those updates up.
// A copy that is only found does not count, since it may be stale or unreadable.
func (r *Recovery) checkStillClosed(ctx context.Context, p *plan) error {
	for _, log := range r.among(p.abandoned) {
		end, _ := p.notice.End(log.ID())
		if _, chosen := r.Heads[log.Name]; chosen || r.Stopped != nil || end.Size == 0 || !mayBeOpen(r.witnessed(ctx, log)) {
			continue
		}
		if s := p.source(log.Name); s != nil && slices.ContainsFunc(s.survivors, func(v survivor) bool { return !v.found }) {
			latest := s.chooseEnd(Head{}) == nil && !r.lookBeyond(ctx, s).updates
			if s.end = end; latest {
				continue
			}
		}
		return api.Errorf(api.Invalid, "log %q is open at its witnesses, so it may have saved updates since %q was filled. Name its latest copies of every partition with --copy. "+
			"To give any such updates up, say %s", log.Name, r.Target.Name, r.describe(end))
	}
	return nil
}

// mayBeOpen reports whether some witness holds a log open, and those that hold it closed are no majority.
// A silent witness may be open too, and a closed one may have missed a cancellation.
func mayBeOpen(states []*protocol.WitnessState) bool {
	open, closed := 0, 0
	for _, state := range states {
		if state != nil && state.Closure == protocol.Open {
			open++
		} else if state != nil {
			closed++
		}
	}
	return open > 0 && 2*closed <= len(states)
}

// among returns those logs before the target that have one of some names.
func (r *Recovery) among(names []string) []*layout.Log {
	return slices.DeleteFunc(slices.Clone(r.earlier()), func(log *layout.Log) bool { return !slices.Contains(names, log.Name) })
}

// checkWhole refuses to copy values while an erasure of one may be missing from the erasure log.
// A trial cluster is one folder, all of which has been read, so only a backup that the operator names is in doubt there.
func (r *Recovery) checkWhole(p *plan, whole bool) error {
	if r.Unwitnessed {
		return nil
	}
	trial := r.Stopped != nil
	const advice = "copy every operator's erasures/ into this folder's, and say " + waiver
	for _, s := range p.sources {
		if !whole && !trial {
			return api.Errorf(api.Unavailable, "the record of erasures may be incomplete, so the copy of log %q could bring an erased value back. "+
				"No running replica is sure to have all of it, and neither are most witnesses: each that answered has restarted since the log died. To go on, %s", s.log.Name, advice)
		}
		if i := slices.IndexFunc(s.holders, func(v survivor) bool { return !v.keptErasures && v.damage != nil }); i >= 0 && !whole {
			return api.Errorf(api.Invalid, "%v.\nTo go on without the backup's record of erasures, %s", s.holders[i].damage, advice)
		}
		// Each copy that is read counts by itself, since a later one of other partitions says nothing of its values.
		if slices.ContainsFunc(s.holders, func(v survivor) bool { return !v.keptErasures && v.damage == nil && (!trial || !v.found) }) {
			return api.Errorf(api.Invalid, "some copies of log %q were made by release 0.5.0 or earlier, which kept erasures only in operators' folders. "+
				"Give later copies instead, or %s", s.log.Name, advice)
		}
	}
	return nil
}

// closeLogs closes the abandoned logs at their witnesses, so that they save nothing which the target would lack. It comes after
// every check and before the first copy, and Cancel undoes it. A trial cluster's witnesses are stopped with their log.
func (r *Recovery) closeLogs(ctx context.Context, p *plan) error {
	if r.Stopped != nil || p.tookOver {
		return nil
	}
	if err := r.checkVerdict(ctx); err != nil { // the checks may have taken hours
		return err
	}
	if err := r.needWitnesses(ctx, p, r.closeLog); err != nil {
		return err
	}
	if err := r.checkVerdict(ctx); err != nil {
		return fmt.Errorf("%w. This run has closed the old logs: to go back to them, run 'keyferry recover --cancel'", err)
	}
	return nil
}

// closeForGood makes the abandoned logs' closure permanent, once the notice is recorded.
// A witness that misses the call stays closed, since Cancel refuses.
// A sealed log that goes on serving is left open.
func (r *Recovery) closeForGood(ctx context.Context) error {
	filled, err := r.loadProgress(r.Target)
	for _, log := range r.among(filled.Abandoned) {
		r.setClosure(ctx, log, protocol.ClosedForGood)
	}
	return err
}
