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
	// sourceLimit bounds a fetch of the seal's source. After a failure the next waits from leastRest to mostRest, twice as long each time.
	sourceLimit         = 20 * time.Second
	leastRest, mostRest = time.Second, 5 * time.Minute
)

// kept is all the answers that an edge gives by itself. They are a sealed log's proofs, at its final head, of two of
// its own records. Those can never change, and every token may read them. README.md has the argument.
type kept struct {
	sealLabel, successorLabel []byte

	final    atomic.Uint64 // the size of the final head, or zero while the log is live
	source   atomic.Pointer[seal.Source]
	fetching atomic.Bool
	rest     time.Duration                       // guarded by fetching
	closings *lru.TwoQueueCache[string, closing] // by the request's body; one token's made-up requests cannot evict those in demand
}

// closing is a server's answer for the successor's record. The edge lacks the phone's state, so it cannot verify one.
type closing struct {
	body   []byte
	server string // that gave it
	// until is the uptime at which replays end. It is zero unless another server gave the same bytes.
	until time.Duration
}

func (k *kept) init(sealLabel, successorLabel []byte) {
	k.sealLabel, k.successorLabel = sealLabel, successorLabel
	k.closings, _ = lru.New2Q[string, closing](mostClosings) // which fails only for a size below 1
}

// fetchSeal notes the final head's size, and starts to fetch the seal's source from a server, unless that is done or under way.
func (k *kept) fetchSeal(ctx context.Context, l *log, url string, final kt.Size) {
	if k.final.Store(uint64(final)); k.fetching.Swap(true) {
		return
	}
	l.Host.Go(func() {
		var source *seal.Source
		request := api.Request{Op: api.OpSealSource, Body: seal.Request(l.id, final).Encode(), MinSize: final, Token: l.OwnToken()}
		reply, err := l.Send(ctx, url, &request, sourceLimit)
		if err == nil {
			source, err = seal.Parse(l.config, reply.Body)
		}
		if err == nil {
			k.source.Store(source)
			l.Logger.Info("this edge now proves the seal by itself", "log", l.name, "size", final)
			return
		}
		k.rest = min(max(2*k.rest, leastRest), mostRest)
		l.Logger.Info("the servers go on proving the seal", "log", l.name, "retry", k.rest, "error", err)
		if host.Sleep(ctx, l.Host, k.rest) == nil {
			k.fetching.Store(false)
		}
	})
}

// recall returns the reply that a server would give, or nil if the edge may not give it.
func (k *kept) recall(l *log, q *query.Query, leased bool) *api.Reply {
	if !leased || k.final.Load() == 0 {
		return nil
	}
	if source := k.source.Load(); source != nil && k.wantsSeal(q, seal.AnswersLookups(source.Timestamp, l.Host.Now())) {
		if source.Covers(q.Search.Last) && q.Least <= source.Final {
			if body, err := source.Prove(q.Search.Last, q.Short); err == nil {
				l.metrics.seals.hits.Inc()
				return &api.Reply{Body: body, Sealed: true, Short: q.Short}
			}
		}
		l.metrics.seals.misses.Inc()
	}
	if k.isClosing(q) {
		if held, _ := k.closings.Get(string(q.Body)); l.Host.Uptime() < held.until {
			l.metrics.closings.hits.Inc()
			return &api.Reply{Body: bytes.Clone(held.body), Sealed: true}
		}
		l.metrics.closings.misses.Inc()
	}
	return nil
}

// wantsSeal reports whether a sealed log answers a query with the search for its seal. A crossing phone gets that for any user's label.
func (k *kept) wantsSeal(q *query.Query, answersLookups bool) bool {
	if q.AsksCurrent() {
		return q.Crossing && !q.Unlisted && answersLookups
	}
	return q.Op == api.OpSearch && !q.Search.Version.Set && q.Search.Seen == kt.Hash{} && bytes.Equal(q.Label, k.sealLabel)
}

// isClosing reports whether a query closes the successor's record, for a phone that holds the final head.
// A descent is left out, since its answer depends on the closing flag as well as on the body.
func (k *kept) isClosing(q *query.Query) bool {
	final := kt.Size(k.final.Load())
	return q.Op == api.OpOwnerClose && !q.OwnerClose.Descent && final > 0 && q.OwnerClose.Last == final && q.Least == final && bytes.Equal(q.Label, k.successorLabel)
}

// remember keeps a server's reply if it is such a closing. Two servers must agree on it, or one's fault would reach
// every returning phone. A log's only server must agree with itself. Both servers may have passed the question on to
// one faulty holder, so an agreement lasts for one Lease, and must then be reached afresh.
func (k *kept) remember(l *log, q *query.Query, reply *api.Reply, server string) {
	if !k.isClosing(q) || !reply.Sealed || reply.Short || reply.Absent || len(reply.Body) > longestClosing {
		return
	}
	before, known := k.closings.Peek(string(q.Body))
	now := l.Host.Uptime()
	if now < before.until {
		return
	}
	next := closing{body: bytes.Clone(reply.Body), server: server}
	if known && before.until == 0 && (server != before.server || len(l.table.Load().servers) == 1) && bytes.Equal(before.body, reply.Body) {
		next.until = now + Lease
	}
	k.closings.Add(string(q.Body), next)
}
