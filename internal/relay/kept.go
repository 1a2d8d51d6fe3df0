package relay

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/seal"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/kt"
)

const (
	// Phones start a closing at a distinguished entry, and a log has one or two for each window of its life.
	mostClosings   = 256
	longestClosing = 256 << 10
	// checkGap is the least time between two verifications of a closing.
	checkGap = 20 * time.Millisecond
	// sourceLimit bounds a fetch. After a failure the next waits from leastRest to mostRest, twice as long each time.
	sourceLimit         = 20 * time.Second
	leastRest, mostRest = time.Second, 5 * time.Minute
)

// kept is all the answers that an edge gives by itself. They are a sealed log's proofs, at its final head, of two of
// its own records and of its distinguished heads. Those can never change, and every token may read them. README.md has the argument.
type kept struct {
	sealLabel, successorLabel []byte

	final     atomic.Uint64 // the size of the final head, or zero while the log is live
	shown     atomic.Bool   // a server has answered a crossing phone with the seal
	source    fetched[seal.Source]
	onlooker  fetched[kt.Onlooker]                // of the successor's record
	closings  *lru.TwoQueueCache[string, closing] // by the request's body; one token's made-up requests cannot evict those in demand
	heads     atomic.Pointer[closing]             // the answer to a stranger's comparison
	nextCheck atomic.Int64                        // the uptime before which no further closing is verified
}

// closing is a verified answer that every closing phone wants, and the uptime at which its replays end.
type closing struct {
	body  []byte
	until time.Duration
}

func (k *kept) init(sealLabel, successorLabel []byte) {
	k.sealLabel, k.successorLabel = sealLabel, successorLabel
	k.closings, _ = lru.New2Q[string, closing](mostClosings) // which fails only for a size below 1
}

// fetchSeal notes the final head's size, and starts to fetch from a server what the edge lacks to answer by itself.
func (k *kept) fetchSeal(ctx context.Context, l *log, url string, final kt.Size) {
	k.final.Store(uint64(final))
	source := api.Request{Op: api.OpSealSource, Body: seal.Request(l.id, final).Encode(), MinSize: final}
	k.source.fetch(ctx, l, url, "the seal", source, func(body []byte) (*seal.Source, error) { return seal.Parse(l.config, body) })
	search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: k.successorLabel}.Encode(), MinSize: final}
	k.onlooker.fetch(ctx, l, url, "the successor's closing", search, func(body []byte) (*kt.Onlooker, error) {
		verifier, err := kt.NewVerifier(l.config, nil)
		if err != nil {
			return nil, err
		}
		return verifier.NewOnlooker(final, k.successorLabel, body)
	})
}

// fetched is something that the edge needs from a sealed log once. It is nil until then.
type fetched[T any] struct {
	atomic.Pointer[T]
	fetching atomic.Bool
	rest     time.Duration // guarded by fetching
}

// fetch starts to ask a server, under the edge's own token, unless that is done or under way.
func (f *fetched[T]) fetch(ctx context.Context, l *log, url, purpose string, request api.Request, parse func([]byte) (*T, error)) {
	if f.fetching.Swap(true) {
		return
	}
	l.Host.Go(func() {
		var value *T
		request.Token = l.OwnToken()
		reply, err := l.Send(ctx, url, &request, sourceLimit)
		if err == nil {
			value, err = parse(reply.Body)
		}
		if err == nil {
			f.Store(value)
			l.Logger.Info("this edge now proves "+purpose+" by itself", "log", l.name, "size", request.MinSize)
			return
		}
		f.rest = min(max(2*f.rest, leastRest), mostRest)
		l.Logger.Info("the servers go on proving "+purpose, "log", l.name, "retry", f.rest, "error", err)
		if host.Sleep(ctx, l.Host, f.rest) == nil {
			f.fetching.Store(false)
		}
	})
}

// recall returns the reply that a server would give, or nil if the edge may not give it.
func (k *kept) recall(l *log, q *query.Query, leased bool) *api.Reply {
	reply, isKept := k.peek(l, q, leased)
	if isKept {
		reply.Body = bytes.Clone(reply.Body)
	}
	return reply
}

