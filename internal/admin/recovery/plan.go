package recovery

import (
	"context"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// plan is what a recovery reads, and what it will tell phones.
type plan struct {
	past      history
	sources   []*source // newest first
	abandoned []string  // the logs whose nodes are to go
	notice    *chain.Notice
	erasures  []protocol.Item // the records of sealed logs' erasures that the erasure log calls for
	unasked   []string        // the IDs of failed erasures that alone call for one of those
	written   [][]byte        // labels that began after the ends, and whose lost values a phone may have written
	heads     []byte          // the target's record of the ends, unless it has none to take
	repeated  bool            // an earlier run has written to the target
	filling   *chain.Notice   // the ends that such a run recorded, if the target was asked
	trees     trees

	running  bool // the target can be asked
	tookOver bool // the target has recorded its notice
}

func (p *plan) close() {
	for _, s := range p.sources {
		s.close()
	}
	p.trees.close()
}

func (p *plan) source(log string) *source {
	if i := slices.IndexFunc(p.sources, func(s *source) bool { return s.log.Name == log }); i >= 0 {
		return p.sources[i]
	}
	return nil
}

// plan makes every check that needs no write. The plan is to be closed even if it fails.
func (r *Recovery) plan(ctx context.Context, filling *chain.Notice, running bool) (*plan, error) {
	p := &plan{filling: filling, running: running, notice: &chain.Notice{Stolen: r.Stolen, Successor: operator.AsSuccessor(r.Target)}}
	for _, step := range []func(context.Context, *plan) error{
		r.recall, r.findEnds, r.endStrangers, r.weighUnseen, r.weighAttempts, r.checkFits, r.searchOtherLogs, r.traceCopies, r.remakeErasures,
		r.checkAccounts, r.checkSpared, r.checkErasureLog, r.findSuperseded,
	} {
		if err := step(ctx, p); err != nil {
			return p, err
		}
	}
	// The target's place in the chain is a number that no restored folder can make fall.
	p.notice.Number = uint64(len(p.notice.Ends))
	p.past.bequeath(p.notice)
	if err := r.checkChoices(p.notice, func(log string) bool { return p.source(log) != nil }); err != nil {
		return p, err
	}
	return p, r.findTrees(ctx, &p.trees, p.notice, p.source, r.isLost)
}

// checkFits refuses a target that would be full before it had every label of some source.
func (r *Recovery) checkFits(_ context.Context, p *plan) error {
	for _, s := range p.sources {
		if room := operator.Vacancies(r.Target, epoch.Census{}); s.labels >= room {
			return api.Errorf(api.Invalid, "log %q has room for %d versions, and %q has %d labels: recover to a log with more partition_bits", r.Target.Name, room, s.log.Name, s.labels)
		}
	}
	return nil
}

func (r *Recovery) isLost(log string) bool { return slices.Contains(r.Lost, log) }

// findEnds goes back from the target, and reads each log until it meets one that had taken over every label.
func (r *Recovery) findEnds(ctx context.Context, p *plan) error {
	covered := false
	for _, log := range slices.Backward(r.earlier()) {
		end, decided := p.past.end(log.ID())
		abandoned := r.isLost(log.Name)
		switch {
		case covered && decided: // if it is lost too, phones miss only its log tree
		case abandoned, decided && end.Size == 0:
			end, abandoned = chain.End{Log: log.ID()}, true
		default:
			s, err := r.include(ctx, p, log)
			if err != nil {
				return err
			}
			p.past.learn(s)
			end, abandoned, covered = s.end, !s.sealed(), covered || s.tookOver
		}
		p.notice.Ends = slices.Insert(p.notice.Ends, 0, end)
		if abandoned {
			p.abandoned = append(p.abandoned, log.Name)
		}
	}
	return r.checkStopped(ctx, p.abandoned...)
}

// include makes a log a source. Phones may have been told where it ends, and then it can only end sooner.
func (r *Recovery) include(ctx context.Context, p *plan, log *layout.Log) (*source, error) {
	head, chosen := r.Heads[log.Name]
	told, decided := p.past.end(log.ID())
	switch {
	case !decided:
	case !chosen, head.matches(told):
		head = Head{told.Size, told.Root}
	case head.Size < told.Size:
		p.notice.Diverged = true // a phone that has left this log no longer has its head to judge by
	default:
		return nil, api.Errorf(api.Invalid, "phones have been told that log %q ends at head %d:%x: choose that head or an earlier one", log.Name, told.Size, told.Root)
	}
	s := r.openCopies(log, append(r.witnessedRoots(ctx, log), head.Root)...)
	s.later, s.chosen = slices.Clone(p.sources), chosen || decided
	p.sources = append(p.sources, s)
	if err := s.chooseEnd(head); err != nil {
		return nil, err
	}
	if err := s.checkOpened(!s.sealed()); err != nil {
		return nil, err
	}
	if !s.sealed() { // before the long check
		if err := r.checkStopped(ctx, log.Name); err != nil {
			return nil, err
		}
	}
	if r.Stolen && !chosen {
		return nil, api.Errorf(api.Invalid, "a thief may have written to log %q too, so name the last head of it that you trust, with --head. Its copies end at head %d:%x, of %s. "+
			"If it has no head from before the theft, say --lost %[1]s", log.Name, s.end.Size, s.end.Root, s.endTime())
	}
	if p.filling != nil && !s.chosen {
		recorded, _ := p.filling.End(log.ID())
		s.keepEnd(recorded)
	}
	if err := r.checkLatest(ctx, s); err != nil {
		return nil, err
	}
	if err := r.check(ctx, s); err != nil {
		return nil, err
	}
	return s, s.matchLeaves(ctx, r.Host)
}

// endStrangers refuses to pass over a log that the folder has never heard of, since labels may have moved to it.
func (r *Recovery) endStrangers(_ context.Context, p *plan) error {
	for _, n := range p.past.named {
		if _, listed := p.notice.End(n.log); listed || r.Layout().LogWithID(n.log) != nil {
			continue
		}
		if end, decided := p.past.end(n.log); !r.isLost(fmt.Sprintf("%x", n.log)) && (!decided || end.Size > 0) {
			return api.Errorf(api.Invalid, "%s names a log that this folder lacks, so the folder is out of date: restore the latest config/ and secrets/. "+
				"If that log is a thief's, choose an earlier --head. To give up every update that it saved, say --lost %x", n.by, n.log)
		}
		p.notice.Ends = append(p.notice.Ends, chain.End{Log: n.log})
		if p.source(n.in) != nil && !slices.Contains(p.abandoned, n.in) { // its seal leads nowhere
			p.abandoned = append(p.abandoned, n.in)
		}
	}
	return nil
}

// weighAttempts holds the plan against each fill that was never published. Such a fill binds nothing, but only
// the operator may overrule it, and its copies then count for nothing.
func (r *Recovery) weighAttempts(ctx context.Context, p *plan) error {
	for _, a := range p.past.attempts {
		overruled := false
		for _, tried := range a.notice.Ends {
			now, _ := p.notice.End(tried.Log)
			log := r.Layout().LogWithID(tried.Log)
			if now == tried || log == nil || p.source(log.Name) == nil {
				// The fill's copies stand in for a log that has since been lost. But that is also how a thief's log is discarded.
				if s := p.source(a.target); r.Stolen && now.Size == 0 && tried.Size > 0 && s != nil && s.filling != nil && !s.tookOver {
					return api.Errorf(api.Invalid, "log %q was filled with %s, so it may hold a thief's values. To drop it, say --lost %s. "+
						"To keep it, leave out --stolen: a theft that was declared before is still told", a.target, r.describe(tried), a.target)
				}
				continue
			}
			_, decided := p.past.end(tried.Log)
			if _, chosen := r.Heads[log.Name]; !chosen && !decided {
				return r.errOtherEnd(a.target, p.source(log.Name), tried)
			}
			overruled = true
		}
		s := p.source(a.target)
		if !overruled || s == nil || s.filling == nil || s.tookOver || s.void {
			continue
		}
		s.void, s.before = true, p.source(s.log.Predecessor)
		if err := r.check(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// errOtherEnd asks the operator to choose between a source's end and the one that an earlier fill had. It says what each choice loses.
func (r *Recovery) errOtherEnd(filled string, s *source, tried chain.End) error {
	const ask = "log %q was filled from head %d of %q, but these copies end at head %d:%x. "
	if s.within(protocol.Checkpoint{Size: tried.Size, Root: tried.Root}) {
		return api.Errorf(api.Invalid, ask+"To keep all that they have, say %s. To give up whatever was saved after the fill's head, say %s",
			filled, tried.Size, s.log.Name, s.end.Size, s.end.Root, r.describe(s.end), r.describe(tried))
	}
	return api.Errorf(api.Invalid, ask+"To keep what the fill had, give copies that reach its head, and say %s. To give that up, say %s",
		filled, tried.Size, s.log.Name, s.end.Size, s.end.Root, r.describe(tried), r.describe(s.end))
}

func (r *Recovery) describe(end chain.End) string {
	name := fmt.Sprintf("%x", end.Log)
	if log := r.Layout().LogWithID(end.Log); log != nil {
		name = log.Name
	}
	if end.Size == 0 {
		return "--lost " + name
	}
	return fmt.Sprintf("--head %s=%d:%x", name, end.Size, end.Root)
}

// checkChoices refuses a choice of the operator's that a notice does not bear out.
func (r *Recovery) checkChoices(notice *chain.Notice, read func(log string) bool) error {
	if r.Stolen && !notice.Stolen {
		return api.Errorf(api.Invalid, "log %q was filled with no key said to be stolen: recover to a log after it", r.Target.Name)
	}
	endOf := func(name string) (chain.End, bool) {
		id, _ := ParseID(name)
		if log := r.Layout().Log(name); log != nil {
			id = log.ID()
		}
		return notice.End(id)
	}
	closed := func(name string) error {
		return api.Errorf(api.Invalid, "the end of log %q is not open to that choice in a recovery to %q", name, r.Target.Name)
	}
	for _, name := range r.Lost {
		if _, listed := endOf(name); !listed || read(name) {
			return closed(name)
		}
	}
	for name, head := range r.Heads {
		if end, _ := endOf(name); !head.matches(end) && (read(name) || !r.SpareHeads) {
			return closed(name)
		}
	}
	return nil
}

func (h Head) matches(end chain.End) bool {
	return h.Size == end.Size && (h.Root == kt.Hash{} || h.Root == end.Root)
}
