package retire

import (
	"context"
	"slices"
	"strings"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/protocol"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/kt/receipt"
)

// atDesk makes a handler of a step that runs alone, on a copy of the manifest that it may commit.
func atDesk[Q, A any](r *Registrar, step func(*manifest, *Q) (*A, error)) func(context.Context, *Q) (*A, error) {
	return func(ctx context.Context, q *Q) (*A, error) {
		if err := r.desk.Take(ctx, host.Forever); err != nil {
			return nil, err
		}
		defer r.desk.Release()
		return step(r.manifest.Load().clone(), q)
	}
}

func (r *Registrar) commit(m *manifest) error {
	if err := manifestFile.Save(r.env.Disk, m); err != nil {
		return err
	}
	r.manifest.Store(m)
	return nil
}

// upload is a roster on its way in.
type upload struct {
	attempt string
	keys    *sorter
}

var errUploadLost = api.Errorf(api.Unavailable, "the upload was interrupted by a restart or by another of the same cohort: enrol it again")

func (r *Registrar) upload(m *manifest, part *protocol.RosterPart) (*rpc.None, error) {
	if err := m.admits(part.CohortID); err != nil {
		return nil, err
	}
	u := r.uploads[part.CohortID]
	if part.Parts == 0 && (u == nil || u.attempt != part.Attempt) {
		r.forget(part.CohortID)
		keys, err := newSorter(r.env.Disk, receipt.KeyRow)
		if err != nil {
			return nil, err
		}
		u = &upload{part.Attempt, keys}
		r.uploads[part.CohortID] = u
	}
	switch {
	case u == nil || u.attempt != part.Attempt || part.Parts > len(u.keys.runs):
		return nil, errUploadLost
	case len(part.Keys) == 0:
		return nil, api.Errorf(api.Invalid, "a part of a roster needs at least one key")
	case part.Parts < len(u.keys.runs):
		return &rpc.None{}, nil // a repeat
	}
	return &rpc.None{}, u.keys.add(part.Keys)
}

func (r *Registrar) forget(id protocol.CohortID) {
	if u := r.uploads[id]; u != nil {
		u.keys.discard()
		delete(r.uploads, id)
	}
}

// admits says why a cohort cannot be enrolled, if it cannot. One that exists may be enrolled again.
func (m *manifest) admits(id protocol.CohortID) error {
	if _, err := m.find(id); err == nil {
		return nil
	}
	if err := receipt.CheckName(id.Name); err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	if _, frozen := m.operator(id.Log); frozen {
		return api.Errorf(api.Invalid, "enrolment is frozen, so no cohort can be added")
	}
	if len(m.of(id.Log)) == receipt.MaxCohorts {
		return api.Errorf(api.TooLarge, "a log has at most %d cohorts: put more devices in each", receipt.MaxCohorts)
	}
	return nil
}

func (r *Registrar) enrol(m *manifest, q *protocol.Uploaded) (*protocol.Cohort, error) {
	u := r.uploads[q.CohortID]
	if u == nil || u.attempt != q.Attempt || len(u.keys.runs) != q.Parts || q.Parts == 0 {
		return nil, errUploadLost
	}
	defer r.forget(q.CohortID)
	if err := m.admits(q.CohortID); err != nil {
		return nil, err
	}
	files := fileSet(newName("cohort"))
	c, err := createCohort(r.env.Host, r.env.Disk, files, u.keys)
	if err != nil {
		r.remove(files)
		return nil, err
	}
	return r.list(m, entry{Log: q.Log, Cohort: receipt.Cohort{Name: q.Name, Devices: c.roster.rows, Roster: c.roster.root}, Files: files, open: c})
}

// list adds a new cohort to the manifest, or compares it with the one that has its name.
func (r *Registrar) list(m *manifest, added entry) (*protocol.Cohort, error) {
	if earlier, err := m.find(protocol.CohortID{Log: added.Log, Name: added.Cohort.Name}); err == nil {
		added.open.close()
		r.remove(added.Files)
		if earlier.Cohort != added.Cohort {
			return nil, api.Errorf(api.Invalid, "cohort %q is enrolled with another roster, which cannot change: use a new name", added.Cohort.Name)
		}
		return earlier.progress(), nil
	}
	m.Entries = append(m.Entries, added)
	slices.SortStableFunc(m.Entries, func(a, b entry) int { return strings.Compare(a.Cohort.Name, b.Cohort.Name) })
	if err := r.commit(m); err != nil {
		added.open.close() // its files stay, since the manifest on disk may list them
		return nil, err
	}
	return added.progress(), nil
}

// remove frees the files of a cohort that was never listed. If that fails, the next start does it.
func (r *Registrar) remove(files fileSet) {
	_ = r.env.Disk.Remove(files.roster())
	_ = r.env.Disk.Remove(files.journal())
}

var errOtherOperator = api.Errorf(api.Forbidden, "enrolment was frozen with another operator key: use the folder that froze it")

func (r *Registrar) except(m *manifest, w *protocol.Waiver) (*rpc.None, error) {
	e, err := m.find(w.CohortID)
	if err != nil {
		return nil, err
	}
	if operator, frozen := m.operator(w.Log); frozen && operator != w.Operator {
		return nil, errOtherOperator
	}
	if !w.Exception.SignedBy(w.Operator, w.Log, e.Cohort) {
		return nil, api.Errorf(api.Invalid, "the exception is not signed for this cohort")
	}
	e.Exception = w.Exception
	return &rpc.None{}, r.commit(m)
}

func (r *Registrar) freeze(m *manifest, f *protocol.Freezing) (*[]byte, error) {
	switch operator, frozen := m.operator(f.Log); {
	case len(m.of(f.Log)) == 0:
		return nil, api.Errorf(api.Unfinished, "%s", noCohorts)
	case frozen && operator != f.Operator:
		return nil, errOtherOperator
	case !frozen:
		m.Frozen = append(m.Frozen, *f)
	}
	for _, e := range m.of(f.Log) {
		if !e.Exception.SignedBy(f.Operator, f.Log, e.Cohort) {
			e.Exception = receipt.Exception{} // no verifier would accept it
		}
	}
	enrolment := m.enrolment(f.Log)
	return new(enrolment.Encode()), r.commit(m)
}
