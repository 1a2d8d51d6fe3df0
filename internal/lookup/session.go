package lookup

import (
	"context"
	"errors"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/replica/cell"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/internal/replica/read"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/store/past"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// session is the read.Session of a lookup server.
type session struct {
	holdings *holdings
	query    *query.Query
	present  paged.Reader
	past     past.Reader
	history  paged.History
	excerpt  protocol.Excerpt // empty unless the query shows values before the last
}

func (s *session) Open(ctx context.Context, q *query.Query, v *follow.View, size kt.Size) (read.Readers, error) {
	if v.Head.Final && size < v.Size() {
		return read.Readers{}, api.Errorf(api.Behind, "the log has just been sealed")
	}
	s.query = q
	if err := s.openPresent(storeOf(v), size); err != nil {
		if headsRace(storeOf(v), size) { // otherwise it has waited for too long, and may come back
			err = s.outrun(err)
		}
		return read.Readers{}, err
	}
	readers := read.Readers{Log: v.Store.Log(), Prefix: &s.present, Label: &s.present}
	if readsPresent(q) {
		return readers, nil
	}
	earlier := s.holdings.past.Load()
	if !earlier.Of(storeOf(v)) || s.past.Open(earlier, size, &s.present, &q.Turn) != nil {
		return read.Readers{}, read.ErrNotHeld
	}
	if q.Lane == cell.Background {
		s.past.Fetch = func(queries []kt.PathQuery, paths []kt.Path) error { return s.fetchPaths(ctx, queries, paths) }
	}
	s.history.Open(&s.present, q.Label, s)
	return read.Readers{Log: s.past.Log(), Prefix: &s.past, Label: &s.history}, s.fetchValues(ctx, v)
}

func (s *session) openPresent(store *paged.Store, size kt.Size) error {
	if !s.query.Labelled {
		s.present.OpenTree(store, size)
		return nil
	}
	if err := s.present.Open(store, s.query.Hash, size); err != nil {
		return err
	}
	return s.present.Complete(s.query.Label, s.Step)
}

func (s *session) Judge(err error) error {
	if s.history.Lacking() || s.past.Err() != nil || errors.Is(err, past.ErrNotHeld) {
		return read.ErrNotHeld
	}
	return s.outrun(err)
}

// headsRace reports whether the heads since some size have come so fast that even an idle server may be late for one.
func headsRace(store *paged.Store, size kt.Size) bool {
	const racingMillis = 250
	head := store.Head()
	return head.Size() > size && head.Timestamp-store.Log().Entry(size.Last()).Timestamp < racingMillis*kt.Timestamp(head.Size()-size)
}

// outrun sends a query to a replica if err says that its head has passed, since a repeat would fare no better.
// A search is quick unless the server is overloaded, and the replicas must then be spared it.
func (s *session) outrun(err error) error {
	if errors.Is(err, paged.ErrPassed) && s.query.Op != api.OpSearch {
		return read.ErrOutrun
	}
	return err
}

func (s *session) Close() {
	s.history.Close()
	s.past.Close()
	s.present.Close()
	s.query, s.excerpt = nil, protocol.Excerpt{}
}

// knowsKey reports whether a query's sender has a version's search key if it needs it, so that no answer has its VRF proof.
func knowsKey(q *query.Query, v kt.Version) bool {
	if first, shows := q.FirstShown(); shows {
		return q.Op != api.OpSearch && v < first
	}
	return q.Op == api.OpContactMonitor || q.Op == api.OpOwnerMonitor
}

// fetchValues asks a replica for those that the answer may show, unless that is only the record's own.
func (s *session) fetchValues(ctx context.Context, v *follow.View) error {
	q := s.query
	if !q.ShowsEarlier(uint64(s.present.Count())) {
		return nil
	}
	if v.Head.Final {
		q.Turn.End()
		if err := s.holdings.router.Follower.Leases.AwaitSealedLease(ctx, q.TokenKey); err != nil {
			return err
		}
	}
	excerpt, err := q.Excerpt(ctx, func(from, to kt.Version) (*protocol.Excerpt, error) { return s.fetchExcerpt(ctx, v, from, to) })
	if err == nil {
		s.excerpt = *excerpt
	}
	return err
}

// fetchExcerpt asks for the entries that added some versions, or for a closing's page.
func (s *session) fetchExcerpt(ctx context.Context, v *follow.View, from, to kt.Version) (excerpt *protocol.Excerpt, err error) {
	q := s.query
	request := kt.OwnerCloseRequest{Last: v.Size(), Label: q.Label, Start: q.OwnerClose.Start}
	if q.Op != api.OpOwnerClose {
		request.Start = kt.Some(max(s.history.Position(from), 1) - 1)
		request.Last = s.history.Position(min(to, kt.Version(s.present.Count()-1))).Size()
	}
	body := protocol.ExcerptRequest{Closing: request.Encode(), Monitoring: q.Lane == cell.Background}
	err = s.holdings.router.CallReplica(ctx, q, func(replica string, limit time.Duration) (err error) {
		excerpt, err = protocol.ReadExcerpt.Call(ctx, s.holdings.net, replica, &body, limit)
		return err
	})
	return excerpt, err
}

// fetchPaths asks a replica for those in entries that the past lacks. They are a hundredth of such a
// proof's paths, and each entry costs the replica's whole cell several milliseconds.
func (s *session) fetchPaths(ctx context.Context, queries cell.PathQueries, paths []kt.Path) error {
	if len(queries) > cell.MostWholePaths {
		return read.ErrNotHeld
	}
	err := s.holdings.router.CallReplica(ctx, s.query, func(replica string, limit time.Duration) error {
		return queries.Ask(ctx, s.holdings.net, replica, paths, limit)
	})
	if err != nil {
		return err
	}
	return s.query.Turn.Begin()
}

// Step implements paged.Earlier. It evaluates the VRF only as a last resort.
func (s *session) Step(v kt.Version) kt.Step {
	if step, ok := s.excerpt.Step(v); ok {
		return step
	}
	if step, ok := s.holdings.reserved[s.query.Hash]; ok && v == step.Version {
		return step
	}
	if knowsKey(s.query, v) {
		s.query.Turn.Yield()
		return kt.Step{Version: v, Key: s.holdings.vrf.Key(s.query.Label, v)}
	}
	return s.query.Step(s.holdings.vrf, v)
}

// Value implements paged.Earlier.
func (s *session) Value(v kt.Version) (kt.Opening, []byte, bool) { return s.excerpt.Value(v) }
