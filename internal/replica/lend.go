package replica

import (
	"context"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/paged"
	"keyferry.example/keyferry/internal/transport/admission"
)

var errSealedValue = api.Errorf(api.Forbidden, "a sealed log lends no value but a tombstone")

// lendRecord implements paged.BorrowCall.
func (r *Replica) lendRecord(ctx context.Context, q *paged.BorrowRequest) (*paged.Borrowed, error) {
	return lend(ctx, r, q, paged.Lend)
}

// lendLadder implements ladderCall.
func (r *Replica) lendLadder(ctx context.Context, q *paged.BorrowRequest) (*ladder, error) {
	return lend(ctx, r, q, ladderOf)
}

// lend returns a copy of a record. A sealed log's erasures come in no epoch, so no head would tell the borrower
// to drop a copy. Such a log therefore lends only what is never erased.
func lend[R any](ctx context.Context, r *Replica, q *paged.BorrowRequest, copyOf func(*store.Record) *R) (*R, error) {
	v, err := r.follower.Await(ctx, q.Reached, follow.LagLimit)
	if err != nil {
		return nil, err
	}
	turn := r.env.Scheduler.Turn(ctx, admission.Lookup)
	defer turn.End()
	if err := turn.Begin(); err != nil {
		return nil, err
	}
	if err := v.Disk().AwaitLabel(q.Hash, &turn); err != nil {
		return nil, err
	}
	var record store.Record
	if err := loadLabel(v, r.bits, q.Hash, q.Size, &record); err != nil {
		return nil, err
	}
	defer record.Release()
	if v.Head.Final && record.Count() > 0 && !record.Tombstoned() {
		return nil, errSealedValue
	}
	return copyOf(&record), v.Store.Err()
}
