package lookup

import (
	"cmp"
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/kt"
)

// session is the read.Session of a lookup server.
type session struct {
	holdings *holdings
	query    *query.Query
	present  paged.Reader
	trees    anyTree
	label    paged.Label
}

func (s *session) Open(ctx context.Context, q *query.Query, v *follow.View, size kt.Size) (read.Readers, error) {
	store := storeOf(v)
	if s.query = q; v.Head.Final && size < v.Size() {
		return read.Readers{}, api.Errorf(api.Behind, "the log has just been sealed")
	}
	if readsPresent(q) {
		if q.IsLoneSearch() { // turns bound the other searches, and a saved update needs its proof
			s.present.Turn = &q.Turn
		}
		return read.Readers{Log: store.Log(), Prefix: &s.present, Label: &s.present}, s.openSearch(ctx, store, size)
	}
	showsEarlier := s.holdings.mayShowEarlier(store) // before the record is read
	// The latest record serves any size, so the proof's head cannot pass however long the proof takes.
	if err := s.openPresent(store, store.Head().Size()); err != nil {
		return read.Readers{}, err
	}
	s.trees.open(ctx, s.holdings, store, &s.present, q)
	s.label.Open(&s.present, paged.LabelQuery{
		Label: q.Label, Hash: q.Hash, Size: size, ShowsEarlier: showsEarlier, Evaluate: s.step, Yield: q.Turn.Yield,
	})
	return read.Readers{Log: store.Log(), Prefix: &s.trees, Label: &s.label}, nil
}

// openSearch is openPresent, but borrows the record if it must.
func (s *session) openSearch(ctx context.Context, store *paged.Store, size kt.Size) error {
	q, borrower := s.query, s.holdings.borrower
	if !borrows(store, q) {
		return s.openPresent(store, size)
	}
	record, err := borrower.borrow(ctx, store, q, size)
	if err == nil {
		err = q.Turn.Begin()
	}
	if err == nil {
		err = s.present.OpenBorrowed(store, record, size, q.Label, s.step)
	}
	return borrower.judge(err)
}

func (s *session) openPresent(store *paged.Store, size kt.Size) error {
	if !s.query.Labelled {
		s.present.OpenTree(store, size)
		s.present.Yield = s.query.Turn.Yield
		return nil
	}
	if err := s.present.Open(store, s.query.Hash, size); err != nil {
		return err
	}
	return s.present.Complete(s.query.Label, s.step)
}

func (s *session) Judge(err error) error { return cmp.Or(s.label.Err(), err) }

func (s *session) Close() {
	if !readsPresent(s.query) {
		s.query.Remote = s.trees.close() || s.query.Remote
		s.label.Close()
	}
	s.present.Close()
	s.query = nil
}

// knowsKey reports whether a query's sender has a version's search key if it needs it, so that no answer has its VRF proof.
func knowsKey(q *query.Query, v kt.Version) bool {
	if first, shows := q.FirstShown(); shows {
		return q.Op != api.OpSearch && v < first
	}
	return q.Op == api.OpContactMonitor || q.Op == api.OpOwnerMonitor
}

// step returns a step that the store lacks. It evaluates the VRF only as a last resort.
func (s *session) step(v kt.Version) kt.Step {
	if step, ok := s.holdings.reserved[s.query.Hash]; ok && v == step.Version {
		return step
	}
	if knowsKey(s.query, v) {
		s.query.Turn.Yield()
		return kt.Step{Version: v, Key: s.holdings.vrf.Key(s.query.Label, v)}
	}
	return s.query.Step(s.holdings.vrf, v)
}
