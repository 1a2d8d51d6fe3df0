// Package recovery takes a directory from logs that cannot go on to a new one. It fills the new log from
// the files of stopped replicas, and publishes the notice that sends phones there.
package recovery

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// ErrNoCopy reports that part of a log has no sound copy at the head that was asked for.
var ErrNoCopy = errors.New("a copy is missing")

// Recovery is the operator's decision to abandon the logs before one. Each step is safe to repeat.
type Recovery struct {
	operator.Operator
	Target *layout.Log
	Stolen bool
	// Revision is the config revision of the operator's folder, if there is one. A later revision that removes the target stops the recovery.
	Revision uint64
	// Unwitnessed is the operator's waiver: go on although an erasure may be unknown, or a log cannot be closed at its witnesses.
	Unwitnessed bool
	// IsOff is the operator's word that every sequencer, replica and lookup server of the named logs is off, and stays off.
	IsOff []string
	// Gathered is the operator's word that the folder has every operator's records of erasures.
	Gathered bool
	// Stopped is set only for a trial cluster, whose earlier logs the command has itself stopped.
	// It has the data folder of every replica and witness, by name.
	Stopped map[string]host.Disk

	// Copies, Heads and Lost are by the names of logs. Nothing is read of a log that is lost, and one that
	// the layout lacks is named by its ID.
	Copies map[string][]Copy
	Heads  map[string]Head
	Lost   []string

	Shipped    []byte   // the latest notice that the operator's folder has published, if any
	Earlier    [][]byte // those before it, oldest first
	ErasureLog ErasureLog
	Erasures   []string                                     // the IDs of those in it that failed or may be a thief's, and that the operator wants
	Revive     bool                                         // keep the moved values that the log before has erased, and that no erasure in it covers
	Placement  func(log string) (epoch.PlacementKey, error) // asked only for a sealed log with erasures
	// KeepUntraced is the part of Revive that keeps a moved value whose age no log shows. No log has erased such a value.
	KeepUntraced bool
	// SpareHeads lets Heads name a log that is not read, as a rehearsal does before it knows which are.
	SpareHeads bool
	// Accepted is the digest, from an earlier refusal, of the accounts that the operator leaves erased with no erasure to account for it.
	Accepted string

	State     host.Disk // keeps the progress
	SaveEvery int       // labels; about a million by default
	Archive   string    // the folder that is published to phones
	Progress  func(step string, done, total uint64)
}

// Refusal is the failure of a check. Nothing has been written to the target.
type Refusal struct{ error }

// Unwrap returns the cause.
func (r Refusal) Unwrap() error { return r.error }

// Fill copies every label to the target, and returns the notice for it with no signature yet. The target
// takes no write from users until that notice is published.
func (r *Recovery) Fill(ctx context.Context) (*Outcome, error) {
	p, plan, err := r.prepare(ctx, true)
	defer plan.close()
	if err != nil {
		return nil, Refusal{err}
	}
	if plan.heads == nil {
		err = r.closeLogs(ctx, plan)
	} else {
		err = r.copyAll(ctx, plan, p)
	}
	if errors.Is(err, errCancelled) && p.filledBy > 0 { // a batch that was on its way may have come after an erasure
		err = errors.Join(err, r.endBasis(ctx, p.filledBy))
	}
	if err == nil {
		err = r.exportTrees(&plan.trees)
	}
	if err != nil {
		return nil, err
	}
	p.Notice, p.Abandoned = plan.notice, plan.abandoned
	return &p.Outcome, r.saveProgress(ctx, p)
}

