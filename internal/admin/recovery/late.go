package recovery

import (
	"context"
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
			late.erasures = slices.DeleteFunc(r.Trail.Preceding(l.Name, filledBy, left, p.outset.time), func(id string) bool { return slices.Contains(applied, id) })
		}
		if before = append(before, l.Name); own {
			late.began, late.filledBy = p.outset.size, filledBy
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
	late, err := r.lateIn(log, math.MaxUint64)
	return late.erasures, err
}

// noteLateness gives a source what its fill lacked, and reports whether that is more than it had. The copy may tell of a fill that the folder does not.
func (r *Recovery) noteLateness(p *plan, s *source) (more bool, err error) {
	had, notices := len(s.late.erasures), slices.Concat(p.past.notices, s.notices)
	if s.filling != nil {
		notices = append(notices, &chain.Notice{Successor: move.AsSuccessor(s.log), FilledBy: math.MaxUint64})
	}
	s.late, err = r.lateIn(s.log, s.end.Size, notices...)
	return len(s.late.erasures) > had && len(s.leavers) > 0, err
}

// lateFor returns those that may have been meant for a label's first version, because that may be a copy and is still a value.
func (r *Recovery) lateFor(s *source, label []byte, record *store.Record) []string {
	if size := record.Position(0).Size(); len(s.late.erasures) == 0 || size <= s.late.began || size > s.late.filledBy {
		return nil
	}
	if _, _, opens := record.Value(0); !opens || isErasure(record, 0) || record.Count() == 1 && record.Tombstoned() {
		return nil
	}
	return slices.DeleteFunc(r.Trail.Naming(label), func(id string) bool { return !slices.Contains(s.late.erasures, id) })
}

// doomed reports whether the operator has named one of those.
func (r *Recovery) doomed(s *source, label []byte, record *store.Record) bool {
	return slices.ContainsFunc(r.lateFor(s, label, record), r.wanted)
}

// checkLate reports whether a target that has taken over has erasures to catch up with, by the trail or because the operator has named one.
func (r *Recovery) checkLate(ctx context.Context, named bool) (bool, error) {
	late, err := r.lateIn(r.Target, math.MaxUint64)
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

// eraseCopies erases each label of the target whose first version is a value that the trail covers, unless that would destroy a later
// one too. An earlier run with a shorter trail may have written it, or a move may have brought it from an earlier fill.
func (r *Recovery) eraseCopies(ctx context.Context, plan *plan, p *progress) error {
	var stale []protocol.Item
	doomed := map[string]bool{}
	for _, s := range plan.sources {
		possible := slices.ContainsFunc(s.leavers, func(l leaver) bool { return plan.repeated || l.late })
		covered, err := s.collect(possible, func(v survivor, label []byte, record *store.Record) []byte {
			last, copied := r.lastVersion(record)
			switch {
			case !r.names(label) || s.counted(label) || s.voids(label, record):
				return nil
			case last == 0 && r.doomed(s, label, record):
				doomed[string(label)] = true
			case !copied || !r.erased(s, v, label, record, last):
				return nil
			}
			_, value, _ := record.Value(last)
			return value
		})
		if err == nil { // every label has its copy by now, so these only compare
			err = r.putAll(ctx, protocol.Copy, covered, p, func(item protocol.Item, result protocol.PutResult) {
				if result.Outcome == protocol.Saved {
					stale = append(stale, item)
				}
			})
		}
		if err != nil {
			return err
		}
	}
	var spared []string
	spare := func(item protocol.Item) { spared = append(spared, fmt.Sprintf("%q", item.Label)) }
	for batch := range slices.Chunk(stale, checkedAtOnce) {
		alone, err := r.sortCopies(ctx, batch, doomed, spare)
		if err == nil { // each has its value, so the log spares one that is saved again meanwhile
			err = r.putAll(ctx, protocol.Erase, alone, p, func(item protocol.Item, result protocol.PutResult) {
				if result.Outcome == protocol.Differs {
					spare(item)
				}
			})
		}
		if err != nil {
			return err
		}
	}
	if len(spared) > 0 {
		return api.Errorf(api.Invalid, "log %q has an erased value of %s, and later ones that would go with it. Erase each, and have its owner save again. "+
			"To keep both, move the erasure's file out of erasures/. Then repeat this command", r.Target.Name, strings.Join(spared, ", "))
	}
	return nil
}

// sortCopies returns those of some first versions that are to go, and gives spare the ones that a later version follows. Unless it is doomed,
// it leaves out one that a move brought before the fill, since an owner may have saved the same bytes again after the erasure.
func (r *Recovery) sortCopies(ctx context.Context, items []protocol.Item, doomed map[string]bool, spare func(protocol.Item)) (alone []protocol.Item, _ error) {
	var labels [][]byte
	for _, item := range items {
		labels = append(labels, item.Label)
	}
	first, err := r.AddedAt(ctx, r.Target, 0, append(slices.Clip(labels), protocol.TopicFilling.Label(r.Target.ID()))...)
	if err != nil {
		return nil, err
	}
	second, err := r.AddedAt(ctx, r.Target, 1, labels...)
	for i := 0; i < len(items) && err == nil; i++ {
		switch {
		case first[i].Value < first[len(items)].Value && !doomed[string(labels[i])]:
		case second[i].Set:
			spare(items[i])
		default:
			alone = append(alone, items[i])
		}
	}
	return alone, err
}

// checkedAtOnce keeps the time short between the look for a later value and the erasure, which an earlier replica makes in any case.
const checkedAtOnce = 256