// peek is recall with no copy. If the body is one that the edge keeps, the caller must neither change it nor pass it on.
func (k *kept) peek(l *log, q *query.Query, leased bool) (_ *api.Reply, isKept bool) {
	if !leased || k.final.Load() == 0 {
		return nil, false
	}
	if source := k.source.Load(); source != nil && k.wantsSeal(q, k.shown.Load() || seal.AnswersLookups(source.Timestamp, l.Host.Now())) {
		if source.Covers(q.Search.Last) && q.Least <= source.Final {
			if body, err := source.Prove(q.Search.Last, q.Short); err == nil {
				l.metrics.seals.hits.Inc()
				return &api.Reply{Body: body, Sealed: true, Short: q.Short}, false
			}
		}
		l.metrics.seals.misses.Inc()
	}
	if k.isClosing(q) {
		if held, _ := k.closings.Get(string(q.Body)); l.Host.Uptime() < held.until {
			l.metrics.closings.hits.Inc()
			return &api.Reply{Body: held.body, Sealed: true}, true
		}
		l.metrics.closings.misses.Inc()
	}
	if k.isComparison(q) {
		if held := k.heads.Load(); held != nil && l.Host.Uptime() < held.until {
			l.metrics.heads.hits.Inc()
			return &api.Reply{Body: held.body, Sealed: true}, true
		}
		l.metrics.heads.misses.Inc()
	}
	return nil, false
}

// wantsSeal reports whether a sealed log answers a query with the search for its seal. A crossing phone gets that for any user's label.
func (k *kept) wantsSeal(q *query.Query, answersLookups bool) bool {
	if q.AsksCurrent() {
		return q.Crossing && !q.Unlisted && answersLookups
	}
	return q.Op == api.OpSearch && !q.Search.Version.Set && q.Search.Seen == kt.Hash{} && bytes.Equal(q.Label, k.sealLabel)
}

// noteSeal lets the edge answer crossing phones with the seal as soon as a server does, which has then seen the next log's
// record of it.
func (k *kept) noteSeal(q *query.Query, reply *api.Reply) {
	if source := k.source.Load(); source != nil && !k.shown.Load() && q.AsksCurrent() && source.IsShownBy(reply.Body) {
		k.shown.Store(true)
	}
}

// isClosing reports whether a query closes the successor's record, for a phone that holds the final head.
// A descent is left out, since its answer depends on the closing flag as well as on the body.
func (k *kept) isClosing(q *query.Query) bool {
	final := kt.Size(k.final.Load())
	return q.Op == api.OpOwnerClose && !q.OwnerClose.Descent && final > 0 && q.OwnerClose.Last == final && q.Least == final && bytes.Equal(q.Label, k.successorLabel)
}

// isComparison reports whether a query is the one that every phone sends as a stranger, to a sealed log.
func (k *kept) isComparison(q *query.Query) bool {
	final := kt.Size(k.final.Load())
	return q.Op == api.OpDistinguished && q.Distinguished == kt.DistinguishedRequest{} && final > 0 && q.Least <= final
}

// remember keeps a server's reply if it is such a closing or comparison, and verifies. A phone checks more than an edge can,
// so none is kept for longer than a lease.
func (k *kept) remember(l *log, q *query.Query, reply *api.Reply) {
	onlooker := k.onlooker.Load()
	if onlooker == nil || !reply.Sealed || reply.Short || reply.Absent || len(reply.Body) > longestClosing {
		return
	}
	switch {
	case k.isClosing(q):
		if held, _ := k.closings.Peek(string(q.Body)); k.mayCheck(l, &held) && onlooker.OwnerClose(q.OwnerClose, reply.Body) == nil {
			k.closings.Add(string(q.Body), closing{bytes.Clone(reply.Body), l.Host.Uptime() + Lease})
		}
	case k.isComparison(q):
		if k.mayCheck(l, k.heads.Load()) && onlooker.Distinguished(reply.Body) == nil {
			k.heads.Store(&closing{bytes.Clone(reply.Body), l.Host.Uptime() + Lease})
		}
	}
}

// mayCheck reports whether to verify an answer in place of one that may be held. Any token can make up requests for closings,
// so the edge verifies only some in a second.
func (k *kept) mayCheck(l *log, held *closing) bool {
	now, due := l.Host.Uptime(), k.nextCheck.Load()
	return (held == nil || now >= held.until) && int64(now) >= due && k.nextCheck.CompareAndSwap(due, int64(now+checkGap))
}
