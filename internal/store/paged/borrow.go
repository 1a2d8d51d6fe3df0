package paged

import (
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A store has every leaf, so a search for a label outside its share lacks only that label's record. A replica can lend it.

// BorrowCall asks a replica for one label's record.
var BorrowCall = rpc.Method[BorrowRequest, Borrowed]{Name: "borrow-record", Callers: lookups}

// ErrBorrowedMisfit refuses a search whose borrowed record disagrees with the leaves. The store stays in use.
var ErrBorrowedMisfit = api.NotHeld.Refusal("")

// BorrowRequest names a label's record as of a size.
type BorrowRequest struct {
	Hash epoch.LabelHash
	Size kt.Size
	// Reached is the size of the borrower's latest head. The lender must have it too, so that it has made every erasure that the borrower has.
	Reached kt.Size
}

// Code implements wire.Message.
func (q *BorrowRequest) Code(c *wire.Codec) {
	c.Fixed(q.Hash[:])
	wire.Uint(c, &q.Size)
	wire.Uint(c, &q.Reached)
	c.Require(q.Size > 0 && q.Size <= q.Reached)
}

// Borrowed is a label's record, or its lack of one, as a replica lends it. It is never changed, so readers can share it.
type Borrowed struct {
	encoded []byte // a Record, or empty if the label has no version
}

// Lend returns a copy of a replica's record.
func Lend(stored *store.Record) *Borrowed {
	if stored.Count() == 0 {
		return new(Borrowed)
	}
	var record Record
	record.copyOf(stored)
	return &Borrowed{wire.Append(nil, &record)}
}

// Code implements wire.Message.
func (b *Borrowed) Code(c *wire.Codec) { c.Bytes(&b.encoded) }

// Len returns the record's length in bytes.
func (b *Borrowed) Len() int { return len(b.encoded) }

// OpenBorrowed is Open and Complete for a record that was borrowed as of a confirmed size. The caller must call Close.
//
// Beyond Complete's checks, no later version on the ladder may have a leaf. The version after the last is one of those,
// so a record that is out of date does not pass, and nor does a false absence.
func (r *Reader) OpenBorrowed(s *Store, b *Borrowed, size kt.Size, label []byte, evaluate func(kt.Version) kt.Step) error {
	r.OpenTree(s, size)
	if len(b.encoded) > 0 && wire.Parse(b.encoded, &r.Record) != nil {
		return ErrBorrowedMisfit
	}
	existing := r.layOutFound(evaluate)
	if err := r.findLeaves(r.found); err != nil {
		return err
	}
	if !r.allFit(label, r.found[:existing]) || slices.ContainsFunc(r.found[existing:], func(f foundRung) bool { return f.exists }) {
		return ErrBorrowedMisfit
	}
	return nil
}

// TombstonedByLoan reports whether a label's last version at a confirmed size is a tombstone, by a record that passes
// [Reader.OpenBorrowed]. It goes by the value, which the leaves vouch for. A tombstone is never erased.
func (s *Store) TombstonedByLoan(b *Borrowed, size kt.Size, label []byte, evaluate func(kt.Version) kt.Step) (bool, error) {
	r := outliners.Get().(*Reader)
	defer func() { r.Close(); outliners.Put(r) }()
	if err := r.OpenBorrowed(s, b, size, label, evaluate); err != nil {
		return false, err
	}
	return chain.IsTombstone(r.value), nil
}
