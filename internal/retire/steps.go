package retire

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

// step is an operator's call in progress. It works on a copy of the manifest, which it may commit.
type step struct {
	*Registrar
	ledger *ledger
	m      *manifest
}

// asStep makes a handler of a call that runs alone, once the log that it names is reconciled.
func asStep[Q interface{ About() kt.Hash }, A any](r *Registrar, run func(step, *Q) (*A, error)) func(context.Context, *Q) (*A, error) {
	return func(ctx context.Context, q *Q) (answer *A, err error) {
		l, err := r.ledger((*q).About())
		if err != nil {
			return nil, err
		}
		err = r.alone(ctx, func() error {
			if err := r.reconcile(l); err != nil {
				return err
			}
			answer, err = run(step{r, l, r.manifest.Load().clone()}, q)
			return err
		})
		return answer, err
	}
}

// save writes to the logs and then to the disk. After a failure the logs may be ahead of the
// manifest, so they are read again before it is next used.
func (s step) save(record func(*history) error) error {
	err := record(s.ledger.history)
	if err == nil {
		err = s.commit(s.m)
	}
	if err != nil {
		s.ledger.reconciled.Store(0)
	}
	s.changed.Fire()
	return err
}

func (s step) saveChange(x change) error {
	return s.save(func(h *history) error { return h.record(s.life, s.m, x) })
}

func (r *Registrar) commit(m *manifest) error {
	if err := manifestFile.Save(r.env.Disk, m.held()); err != nil {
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

func (s step) upload(part *protocol.RosterPart) (*rpc.None, error) {
	if err := s.m.admits(part.CohortID); err != nil {
		return nil, err
	}
	u := s.uploads[part.CohortID]
	if part.Parts == 0 && (u == nil || u.attempt != part.Attempt) {
		s.forget(part.CohortID)
		keys, err := newSorter(s.env.Disk, receipt.KeyRow)
		if err != nil {
			return nil, err
		}
		u = &upload{part.Attempt, keys}
		s.uploads[part.CohortID] = u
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
	if m.named(id.Log, id.Name) != nil {
		return nil
	}
	if err := receipt.CheckName(id.Name); err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	if m.frozen(id.Log) {
		return api.Errorf(api.Invalid, "enrolment is frozen, so no cohort can be added")
	}
	if len(m.of(id.Log)) == receipt.MaxCohorts {
		return api.Errorf(api.TooLarge, "a log has at most %d cohorts: put more devices in each", receipt.MaxCohorts)
	}
	return nil
}

func (s step) enrol(q *protocol.Uploaded) (*protocol.Cohort, error) {
	u := s.uploads[q.CohortID]
	if u == nil || u.attempt != q.Attempt || len(u.keys.runs) != q.Parts || q.Parts == 0 {
		return nil, errUploadLost
	}
	defer s.forget(q.CohortID)
	if err := s.m.admits(q.CohortID); err != nil {
		return nil, err
	}
	files, c, err := s.createCohort(u.keys)
	if err != nil {
		return nil, err
	}
	e := s.m.add(q.Log, c.describe(q.Name))
	switch {
	case e.Cohort != c.describe(q.Name):
		s.discard(files, c)
		return nil, api.Errorf(api.Invalid, "cohort %q is enrolled with another roster, which cannot change: use a new name", q.Name)
	case e.open != nil:
		s.discard(files, c)
		return e.progress(), nil
	}
	e.Files, e.open = files, c
	err = s.save(func(h *history) error {
		if err := h.enrol(s.life, s.m, e.Cohort, c.roster); err != nil {
			return err
		}
		return s.recoverCohort(h, s.m, e)
	})
	if err != nil {
		c.close() // its files stay, since the manifest on disk may list them
		return nil, err
	}
	return e.progress(), nil
}

func (r *Registrar) createCohort(keys *sorter) (fileSet, *cohort, error) {
	files := fileSet(newName("cohort"))
	c, err := createCohort(r.env.Disk, files, keys)
	if err != nil {
		r.remove(files)
	}
	return files, c, err
}

func (r *Registrar) discard(files fileSet, c *cohort) {
	c.close()
	r.remove(files)
}

// remove frees the files of a cohort that was never listed. If that fails, the next start does it.
func (r *Registrar) remove(files fileSet) {
	_ = r.env.Disk.Remove(files.roster())
	_ = r.env.Disk.Remove(files.journal())
}

var errOtherOperator = api.Errorf(api.Forbidden, "enrolment was frozen with another operator key: use the folder that froze it")

func (s step) except(w *protocol.Waiver) (*rpc.None, error) {
	e, err := s.m.find(w.CohortID)
	if err != nil {
		return nil, err
	}
	operator, isFrozen := s.m.operator(w.Log)
	switch {
	case isFrozen && operator != w.Operator:
		return nil, errOtherOperator
	case !w.Exception.SignedBy(w.Operator, w.Log, e.Cohort):
		return nil, api.Errorf(api.Invalid, "the exception is not signed for this cohort")
	case e.Exception == w.Exception:
		return &rpc.None{}, nil
	}
	if err := s.refuseAfterReceipt(w.Log); err != nil {
		return nil, err
	}
	return &rpc.None{}, s.saveChange(change{kind: excepted, cohort: e.Cohort, exception: w.Exception})
}

// refuseAfterReceipt asks the logs, since the operator records a receipt without the registrar.
func (s step) refuseAfterReceipt(id kt.Hash) error {
	if !s.m.frozen(id) {
		return nil
	}
	d, err := s.logs.open(s.life, s.ledger.history.log.Name)
	if err == nil && d.has(chain.TopicReceipt) {
		return api.Errorf(api.Invalid, "the receipt of log %q is recorded, so its exceptions and their reasons can no longer change", d.log.Name)
	}
	return err
}

func (s step) freeze(f *protocol.Freezing) (*[]byte, error) {
	operator, isFrozen := s.m.operator(f.Log)
	switch {
	case len(s.m.of(f.Log)) == 0:
		return nil, api.Errorf(api.Unfinished, "%s", noCohorts)
	case isFrozen && operator != f.Operator:
		return nil, errOtherOperator
	case !isFrozen:
		if err := s.saveChange(change{kind: frozen, operator: f.Operator}); err != nil {
			return nil, err
		}
	}
	enrolment := s.m.enrolment(f.Log)
	return new(enrolment.Encode()), nil
}
