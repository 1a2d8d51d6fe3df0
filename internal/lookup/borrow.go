package lookup

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/read"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// When a label's holders are slow, any server answers its searches from its own leaves and a record that it borrows from
// a replica. A record is kept only until the server's next head, which may bring an erasure. So the most popular label
// costs the replicas one read for each server and head. See journal/any-lookup-server-answers-any-search.md.

const (
	// mostBorrowedBytes bounds the records that are kept. They are all dropped when it is reached.
	mostBorrowedBytes = 8 << 20
	// loanCost is the memory of a loan, apart from its record.
	loanCost = 256
)

// borrowPatience outlasts a replica's wait for a head.
var borrowPatience = rpc.Patience{500 * time.Millisecond, 500 * time.Millisecond, 500 * time.Millisecond}

// borrower is safe for concurrent use.
type borrower struct {
	env     *role.Env
	locator *cell.Locator
	peers   rpc.Peers
	class   rpc.Class

	mu    sync.Mutex
	loans map[paged.BorrowRequest]*loan
	bytes int
}

// loan is one call for a record, which all the searches that want that record share.
type loan struct {
	done   chan struct{}
	record *paged.Borrowed // once done is closed; nil if no replica lent it
}

func newBorrower(env *role.Env, locator *cell.Locator) *borrower {
	b := &borrower{
		env: env, locator: locator, peers: env.Peers(), loans: map[paged.BorrowRequest]*loan{},
		class: rpc.Class{Calls: 32, Queue: 256, Wait: 200 * time.Millisecond, Timed: true},
	}
	route.CountVoterReads(env, "record", &b.class)
	return b
}

// borrows reports whether a query needs a borrowed record, and can do with one.
func borrows(store *paged.Store, q *query.Query) bool { return q.AsksCurrent() && !store.Holds(q.Hash) }

// borrow returns the record of a query's label at a size that the store has reached. It ends the query's turn if it must wait.
// Its refusal is read.ErrNotHeld, so that the router asks a server that holds the label, however slow that is.
func (b *borrower) borrow(ctx context.Context, store *paged.Store, q *query.Query, size kt.Size) (*paged.Borrowed, error) {
	l := b.join(store, q, size)
	q.Remote = true
	select {
	case <-l.done:
	default:
		q.Turn.End()
		if err := b.env.Host.Wait(ctx, l.done, host.Forever); err != nil {
			return nil, api.Errorf(api.Unavailable, "the caller has gone")
		}
	}
	if l.record == nil {
		return nil, read.ErrNotHeld
	}
	return l.record, nil
}

// join returns the loan of a record, and starts it if there is none. It outlives a search that gives up, since others may wait for it.
func (b *borrower) join(store *paged.Store, q *query.Query, size kt.Size) *loan {
	request := paged.BorrowRequest{Hash: q.Hash, Size: size, Reached: store.Head().Size()}
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.loans[request]
	if l == nil {
		l = &loan{done: make(chan struct{})}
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
func (b *borrower) fetch(request *paged.BorrowRequest) *paged.Borrowed {
	var first atomic.Pointer[paged.Borrowed] // of a call and its hedge
	place := b.locator.Place()
	replicas := rpc.Tier{Nodes: place.HolderNames(place.Log.PartitionBits.OfLabel(request.Hash)), Class: &b.class}
	_ = b.peers.Scatter(context.Background(), rpc.Job{ // the metrics count its refusals
		Patience: borrowPatience, Hedge: true,
		Split: func(_ []int, tried []string) []rpc.Share { return []rpc.Share{b.peers.Choose(tried, replicas)} },
		Call: func(ctx context.Context, s *rpc.Share, limit time.Duration) error {
			record, err := paged.BorrowCall.Call(ctx, b.env.Net, s.Node, request, limit)
			if err == nil {
				first.CompareAndSwap(nil, record)
			}
			return err
		},
	})
	return first.Load()
}

// settle accounts for a loan that has ended. One that failed is forgotten, so that the next search tries again.
func (b *borrower) settle(request paged.BorrowRequest, l *loan) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.loans[request] != l:
	case l.record == nil:
		delete(b.loans, request)
	default:
		if b.bytes += loanCost + l.record.Len(); b.bytes > mostBorrowedBytes {
			clear(b.loans)
			b.bytes = 0
		}
	}
}

// judge returns the outcome of checking a record. Any that does not fit is borrowed again by the next search.
func (b *borrower) judge(err error) error {
	if errors.Is(err, paged.ErrBorrowedMisfit) {
		b.forget()
	}
	return err
}

// forget drops every record. Searches that wait for one still get it.
func (b *borrower) forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	clear(b.loans)
	b.bytes = 0
}
