package recovery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// An operator may bring a trail after a fill. The filled log's copies are younger than its erasures,
// so only the files that they were made from can say which of them those cover.

// lateness is what a log, or one that it has moved from, was filled without.
type lateness struct {
	erasures []string
	// The fill wrote only between these sizes.
	began, filledBy kt.Size
	// inherited is what the labels that a move brought before that may lack, since they may be an earlier fill's copies.
	inherited []string
}

// lateIn returns that for a log as it was at some size. If one of the notices leads to a log whose fill the folder knows nothing of,
// that fill may have lacked any erasure.
func (r *Recovery) lateIn(log *layout.Log, size kt.Size, notices ...*chain.Notice) (late lateness, _ error) {
	var before, left []string
	for _, l := range r.Layout().Logs {
		p, err := r.loadProgress(l)
		if err != nil {
			return late, err
		}
		own, filledBy := l.Name == log.Name, kt.Size(math.MaxUint64)
		applied, known := p.applied(own && size < p.filledBy)
		if i := slices.IndexFunc(notices, func(n *chain.Notice) bool { return successorOf(n) == l.ID() }); i >= 0 && !known {
			p.Notice, p.Abandoned, known = notices[i], before, true
		}
		if left = append(left, p.Abandoned...); p.Notice != nil {
			filledBy = p.Notice.FilledBy
		}
		if known {
			late.inherited = late.erasures
			late.erasures = slices.DeleteFunc(r.Trail.Preceding(l.Name, filledBy, left, p.outset.time), func(id string) bool { return slices.Contains(applied, id) })
		}
		if before = append(before, l.Name); own {
			late.began, late.filledBy = p.outset.size, filledBy
			if size >= filledBy { // a fill sees to those last
				late.inherited = slices.DeleteFunc(late.inherited, func(id string) bool { return !slices.Contains(late.erasures, id) })
			}
			break
		}
	}
	return late, nil
}

// Unapplied returns the IDs of the erasures that came into the trail after the latest published recovery, and have yet to reach its log.
func (r *Recovery) Unapplied() ([]string, error) {
	notice, err := chain.ParseNotice(r.Shipped)
	if err != nil {
		return nil, err
	}
	log := r.Layout().LogWithID(successorOf(notice))
	if log == nil {
		return nil, nil
	}
	late, err := r.lateNow(log)
	return late.erasures, err
}

// lateNow is lateIn for a log that has taken over. If the folder knows its fill, the earlier notices say what other folders' recoveries left.
func (r *Recovery) lateNow(log *layout.Log) (lateness, error) {
	p, err := r.loadProgress(log)
	if err != nil {
		return lateness{}, err
	}
	var notices []*chain.Notice
	if _, known := p.applied(false); known {
		notices = make([]*chain.Notice, len(r.Earlier))
	}
	for i := range notices {
		if notices[i], err = chain.ParseNotice(r.Earlier[i]); err != nil {
			return lateness{}, err
		}
	}
	return r.lateIn(log, math.MaxUint64, notices...)
}

// noteLateness gives a source what its fill lacked, and reports whether that is more than it had. The copy may tell of a fill that the folder does not.
func (r *Recovery) noteLateness(p *plan, s *source) (more bool, err error) {
	had, notices := len(s.late.erasures)+len(s.late.inherited), slices.Concat(p.past.notices, s.notices)
	if s.filling != nil {
		notices = append(notices, &chain.Notice{Successor: move.AsSuccessor(s.log), FilledBy: math.MaxUint64})
	}
	s.late, err = r.lateIn(s.log, s.end.Size, notices...)
	return len(s.late.erasures)+len(s.late.inherited) > had && len(s.leavers) > 0, err
}

// lateAbout returns those that may have been meant for a label's first version, because that may be a fill's copy.
func (r *Recovery) lateAbout(s *source, label []byte, record *store.Record) []string {
	size, late := record.Position(0).Size(), s.late.erasures
	if size <= s.late.began {
		late = s.late.inherited
	}
	if len(late) == 0 || size > s.late.filledBy {
		return nil
	}
	return slices.DeleteFunc(r.Trail.Naming(label), func(id string) bool { return !slices.Contains(late, id) })
}

// lateFor returns them if that version is still a value. A sealed log's may be so on another disk, whatever this copy has dropped.
func (r *Recovery) lateFor(s *source, label []byte, record *store.Record) []string {
	if _, _, opens := record.Value(0); !opens && !s.sealed() || isErasure(record, 0) || record.Count() == 1 && record.Tombstoned() {
		return nil
	}
	return r.lateAbout(s, label, record)
}

// doomed reports whether the operator has named one of those.
func (r *Recovery) doomed(s *source, label []byte, record *store.Record) bool {
	return slices.ContainsFunc(r.lateFor(s, label, record), r.wanted)
}

// checkLate reports whether a target that has taken over has erasures to catch up with, by the trail or because the operator has named one.
func (r *Recovery) checkLate(ctx context.Context, named bool) (bool, error) {
	late, err := r.lateNow(r.Target)
	if err != nil || len(late.erasures) == 0 && !named {
		return false, err
	}
	_, err = r.Read(ctx, r.Target.Name, chain.TopicSuccessor.Label(r.Target.ID()))
	switch {
	case api.Is(err, api.NotFound):
		return true, nil
	case err == nil:
		err = api.Errorf(api.Invalid, "the trail has erasures that came after log %q was filled (%s), and a move from that log has begun: erase their labels again",
			r.Target.Name, strings.Join(slices.Concat(late.erasures, r.Erasures), ", "))
	}
	return false, err
}

// findUnreachable notes the late erasures whose values may have moved to the target from a log that is not read whole, since nothing then lists their labels.
func (r *Recovery) findUnreachable(ctx context.Context, p *plan, filled *progress) (err error) {
	if p.movedInto = filled.outset.movedInto; !filled.outset.noted {
		p.movedInto, err = r.HasLabels(ctx, r.Target)
	}
	if err != nil || !p.movedInto {
		return err
	}
	late, err := r.lateIn(r.Layout().Log(r.Target.Predecessor), math.MaxUint64, p.past.notices...)
	p.unreachable = slices.DeleteFunc(late.erasures, func(id string) bool {
		return slices.ContainsFunc(p.sources, func(s *source) bool { return s.tookOver && slices.Contains(s.late.erasures, id) })
	})
	return err
}

// confirmErasures has the word of each server that could have gone on serving a late erasure's values, as `erase` does.
func (r *Recovery) confirmErasures(ctx context.Context, plan *plan, p *progress) error {
	errs := []error{r.ConfirmErasures(ctx, r.Target, p.filledBy)}
	for _, log := range r.earlier() {
		recorded := slices.ContainsFunc(plan.erasures, func(item protocol.Item) bool { return protocol.ErasuresAbout(item.Label) == log.ID() })
		if end, _ := plan.notice.End(log.ID()); recorded && !r.Stopped && !slices.Contains(plan.abandoned, log.Name) {
			errs = append(errs, r.ConfirmErasures(ctx, log, end.Size))
		}
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("%w\nRepeat this command when those answer, or have left the cluster file. If a sealed log's replica is a --copy, use a backup of it", err)
	}
	return nil
}
