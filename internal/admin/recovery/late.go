package recovery

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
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
			late.erasures = slices.DeleteFunc(r.Trail.Preceding(l.Name, filledBy, left), func(id string) bool { return slices.Contains(applied, id) })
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

// lateFor returns those that may have been meant for a version, because it may be a copy and they name its label.
func (r *Recovery) lateFor(s *source, label []byte, record *store.Record, version kt.Version) []string {
	if size := record.Position(0).Size(); len(s.late.erasures) == 0 || version > 0 || size <= s.late.began || size > s.late.filledBy {
		return nil
	}
	return slices.DeleteFunc(r.Trail.Naming(label), func(id string) bool { return !slices.Contains(s.late.erasures, id) })
}

// checkLate reports whether a target that has taken over has erasures to catch up with.
func (r *Recovery) checkLate(ctx context.Context) (bool, error) {
	late, err := r.lateIn(r.Target, math.MaxUint64)
	if err != nil || len(late.erasures) == 0 {
		return false, err
	}
	_, err = r.Read(ctx, r.Target.Name, chain.TopicSuccessor.Label(r.Target.ID()))
	switch {
	case api.Is(err, api.NotFound):
		return true, nil
	case err == nil:
		err = api.Errorf(api.Invalid, "the trail has erasures that came after log %q was filled (%s), and a move from that log has begun: erase their labels again",
			r.Target.Name, strings.Join(late.erasures, ", "))
	}
	return false, err
}

// eraseCopies is for a target that an earlier run has written to, with a trail that may have been shorter. It erases
// each label whose copy is a value that the trail now covers, unless that would destroy a later value too.
func (r *Recovery) eraseCopies(ctx context.Context, plan *plan, p *progress) error {
	var stale [][]byte
	for _, s := range plan.sources {
		covered, err := s.collect(len(s.leavers) > 0, func(v survivor, label []byte, record *store.Record) []byte {
			if last, copied := r.lastVersion(record); copied && r.names(label) && !s.counted(label) && !s.voids(label, record) && r.erased(s, v, label, record, last) {
				_, value, _ := record.Value(last)
				return value
			}
			return nil
		})
		if err == nil { // every label has its copy by now, so these only compare
			err = r.putAll(ctx, protocol.Copy, covered, p, func(item protocol.Item, result protocol.PutResult) {
				if result.Outcome == protocol.Saved {
					stale = append(stale, item.Label)
				}
			})
		}
		if err != nil {
			return err
		}
	}
	var spared []string
	for batch := range slices.Chunk(stale, checkedAtOnce) {
		alone, followed, err := r.sortCopies(ctx, batch, p)
		if err == nil {
			err = r.putAll(ctx, protocol.Erase, alone, p, func(protocol.Item, protocol.PutResult) {})
		}
		if err != nil {
			return err
		}
		spared = append(spared, followed...)
	}
	if len(spared) > 0 {
		return api.Errorf(api.Invalid, "log %q has an erased value of %s, and later ones that would go with it. Erase each, and have its owner save again. "+
			"To keep both, move the erasure's file out of erasures/. Then repeat this command", r.Target.Name, strings.Join(spared, ", "))
	}
	return nil
}

// sortCopies returns the labels whose first version the fill wrote, by whether a later one follows it. It leaves out those that
// a move brought before the fill, since an owner may have saved the same bytes again after the erasure.
func (r *Recovery) sortCopies(ctx context.Context, labels [][]byte, p *progress) (alone []protocol.Item, followed []string, _ error) {
	first, err := r.AddedAt(ctx, r.Target, 0, append(slices.Clip(labels), protocol.TopicFilling.Label(r.Target.ID()))...)
	if err != nil {
		return nil, nil, err
	}
	began := first[len(labels)].Value
	if p.Notice != nil && began.Size() > p.Notice.FilledBy { // release 0.4.0 filled it, and left no such record
		began = 0
	}
	second, err := r.AddedAt(ctx, r.Target, 1, labels...)
	for i := 0; i < len(labels) && err == nil; i++ {
		switch {
		case first[i].Value < began:
		case second[i].Set:
			followed = append(followed, fmt.Sprintf("%q", labels[i]))
		default:
			alone = append(alone, protocol.Item{Label: labels[i]})
		}
	}
	return alone, followed, err
}

// checkedAtOnce keeps the time short between the look for a later value and the erasure.
const checkedAtOnce = 256
