package query

import (
	"context"
	"math"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// mostExcerpts bounds what one label costs its replicas for one request, since an excerpt's length is bounded too.
const mostExcerpts = 4

var errExcerptsSpent = api.Errorf(api.Overloaded, "the batch has had its share of that label's versions: ask for the rest again")

// excerpts is the earlier values of one label that have been fetched for one batch.
type excerpts struct {
	from, to kt.Version  // the least and the greatest FirstShown of the batch's queries
	fetching *host.Slots // one place

	mu      sync.Mutex
	fetched []*protocol.Excerpt
	err     error // why there will be no more
}

// ShareExcerpts has the queries about each label share what [Query.Excerpt] fetches.
func ShareExcerpts(h host.Host, queries []*Query) {
	byLabel := map[epoch.LabelHash]*excerpts{}
	for _, q := range queries {
		first, shows := q.FirstShown()
		if !shows {
			continue
		}
		if q.excerpts = byLabel[q.Hash]; q.excerpts == nil {
			q.excerpts = &excerpts{from: first, fetching: host.NewSlots(h, 1, math.MaxInt)}
			byLabel[q.Hash] = q.excerpts
		}
		q.excerpts.from, q.excerpts.to = min(q.excerpts.from, first), max(q.excerpts.to, first)
	}
}

// Excerpt returns the earlier values that the query's answer may show. If its batch does not have them yet, it ends
// the query's turn, and calls fetch for the entries that added some versions, which may serve the other queries too.
func (q *Query) Excerpt(ctx context.Context, fetch func(from, to kt.Version) (*protocol.Excerpt, error)) (*protocol.Excerpt, error) {
	e := q.excerpts
	first, _ := q.FirstShown()
	if e == nil {
		return fetch(first, first)
	}
	if found, err := e.find(q, first); found != nil || err != nil {
		return found, err
	}
	q.Turn.End()
	if err := e.fetching.Take(ctx, host.Forever); err != nil {
		return nil, err
	}
	defer e.fetching.Release()
	for {
		if found, err := e.find(q, first); found != nil || err != nil {
			return found, err
		}
		from := first
		if len(e.fetched) == 0 && q.Op != api.OpOwnerClose { // the queries need not run in order
			from = e.from
		}
		excerpt, err := fetch(from, e.to)
		if e.add(excerpt, err); from == first {
			return excerpt, err
		}
	}
}

// find returns nil for both results if another excerpt should be fetched. A closing shows many entries, and needs its own.
func (e *excerpts) find(q *Query, first kt.Version) (*protocol.Excerpt, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, excerpt := range e.fetched {
		if q.Op != api.OpOwnerClose && excerpt.HasEntryOf(first) {
			return excerpt, nil
		}
	}
	return nil, e.err
}

func (e *excerpts) add(excerpt *protocol.Excerpt, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.err = err; err == nil {
		if e.fetched = append(e.fetched, excerpt); len(e.fetched) == mostExcerpts {
			e.err = errExcerptsSpent
		}
	}
}