// prepare makes every check of a run, and changes nothing. Unless the target is running, it leaves out those that ask it.
func (r *Recovery) prepare(ctx context.Context, running bool) (*progress, *plan, error) {
	p, err := r.loadProgress(r.Target)
	if err == nil && running {
		err = r.checkProgress(ctx, p)
	}
	if err == nil && running && p.Notice == nil {
		err = r.checkTarget(ctx)
	}
	if err == nil && running && r.Revision > 0 {
		err = r.PreviewClaim(ctx, r.Target, r.Revision, r.Target)
	}
	whole := false
	if err == nil {
		whole, err = r.gatherErasureLog(ctx)
	}
	if err == nil && running {
		err = r.checkNotCancelled(ctx)
	}
	if err == nil {
		err = r.checkWanted()
	}
	if err != nil {
		return nil, new(plan), err
	}
	if p.Notice != nil {
		planned, err := r.planAfterCopy(ctx, p, running)
		return p, planned, err
	}
	p.premises.chosen = slices.Sorted(maps.Keys(r.Heads))
	var filling *chain.Notice
	if running {
		if filling, err = r.readNotice(ctx, protocol.TopicFilling); err != nil {
			return nil, new(plan), err
		}
	}
	planned, err := r.plan(ctx, filling, running)
	if err == nil && running {
		err = r.readFilling(ctx, planned)
	}
	if err == nil {
		err = cmp.Or(r.checkWitnesses(ctx, planned), r.checkWhole(planned, whole), r.checkVouches(planned), r.checkStillLossless(ctx, planned), r.checkEndsVouched(ctx, planned))
	}
	return p, planned, err
}

func (r *Recovery) copyAll(ctx context.Context, plan *plan, p *progress) error {
	if err := r.beginBasis(ctx, plan); err != nil {
		return err
	}
	if err := r.commitTo(ctx, plan.heads, p); err != nil {
		return err
	}
	if err := r.closeLogs(ctx, plan); err != nil {
		return err
	}
	for _, s := range plan.sources { // a log may have run during the checks
		if err := r.checkLatest(ctx, s); err != nil {
			return err
		}
	}
	if err := r.carryErasures(ctx, "recording the erasure log's erasures", plan.erasures, p); err != nil {
		return err
	}
	if err := r.noteLostRows(ctx, plan); err != nil {
		return err
	}
	// The newest log goes first. A copy never replaces one, so each label ends with its latest value.
	for _, s := range plan.sources {
		if err := r.fillFrom(ctx, s, p); err != nil {
			return fmt.Errorf("filling log %q from %q: %w", r.Target.Name, s.log.Name, err)
		}
	}
	if err := r.listDoubts(ctx, plan, p); err != nil {
		return fmt.Errorf("listing the labels that are taken back: %w", err)
	}
	for _, s := range plan.sources {
		for _, v := range s.survivors {
			p.premises.copies = append(p.premises.copies, v.tip())
		}
	}
	plan.notice.FilledBy, plan.notice.Diverged = p.filledBy, plan.notice.Diverged || p.Diverged > 0
	return cmp.Or(r.endBasis(ctx, p.filledBy), r.checkVerdict(ctx))
}

// earlier returns the logs before the target, oldest first.
func (r *Recovery) earlier() []*layout.Log {
	logs := r.Layout().Logs
	if i := slices.IndexFunc(logs, func(l *layout.Log) bool { return l.Name == r.Target.Name }); i >= 0 {
		return logs[:i]
	}
	return logs // of a preview whose target has yet to be added
}

func (r *Recovery) checkTarget(ctx context.Context) error {
	if r.Target.Predecessor == "" {
		return api.Errorf(api.Invalid, "no log comes before %q: add the log to recover to at the end of the cluster file", r.Target.Name)
	}
	if err := operator.CheckBounds(r.Layout().Logs[0], r.Target); err != nil {
		return err
	}
	inCharge, err := r.HasTakenOver(ctx, r.Target)
	if err != nil {
		return fmt.Errorf("log %q must be running: %w", r.Target.Name, err)
	}
	if inCharge {
		return api.Errorf(api.Invalid, "log %q has already taken over from %q: to leave it, recover to a log after it", r.Target.Name, r.Target.Predecessor)
	}
	return nil
}

