package recovery

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// beyond is what the witnesses, the copies and the erasure log know of the heads that a source's end lacks.
type beyond struct {
	heads   kt.Size // how many follow the end
	updates bool    // one of them, or a head on another branch, may have saved an update
	// unheaded says that a copy holds a later epoch with updates, and that the witnesses cannot rule out that its head was signed.
	unheaded bool
	next     chain.End // that head, if the copies hold all of its epoch
}

// within reports whether a head leads to the end. Some copy must reach that.
func (s *source) within(head protocol.Checkpoint) bool {
	return head.Size == 0 || head.Size <= s.end.Size && kt.LogRoot(s.reaching().Log(), head.Size) == head.Root
}

func (s *source) reaching() survivor { return s.survivors[slices.IndexFunc(s.survivors, s.reaches)] }

func (s *source) endTime() string {
	return s.reaching().timeOf(s.end.Size.Last()).UTC().Format(time.RFC3339)
}

// lookBeyond counts a head that a witness has only reserved, since the log may have signed it and told a phone.
func (r *Recovery) lookBeyond(ctx context.Context, s *source) beyond {
	if s.sealed() {
		return beyond{}
	}
	last, updates := s.end.Size, false
	weigh := func(head protocol.Checkpoint) {
		last, updates = max(last, head.Size), updates || !s.within(head) && !s.idleUntil(head)
	}
	for _, v := range s.survivors {
		weigh(protocol.Checkpoint{Size: v.Head().Size(), Root: v.Head().Root})
	}
	states := r.witnessed(ctx, s.log)
	for _, state := range states {
		if state == nil {
			continue
		}
		weigh(state.Voted)
		if padding := state.Voted.Size < state.Head.Size && state.Head.Size <= state.Reserved.Size; padding {
			last = max(last, state.Head.Size)
		} else {
			weigh(protocol.Checkpoint{Size: state.Head.Size, Root: state.Head.Root})
		}
		updates = updates || len(state.Fork) > 0
	}
	// If every node was restored, only the operator's folder knows better. It has sizes alone, and may have any if it cannot be read.
	if known, err := r.ErasureLog.LastHead(s.log, s.reaching().Log().Entry(s.end.Size.Last()).Timestamp); known > last || err != nil {
		last, updates = max(last, known), true
	}
	b := beyond{heads: last - s.end.Size}
	if !most(states, r.remembers(s)) {
		b.unheaded, b.next = s.findUnheaded()
	}
	b.updates = updates || b.unheaded
	return b
}

// most reports whether most of a log's witnesses have answered, and pass a test.
func most(states []*protocol.WitnessState, passes func(*protocol.WitnessState) bool) bool {
	passing := slices.DeleteFunc(slices.Clone(states), func(w *protocol.WitnessState) bool { return w == nil || !passes(w) })
	return 2*len(passing) > len(states)
}

// isWarm reports whether a witness is sure to hold the last head that it reserved. One that has restarted since may have an old disk.
// A trial cluster's folder is taken as it is.
func (r *Recovery) isWarm(w *protocol.WitnessState) bool {
	return w.Warm || r.Stopped != nil && w.Reserved.Size > 0
}

// remembers returns the test that a witness shows no sign of having been emptied, or restored to a time before a source's end.
func (r *Recovery) remembers(s *source) func(*protocol.WitnessState) bool {
	return func(w *protocol.WitnessState) bool { return r.isWarm(w) || w.Reserved.Size >= s.end.Size }
}

// findUnheaded looks for an epoch with updates that a copy had voted on when it stopped. A replica that is lost may have had its head,
// and told a phone. No signature covers the epoch, so whoever could write to the copy may have forged it, and only the operator may choose it.
func (s *source) findUnheaded() (found bool, next chain.End) {
	var copies []*store.Survivor
	for _, v := range s.survivors {
		copies = append(copies, v.Survivor)
	}
	for _, v := range s.survivors {
		head, whole := v.NextHead(copies)
		if head == nil || head.Size() <= s.end.Size || head.Top().Root() == v.Head().Top().Root() {
			continue
		}
		if found = true; whole && head.Size() > next.Size {
			next = chain.End{Log: s.end.Log, Size: head.Size(), Root: head.Root}
		}
	}
	return found, next
}

// idleUntil reports whether some copy shows that the log added no version between the end and a later head.
func (s *source) idleUntil(head protocol.Checkpoint) bool {
	return slices.ContainsFunc(s.survivors, func(v survivor) bool {
		return s.reaches(v) && v.Head().Size() >= head.Size && kt.LogRoot(v.Log(), head.Size) == head.Root &&
			v.Log().Entry(head.Size.Last()).PrefixRoot == v.Log().Entry(s.end.Size.Last()).PrefixRoot
	})
}

// keepEnd goes back to the end of an interrupted run, if the heads that have turned up since add no version.
func (s *source) keepEnd(recorded chain.End) {
	latest := s.end
	if recorded.Size == 0 || recorded.Size >= latest.Size || s.sealed() {
		return
	}
	if s.end = recorded; !s.idleUntil(protocol.Checkpoint{Size: latest.Size, Root: latest.Root}) {
		s.end = latest
	}
}

