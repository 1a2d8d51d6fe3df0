package lookup

import (
	"context"
	"errors"
	"math"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/replica/follow"
	"keyferry.example/keyferry/internal/replica/query"
	"keyferry.example/keyferry/internal/replica/read"
	"keyferry.example/keyferry/internal/store/present"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// A sealed log's lookups soon end, and then every owner comes to close it. So a lookup server takes on
// that work: it has every leaf, and asks a replica only for the label's later versions. It passes on the
// owners who need an entry that is not distinguished, since they missed several versions in one window.

// pastPause is the time between looks at whether the store needs its past built.
const pastPause = time.Second

// keepPast builds the past of each store that is sealed, until ctx ends.
func (s *Server) keepPast(ctx context.Context) error {
	for attempt, pause := 0, time.Duration(0); host.Sleep(ctx, s.env.Host, pause) == nil; pause = pastPause {
		_, _ = s.follower.Await(ctx, math.MaxUint64, host.Forever) // which ends at the seal, or if no store is open
		v, err := s.follower.Await(ctx, 0, 0)
		if err != nil || !v.Head.Final || storeOf(v).IsHollow() || storeOf(v).Past() != nil {
			continue
		}
		donors, began := s.follower.Place().Log.Replicas(), s.env.Host.Uptime()
		err = storeOf(v).BuildPast(ctx, s.env.Net, donors[attempt%len(donors)].Name, s.env.Scheduler)
		if err == nil {
			s.env.Logger.Info("ready to close the sealed log", "took", s.env.Host.Uptime()-began)
		} else if ctx.Err() == nil {
			s.env.Logger.Warn("passing requests for closing on to the replicas", "err", err)
		}
		attempt++
	}
	return nil
}

// closesFromPast reports whether a query closes a user's label from an entry that the store's past covers.
func closesFromPast(v *follow.View, q *query.Query) bool {
	past, request := storeOf(v).Past(), &q.OwnerClose
	return q.Op == api.OpOwnerClose && q.NeedsHolder() && past != nil &&
		request.Last == v.Size() && request.Start.Set && past.Covers(request.Start.Value)
}

func (s *Server) fetchExcerpt(ctx context.Context, v *follow.View, q *query.Query) (excerpt *protocol.Excerpt, err error) {
	err = s.router.CallHolder(ctx, v, q, func(holder string, limit time.Duration) (err error) {
		excerpt, err = protocol.ReadExcerpt.Call(ctx, s.env.Net, holder, (*protocol.Blob)(&q.Body), limit)
		return err
	})
	return excerpt, err
}

func (s *session) openPast(ctx context.Context, q *query.Query, v *follow.View) (kt.PrefixReader, kt.LabelReader, error) {
	q.Turn.End()
	excerpt, err := s.excerpt(ctx, v, q)
	switch {
	case err != nil:
		return nil, nil, err
	case excerpt.TooLong:
		return nil, nil, read.ErrNotHeld
	}
	s.past.Open(storeOf(v).Past())
	return &s.past, excerpt, nil
}

// pastReader has the router pass on a query that needs an entry which the server lacks.
type pastReader struct{ present.PastReader }

func (r *pastReader) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	err := r.PastReader.ReadPaths(queries, paths)
	if errors.Is(err, present.ErrNotHeld) {
		return read.ErrNotHeld
	}
	return err
}