// checkStopped refuses a log that could still save updates which the target would lack.
func (r *Recovery) checkStopped(ctx context.Context, logs ...string) error {
	sequencers := slices.DeleteFunc(r.Layout().Nodes(), func(n *layout.Node) bool { return n.Role != layout.Sequencer || !slices.Contains(logs, n.Log) })
	return host.Each(r.Host, len(sequencers), len(sequencers), func(i int) error {
		n := sequencers[i]
		switch state, err := protocol.SequencerStatus.Call(ctx, r.Net, n.Name, &rpc.None{}, witnessLimit); {
		case err != nil:
			return nil
		case state.Sealed:
			return api.Errorf(api.Invalid, "%s is running, and log %q is sealed, but this recovery would end it before the seal, as it does with a backup from before then. "+
				"To keep all of that log, stop the replicas of one of its cells, and give their data with --copy. "+
				"Only to end it sooner, stop every node of it but its witnesses", n.Name, n.Log)
		}
		return api.Errorf(api.Invalid, "%s is running: stop every node of log %q but its witnesses first", n.Name, n.Log)
	})
}

// readFilling gives a plan the record of its heads: the one that the target holds, or else a new one. A second
// attempt with other heads would leave a mixture of the two, so it is refused even if the progress is lost.
func (r *Recovery) readFilling(ctx context.Context, p *plan) error {
	recorded, err := r.readNotice(ctx, protocol.TopicFilling)
	switch p.repeated = recorded != nil; {
	case err != nil:
		return err
	case recorded == nil:
		recorded = &chain.Notice{Number: p.notice.Number, Stolen: p.notice.Stolen, Ends: p.notice.Ends}
	case !slices.Equal(recorded.Ends, p.notice.Ends):
		return r.errOtherHeads(recorded.Ends, r.begunAsTheft(p, recorded))
	case !r.Stolen && r.begunAsTheft(p, recorded):
		return r.errOtherHeads(recorded.Ends, true)
	}
	p.notice.Stolen = p.notice.Stolen || recorded.Stolen
	p.heads, err = recorded.Content()
	return err
}

// commitTo records the plan's heads in the target before any copy.
func (r *Recovery) commitTo(ctx context.Context, heads []byte, p *progress) error {
	results, err := r.put(ctx, protocol.Record, []protocol.Item{protocol.RecordItem(protocol.TopicFilling, r.Target.ID(), heads)})
	if err != nil {
		return err
	}
	if results.Each[0].Outcome != protocol.Saved {
		return api.Errorf(api.Invalid, "another recovery has just begun to fill log %q", r.Target.Name)
	}
	p.filledBy = max(p.filledBy, results.Size)
	return nil
}

// begunAsTheft reports whether an earlier run of this fill declared a theft. The target's record also repeats those of earlier recoveries.
func (r *Recovery) begunAsTheft(p *plan, recorded *chain.Notice) bool {
	var inherited chain.Notice
	p.past.bequeath(&inherited)
	return recorded.Stolen && !inherited.Stolen || r.hasNoted(r.Target, func(b Basis) bool { return b.Stolen })
}

func (r *Recovery) errOtherHeads(ends []chain.End, stolen bool) error {
	var flags []string
	if stolen {
		flags = append(flags, "--stolen")
	}
	for _, end := range ends {
		flags = append(flags, r.describe(end))
	}
	return api.Errorf(api.Invalid, "log %q has been partly filled from other heads or with other flags (%s): choose those again, or recover to a log after it",
		r.Target.Name, strings.Join(flags, " "))
}

// ParseID reads the name by which the logs know a log, in hex.
func ParseID(text string) (id kt.Hash, ok bool) {
	decoded, err := hex.DecodeString(text)
	copy(id[:], decoded)
	return id, err == nil && text == hex.EncodeToString(id[:])
}
