package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// planAfterCopy rechecks a recovery whose copying has finished. Days may have passed while its notice gathered signatures.
func (r *Recovery) planAfterCopy(ctx context.Context, filled *progress, running bool) (*plan, error) {
	p := &plan{notice: filled.Notice, abandoned: filled.Abandoned}
	if err := r.recall(ctx, p); err != nil {
		return p, err
	}
	if err := r.checkChoices(p.notice, filled.hasRead); err != nil {
		return p, err
	}
	var recorded *chain.Notice
	if running {
		var err error
		if recorded, err = r.readNotice(ctx, chain.TopicRecovery); err != nil {
			return p, fmt.Errorf("log %q must be running: %w", r.Target.Name, err)
		}
		if recorded == nil {
			err = r.checkSeal(ctx, p.notice)
		}
		if err != nil {
			return p, err
		}
	}
	if p.tookOver = recorded != nil; p.tookOver {
		p.notice.Successor = recorded.Successor
	} else if err := r.checkUnrecorded(ctx, p, filled); err != nil {
		return p, err
	}
	for _, name := range r.Lost {
		if r.Layout().Log(name) != nil && !slices.Contains(p.abandoned, name) {
			p.abandoned = append(p.abandoned, name)
		}
	}
	givenUp := func(log string) bool { return slices.Contains(p.abandoned, log) && !filled.hasRead(log) }
	return p, r.findTrees(ctx, &p.trees, p.notice, p.source, givenUp)
}

// checkSeal refuses a notice that the target would contradict, because it has since recorded another final head of its predecessor.
func (r *Recovery) checkSeal(ctx context.Context, notice *chain.Notice) error {
	before := r.Layout().Log(r.Target.Predecessor)
	record, err := r.Read(ctx, r.Target.Name, chain.TopicFinal.Label(before.ID()))
	if api.Is(err, api.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	final, err := chain.ParseFinal(record)
	if end, _ := notice.End(before.ID()); err == nil && end.Root != final.Root {
		return api.Errorf(api.Invalid, "log %q has since taken over from %q by its seal, so publish no notice. If phones cannot follow that seal, stop both logs and recover to a log after them",
			r.Target.Name, before.Name)
	}
	return err
}

// checkUnrecorded sees to what can change until the target records the notice: its URLs, the erasure log, and what the old logs hold.
func (r *Recovery) checkUnrecorded(ctx context.Context, p *plan, filled *progress) error {
	p.notice.Successor = operator.AsSuccessor(r.Target)
	if err := r.checkStopped(ctx, p.abandoned...); err != nil {
		return fmt.Errorf("%w. Whatever it has saved since log %q was filled is lost if you then go on. To keep that, recover to a log after it", err, r.Target.Name)
	}
	if err := r.checkCopiesAgain(ctx, p, filled); err != nil {
		return err
	}
	return cmp.Or(r.checkWitnesses(ctx, p), r.checkStillLossless(ctx, p), r.checkStillClosed(ctx, p), r.checkEarlierEnds(ctx, p, filled), r.CheckApplied(AnyRepeat))
}

// checkCopiesAgain refuses copies that have turned up once the target is full, if they would have given a later head with more updates.
func (r *Recovery) checkCopiesAgain(ctx context.Context, p *plan, filled *progress) error {
	for _, log := range r.earlier() {
		end, _ := p.notice.End(log.ID())
		copies := r.Copies[log.Name]
		if len(copies) == 0 || !filled.hasRead(log.Name) && (end.Size > 0 || copies[0].Found) {
			continue
		}
		s := r.openCopies(log, end.Root)
		_, chosen := r.Heads[log.Name]
		s.end, s.chosen, p.sources = end, chosen, append(p.sources, s)
		if err := s.checkOpened(true); err != nil && !copies[0].Found { // one that is only found was seen to by the fill
			return err
		}
		told, decided := p.past.end(log.ID())
		if !chosen && (!decided || told != end) && (!copies[0].Found || !slices.Contains(filled.premises.chosen, log.Name)) {
			if err := r.checkNothingLater(ctx, s, end, r.begunAsTheft(p, p.notice)); err != nil {
				return err
			}
		}
		if s.end = end; !copies[0].Found && !p.notice.Stolen && end.Size > 0 {
			if err := r.checkListed(ctx, s, filled.premises.copies); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkListed refuses a new copy that shows a value to be out of date, since the target's list of those is written once.
func (r *Recovery) checkListed(ctx context.Context, s *source, listed []string) error {
	unlisted := false
	err := r.scanBeyond(ctx, s, func(v survivor) bool { return !slices.Contains(listed, v.tip()) }, func([]byte, kt.Version, []byte, bool) { unlisted = true })
	if unlisted {
		return api.Errorf(api.Invalid, "a copy of log %q that the fill was not given has later values. To have contacts warned of what they replaced, "+
			"recover to a log after %q. To give that up, leave the copy out", s.log.Name, r.Target.Name)
	}
	return err
}

func (r *Recovery) checkNothingLater(ctx context.Context, s *source, end chain.End, stolen bool) error {
	err := s.chooseEnd(Head{})
	if errors.Is(err, ErrNoCopy) {
		return nil
	}
	latest, lost := s.end, false
	if s.end = end; err == nil && latest != end && latest.Size >= end.Size {
		err = r.scanBeyond(ctx, s, everyCopy, func([]byte, kt.Version, []byte, bool) { lost = true })
	}
	const reach = "log %q has been filled, but the copies of %q now reach head %d:%x. "
	switch {
	case lost && stolen:
		return api.Errorf(api.Invalid, reach+"A thief may have written what they add. To leave that out, as the fill did, say %s. "+
			"Only if a later head is from before the theft, recover to a log after it, with --stolen and that head", r.Target.Name, s.log.Name, latest.Size, latest.Root, r.describe(end))
	case lost:
		return api.Errorf(api.Invalid, reach+"To keep what they add, recover to a log after it. "+
			"To give that up, with no warning to new contacts, name no later copy and say %s", r.Target.Name, s.log.Name, latest.Size, latest.Root, r.describe(end))
	}
	return err
}