const giveUp = "Updates that were confirmed %s would be lost. Give later copies with --copy. To give those updates up, say %s"

// checkLatest refuses an end that nobody has chosen, if the log may have saved updates after it.
// A backup is older than its log, so unless most witnesses can say that nothing followed, the operator must name its head.
func (r *Recovery) checkLatest(ctx context.Context, s *source) error {
	s.beyond = r.lookBeyond(ctx, s)
	// A copy that goes no further than a backup is no sign that the log stopped there.
	endsAtBackup := slices.ContainsFunc(s.survivors, func(v survivor) bool { return v.backup && v.Head().Size() == s.survivors[0].Head().Size() })
	if s.chosen || s.sealed() {
		return nil
	}
	switch states := r.witnessed(ctx, s.log); {
	case s.beyond.next.Size > 0:
		return api.Errorf(api.Invalid, "the copies of log %q hold updates after head %d, and too few witnesses can say whether those were confirmed. "+
			"To keep them, say %s. To give them up, say %s", s.log.Name, s.end.Size, r.describe(s.beyond.next), r.describe(s.end))
	case s.beyond.updates:
		return api.Errorf(api.Invalid, "the copies of log %q are whole only up to head %d, and a witness, a copy or this folder knows of a head that they lack (%d later heads are known). "+
			giveUp, s.log.Name, s.end.Size, s.beyond.heads, "there", r.describe(s.end))
	case endsAtBackup && !most(states, r.isWarm):
		return api.Errorf(api.Invalid, "the backup has log %q only up to head %d, and too few witnesses can say whether the log went on. "+
			giveUp, s.log.Name, s.end.Size, "after that head", r.describe(s.end))
	}
	return nil
}

// checkEndsVouched refuses an end that nobody has chosen, unless most witnesses can say that nothing followed, since any copy may be stale.
// It is the last question, because a head that the operator names also settles others. A trial cluster's folder is taken as it is.
func (r *Recovery) checkEndsVouched(ctx context.Context, p *plan) error {
	for _, s := range p.sources {
		if !s.chosen && !s.sealed() && r.Stopped == nil && !most(r.witnessed(ctx, s.log), r.remembers(s)) {
			return api.Errorf(api.Invalid, "the copies of log %q end at head %d, of %s, and too few witnesses can say whether the log went on, since they are lost or have empty or old disks, or it had none. "+
				giveUp, s.log.Name, s.end.Size, s.endTime(), "after that head", r.describe(s.end))
		}
	}
	return nil
}

// checkEarlierEnds stands in for checkLatest if an earlier release, which had no such check, has filled the target.
func (r *Recovery) checkEarlierEnds(ctx context.Context, p *plan, filled *progress) error {
	if r.hasNoted(r.Target, func(b Basis) bool { return b.EndsChecked }) {
		return nil
	}
	for _, log := range r.among(p.abandoned) {
		end, _ := p.notice.End(log.ID())
		told, _ := p.past.end(log.ID())
		if _, chosen := r.Heads[log.Name]; chosen || end.Size == 0 || told == end || slices.Contains(filled.premises.chosen, log.Name) {
			continue
		}
		later := slices.ContainsFunc(r.witnessed(ctx, log), func(w *protocol.WitnessState) bool { return w != nil && w.Latest().Size > end.Size })
		if s := p.source(log.Name); s != nil && slices.ContainsFunc(s.survivors, s.reaches) { // which may show those heads to be idle
			later = r.lookBeyond(ctx, s).updates
		}
		if later {
			return api.Errorf(api.Invalid, "log %q was filled from head %d of %q, and a witness or a copy holds a later head. To keep the updates that were confirmed there, "+
				"recover to a log after it, from later copies. To give those updates up, say %s", r.Target.Name, end.Size, log.Name, r.describe(end))
		}
	}
	return nil
}

// checkStillLossless refuses to go on with a fill that took itself to lose nothing, once a log has signed a later head. Its copies
// take rows with no conflict, and that head may hold a revision or an erasure which would have refused one.
func (r *Recovery) checkStillLossless(ctx context.Context, p *plan) error {
	if !r.hasNoted(r.Target, func(b Basis) bool { return b.Lossless }) {
		return nil
	}
	for _, log := range r.among(p.abandoned) {
		end, _ := p.notice.End(log.ID())
		later := func(head kt.SignedRoot) bool { return head.Size > end.Size && log.Config().VerifyHead(head) == nil }
		s := p.source(log.Name)
		if s != nil && slices.ContainsFunc(s.survivors, func(v survivor) bool { return later(v.Head().Signed()) }) ||
			slices.ContainsFunc(r.witnessed(ctx, log), func(w *protocol.WitnessState) bool { return w != nil && later(w.Head) }) {
			return api.Errorf(api.Invalid, "log %q has signed heads since log %q was filled, and may have saved updates since: recover to a log after it", log.Name, r.Target.Name)
		}
	}
	return nil
}
