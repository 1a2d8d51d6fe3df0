package recovery

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// The target's first version of a label may be a value that the trail covers. An earlier run with a shorter
// trail may have written it, or a move may have brought it from an earlier fill.

// suspect is a label whose value in a source is covered.
type suspect struct {
	label  []byte
	value  []byte // nil if this copy has erased it, which the one that an earlier run read may not have
	doomed bool
}

// checkedAtOnce bounds the labels that are looked at and erased together.
const checkedAtOnce = 256

// eraseCopies erases each such label, unless that would destroy a later version too.
func (r *Recovery) eraseCopies(ctx context.Context, plan *plan, p *progress) error {
	return r.eachStale(ctx, plan, func(alone []protocol.Item, spare func(label []byte)) error {
		// Each has its value, so the log spares one that is saved again meanwhile.
		return r.putAll(ctx, protocol.EraseCopy, alone, p, func(item protocol.Item, result protocol.PutResult) {
			if result.Outcome == protocol.Differs {
				spare(item.Label)
			}
		})
	})
}

// eachStale gives erase those that have no later version, and then fails if any erased value may be left. It writes nothing itself.
func (r *Recovery) eachStale(ctx context.Context, plan *plan, erase func(alone []protocol.Item, spare func(label []byte)) error) error {
	suspects, err := r.findSuspects(plan)
	if err != nil {
		return err
	}
	var spared []string
	spare := func(label []byte) { spared = append(spared, fmt.Sprintf("%q", label)) }
	for batch := range slices.Chunk(suspects, checkedAtOnce) {
		stale, err := r.findStale(ctx, batch)
		if err == nil {
			stale, err = r.spareFollowed(ctx, stale, spare)
		}
		if err == nil {
			err = erase(stale, spare)
		}
		if err != nil {
			return err
		}
	}
	if len(spared) > 0 {
		return api.Errorf(api.Invalid, "log %q has an erased value of %s, and later ones that would go with it. Erase each, and have its owner save again. "+
			"To keep both, move the erasure's file out of erasures/. Then repeat this command", r.Target.Name, strings.Join(spared, ", "))
	}
	if len(plan.unreachable) > 0 { // not before the fill, since only then does the target take an erasure without its predecessor's word
		return api.Errorf(api.Invalid, "an earlier recovery may have lacked some erasures (%s), and their values may have moved to log %q from one of which no whole copy is read. "+
			"If another folder made that recovery, copy in the files of its recovery/. Otherwise, once a real run has stopped here, erase their labels again, which exits with 3 while a dead log is in the cluster file. "+
			"Then move these entries out of erasures/, and repeat this command", strings.Join(plan.unreachable, ", "), r.Target.Name)
	}
	return nil
}

func (r *Recovery) findSuspects(plan *plan) (suspects []suspect, _ error) {
	for _, s := range plan.sources {
		if !slices.ContainsFunc(s.leavers, func(l leaver) bool { return plan.repeated || l.late }) {
			continue
		}
		err := s.eachUser(func(v survivor, label []byte, record *store.Record) {
			if !r.names(label) || s.counted(label) || s.voids(label, record) {
				return
			}
			last, copied := r.lastVersion(record)
			doomed := last == 0 && r.doomed(s, label, record)
			_, value, opens := record.Value(last)
			applied := last == 0 && !opens && len(r.lateAbout(s, label, record)) > 0 // to the source, since its end
			if (doomed || copied && (applied || r.erased(s, v, label, record, last))) && !isErasure(record, last) {
				suspects = append(suspects, suspect{bytes.Clone(label), bytes.Clone(value), doomed})
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return suspects, nil
}

// findStale returns the target's first versions that are those values. Unless it is doomed, it leaves out one that
// a move brought before the fill, since an owner may have saved the same bytes again after the erasure.
func (r *Recovery) findStale(ctx context.Context, suspects []suspect) (stale []protocol.Item, _ error) {
	var labels [][]byte
	for _, s := range suspects {
		labels = append(labels, s.label)
	}
	first, err := r.Additions(ctx, r.Target, 0, append(labels, protocol.TopicFilling.Label(r.Target.ID()))...)
	if err != nil {
		return nil, err
	}
	filling := first[len(suspects)]
	for i, s := range suspects {
		held, filled := first[i].Value, filling.Found && first[i].Entry > filling.Entry
		same := bytes.Equal(held, s.value) || s.value == nil && filled
		if held != nil && !bytes.Equal(held, erasedMark) && same && (filled || s.doomed) {
			stale = append(stale, protocol.Item{Label: s.label, Value: held})
		}
	}
	return stale, nil
}

// spareFollowed returns those that are their labels' only versions, and gives spare the rest.
func (r *Recovery) spareFollowed(ctx context.Context, stale []protocol.Item, spare func(label []byte)) (alone []protocol.Item, _ error) {
	var labels [][]byte
	for _, item := range stale {
		labels = append(labels, item.Label)
	}
	second, err := r.Additions(ctx, r.Target, 1, labels...)
	for i := 0; i < len(stale) && err == nil; i++ {
		if second[i].Found {
			spare(labels[i])
		} else {
			alone = append(alone, stale[i])
		}
	}
	return alone, err
}
