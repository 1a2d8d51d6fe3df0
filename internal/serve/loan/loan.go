// Package loan lets a server answer searches for a label that it does not hold, with a record that it borrows from a replica.
//
// A record is kept only until the server's next head, which may bring an erasure. So the most popular label costs the lenders
// one read for each server and head. See journal/any-lookup-server-answers-any-search.md.
package loan

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

const (
	// mostBorrowedBytes bounds the records that are kept. They are all dropped when it is reached.
	mostBorrowedBytes = 8 << 20
	// loanCost is the memory of a loan, apart from its record.
	loanCost = 256
)

// borrowPatience outlasts a replica's wait for a head.
var borrowPatience = rpc.Patience{500 * time.Millisecond, 500 * time.Millisecond, 500 * time.Millisecond}

// Borrower is safe for concurrent use.
type Borrower[R any] struct {
	// Class bounds the calls to each lender.
	Class rpc.Class
	// Wait is for how long after a loan began searches wait for it. It is host.Forever unless they can be passed on instead.
	Wait time.Duration

	env     *role.Env
	call    rpc.Method[paged.BorrowRequest, R]
	lenders func(epoch.LabelHash) []string
	length  func(*R) int
	peers   rpc.Peers

	mu    sync.Mutex
	loans map[paged.BorrowRequest]*loan[R]
	bytes int
}

// loan is one call for a record, which all the searches that want that record share.
type loan[R any] struct {
	began  time.Duration // an uptime
	done   chan struct{}
	record *R // once done is closed; nil if no replica lent it
}

// New returns a Borrower that makes a call on a label's lenders, of which it prefers the first. Length returns a record's bytes.
// The server must call Forget at each head.
func New[R any](env *role.Env, call rpc.Method[paged.BorrowRequest, R], lenders func(epoch.LabelHash) []string, length func(*R) int) *Borrower[R] {
	return &Borrower[R]{
		env: env, call: call, lenders: lenders, length: length, peers: env.Peers(), loans: map[paged.BorrowRequest]*loan[R]{},
		Class: rpc.Class{Calls: 32, Queue: 256, Wait: 200 * time.Millisecond, Timed: true}, Wait: host.Forever,
	}
}

// HasLender reports whether some lender of a label's record is thought to be up, or is due a probe.
func (b *Borrower[R]) HasLender(hash epoch.LabelHash) bool {
	return slices.ContainsFunc(b.lenders(hash), func(name string) bool { return !b.peers.Avoid(name, rpc.AnyWait) })
}

// Borrow returns the record of a query's label at a size, for a server whose latest head has reached another. It ends the query's turn if it must wait.
// Its refusal is read.ErrNotHeld, so that the router asks a server that holds the label, however slow that is.
func (b *Borrower[R]) Borrow(ctx context.Context, q *query.Query, size, reached kt.Size) (*R, error) {
	l := b.join(q, size, reached)
	q.Remote = true
	select {
	case <-l.done:
	default:
		q.Turn.End()
		limit := b.Wait
		if limit != host.Forever {
			limit = max(limit-(b.env.Host.Uptime()-l.began), 0)
		}
		if err := b.env.Host.Wait(ctx, l.done, limit); errors.Is(err, host.ErrTimeout) {
			return nil, read.ErrNotHeld
		} else if err != nil {
			return nil, api.Errorf(api.Unavailable, "the caller has gone")
		}
	}
	if l.record == nil {
		return nil, read.ErrNotHeld
	}
	return l.record, nil
}

// Begin starts to borrow a record, and does not wait.
func (b *Borrower[R]) Begin(q *query.Query, size, reached kt.Size) { b.join(q, size, reached) }

// join returns the loan of a record, and starts it if there is none. It outlives a search that gives up, since others may wait for it.
func (b *Borrower[R]) join(q *query.Query, size, reached kt.Size) *loan[R] {
	request := paged.BorrowRequest{Hash: q.Hash, Size: size, Reached: reached}
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.loans[request]
	if l == nil {
		l = &loan[R]{began: b.env.Host.Uptime(), done: make(chan struct{})}
		b.loans[request] = l
		b.env.Host.Go(func() {
			l.record = b.fetch(&request)
			b.settle(request, l)
			close(l.done)
		})
	}
	return l
}

// fetch returns nil if no replica lends the record, as none of release 0.6.1 does.
func (b *Borrower[R]) fetch(request *paged.BorrowRequest) *R {
	var first atomic.Pointer[R] // of a call and its hedge
	replicas := rpc.Tier{Nodes: b.lenders(request.Hash), Class: &b.Class}
	_ = b.peers.Scatter(context.Background(), rpc.Job{ // the metrics count its refusals
		Patience: borrowPatience, Hedge: true,
		Split: func(_ []int, tried []string) []rpc.Share { return []rpc.Share{b.peers.Choose(tried, replicas)} },
		Call: func(ctx context.Context, s *rpc.Share, limit time.Duration) error {
			record, err := b.call.Call(ctx, b.env.Net, s.Node, request, limit)
			if err == nil {
				first.CompareAndSwap(nil, record)
			}
			return err
		},
	})
	return first.Load()
}

// settle accounts for a loan that has ended. One that failed is forgotten, so that the next search tries again.
func (b *Borrower[R]) settle(request paged.BorrowRequest, l *loan[R]) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.loans[request] != l:
	case l.record == nil:
		delete(b.loans, request)
	default:
		if b.bytes += loanCost + b.length(l.record); b.bytes > mostBorrowedBytes {
			clear(b.loans)
			b.bytes = 0
		}
	}
}

// Forget drops every record. Searches that wait for one still get it.
func (b *Borrower[R]) Forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	clear(b.loans)
	b.bytes = 0
}
