// Package recovery takes a directory from logs that cannot go on to a new one. It fills the new log from
// the files of stopped replicas, and publishes the notice that sends phones there.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// ErrNoCopy reports that part of a log has no sound copy at the head that was asked for.
var ErrNoCopy = errors.New("a copy is missing")

// Recovery is the operator's decision to abandon the logs before one. Each step is safe to repeat.
type Recovery struct {
	move.Operator
	Target *layout.Log
	Stolen bool

	// Copies, Heads and Lost are by the names of logs. Nothing is read of a log that is lost.
	Copies map[string][]Copy
	Heads  map[string]Head
	Lost   []string
	// Erased reports whether an erasure covers the version of a label that an entry of a log added.
	// It is asked because a copy may be older than the erasure. The entry's time is costly to get.
	Erased func(log string, label []byte, entry kt.Position, added func() time.Time) bool

	State     host.Disk // keeps the progress
	SaveEvery int       // labels; about a million by default
	Archive   string    // the folder that is published to phones
	Progress  func(step string, done, total uint64)
}

// Fill copies every label to the target, and returns the notice for it with no signature yet. The target
// takes no write from users until that notice is published.
func (r *Recovery) Fill(ctx context.Context) (*Outcome, error) {
	p, err := r.loadProgress()
	if err != nil {
		return nil, err
	}
	if p.Notice != nil {
		return &p.Outcome, r.checkChoices(p.Notice)
	}
	if err := r.checkTarget(ctx); err != nil {
		return nil, err
	}
	plan, err := r.plan(ctx)
	defer plan.close()
	if err != nil {
		return nil, err
	}
	if err := r.commitTo(ctx, plan, p); err != nil {
		return nil, err
	}
	// The newest log goes first. A copy never replaces one, so each label ends with its latest value.
	for _, s := range plan.sources {
		if err := r.fillFrom(ctx, s, p); err != nil {
			return nil, fmt.Errorf("filling log %q from %q: %w", r.Target.Name, s.log.Name, err)
		}
	}
	if err := r.exportTrees(plan); err != nil {
		return nil, err
	}
	plan.notice.FilledBy, plan.notice.Diverged = p.filledBy, p.Diverged > 0
	p.Notice, p.Abandoned = plan.notice, plan.abandoned
	return &p.Outcome, r.saveProgress(p)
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
	if err := move.CheckBounds(r.Layout().Logs[0], r.Target); err != nil {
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

// plan is what a recovery reads, and what it will tell phones.
type plan struct {
	sources   []*source // newest first
	abandoned []string  // the logs that end without a seal
	notice    *chain.Notice
}

func (p *plan) close() {
	for _, s := range p.sources {
		s.close()
	}
}

// plan goes back from the target until it meets a log that had taken over every label.
func (r *Recovery) plan(ctx context.Context) (*plan, error) {
	earlier := r.earlier()
	// The target's place in the chain is a number that no restored folder can make fall.
	p := &plan{notice: &chain.Notice{Number: uint64(len(earlier)), Stolen: r.Stolen, Successor: move.AsSuccessor(r.Target)}}
	recorded := new(chain.Notice)
	for _, log := range slices.Backward(earlier) {
		end, known := recorded.End(log.ID())
		if !known {
			more, err := r.include(ctx, p, log)
			if err != nil {
				return p, err
			}
			recorded.Ends = append(recorded.Ends, more...)
			end, _ = recorded.End(log.ID())
		}
		p.notice.Ends = slices.Insert(p.notice.Ends, 0, end)
	}
	if len(p.sources) == 0 {
		return p, api.Errorf(api.Invalid, "every log is said to be lost, so there is nothing to recover")
	}
	return p, r.checkChoices(p.notice)
}

// include adds a log to a plan, and returns its end and those that it records.
func (r *Recovery) include(ctx context.Context, p *plan, log *layout.Log) ([]chain.End, error) {
	if slices.Contains(r.Lost, log.Name) {
		p.abandoned = append(p.abandoned, log.Name)
		return []chain.End{{Log: log.ID()}}, r.checkStopped(ctx, log)
	}
	s := r.openCopies(log)
	s.later = slices.Clone(p.sources)
	p.sources = append(p.sources, s)
	if err := s.chooseEnd(r.Heads[log.Name]); err != nil {
		return nil, err
	}
	if !s.sealed() {
		p.abandoned = append(p.abandoned, log.Name)
		if err := r.checkStopped(ctx, log); err != nil {
			return nil, err
		}
	}
	if err := r.check(ctx, s); err != nil {
		return nil, err
	}
	ends, err := s.earlierEnds()
	return append([]chain.End{s.end}, ends...), err
}

// checkStopped refuses a log that could still save updates which the target would lack.
func (r *Recovery) checkStopped(ctx context.Context, log *layout.Log) error {
	return host.Each(r.Host, len(log.Sequencers), len(log.Sequencers), func(i int) error {
		name := log.Sequencers[i].Name
		if _, err := protocol.SequencerStatus.Call(ctx, r.Net, name, &rpc.None{}, time.Second); err == nil {
			return api.Errorf(api.Invalid, "%s is running: stop every node of log %q first", name, log.Name)
		}
		return nil
	})
}

// checkChoices refuses a choice of the operator's that a notice does not bear out.
func (r *Recovery) checkChoices(notice *chain.Notice) error {
	if r.Stolen && !notice.Stolen {
		return api.Errorf(api.Invalid, "log %q was filled with no key said to be stolen: recover to a log after it", r.Target.Name)
	}
	for _, log := range r.Layout().Logs {
		end, listed := notice.End(log.ID())
		head, chosen := r.Heads[log.Name]
		if slices.Contains(r.Lost, log.Name) && (!listed || end.Size > 0) ||
			chosen && (head.Size != end.Size || head.Root != kt.Hash{} && head.Root != end.Root) {
			return api.Errorf(api.Invalid, "the end of log %q is not open to that choice in a recovery to %q", log.Name, r.Target.Name)
		}
	}
	return nil
}

// topicFilling is not among chain.Topics: it concerns no phone, and a seal does not carry it on.
const topicFilling chain.Topic = "filling"

// commitTo records the plan's heads in the target before any copy. A second attempt with other heads
// would leave a mixture of the two, so it is refused even if the progress is lost.
func (r *Recovery) commitTo(ctx context.Context, plan *plan, p *progress) error {
	heads, err := plan.heads()
	if err != nil {
		return err
	}
	results, err := r.put(ctx, protocol.Record, []protocol.Item{protocol.RecordItem(topicFilling, r.Target.ID(), heads)})
	if err != nil {
		return err
	}
	if results.Each[0].Outcome != protocol.Saved {
		return r.errOtherHeads()
	}
	p.filledBy = max(p.filledBy, results.Size)
	return nil
}

func (p *plan) heads() ([]byte, error) {
	return (&chain.Notice{Number: p.notice.Number, Ends: p.notice.Ends}).Content()
}

func (r *Recovery) errOtherHeads() error {
	return api.Errorf(api.Invalid, "log %q has been partly filled from other heads: choose those again, or recover to a log after it", r.Target.Name)
}
