package lookup

import (
	"context"
	"errors"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/loan"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/kt"
)

// borrower lets any server answer a label's searches from its own leaves, when the label's holders are slow.
type borrower struct {
	*loan.Borrower[paged.Borrowed]
}

func newBorrower(env *role.Env, locator *cell.Locator) *borrower {
	replicas := func(hash epoch.LabelHash) []string {
		place := locator.Place()
		return place.HolderNames(place.Log.PartitionBits.OfLabel(hash))
	}
	b := &borrower{loan.New(env, paged.BorrowCall, replicas, (*paged.Borrowed).Len)}
	route.CountVoterReads(env, "record", &b.Class)
	return b
}

// borrows reports whether a query needs a borrowed record, and can do with one.
func borrows(store *paged.Store, q *query.Query) bool { return q.AsksCurrent() && !store.Holds(q.Hash) }

// borrow returns the record of a query's label at a size that the store has reached.
func (b *borrower) borrow(ctx context.Context, store *paged.Store, q *query.Query, size kt.Size) (*paged.Borrowed, error) {
	return b.Borrow(ctx, q, size, store.Head().Size())
}

// judge returns the outcome of checking a record. Any that does not fit is borrowed again by the next search.
func (b *borrower) judge(err error) error {
	if errors.Is(err, paged.ErrBorrowedMisfit) {
		b.Forget()
	}
	return err
}
