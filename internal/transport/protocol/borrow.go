package protocol

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// BorrowStates asks a replica of the caller's cell for the states of the partitions that it is handing over to the caller.
// It fails with api.NotFound if there are none. Release 0.6.0 does not know it.
var BorrowStates = rpc.Method[BorrowRequest, LentStates]{Name: "borrow-states", Callers: []layout.Role{layout.Replica}}

// WithdrawVote has a replica forget a vote with borrowed states on the epoch after so many. A reseed makes this call
// once it has found that no replica holds that epoch, and that no witness has reserved it. Release 0.6.0 does not know it.
var WithdrawVote = rpc.Method[kt.Size, rpc.None]{Name: "withdraw-vote", Callers: Retract.Callers}

// BorrowRequest says what the caller does not need.
type BorrowRequest struct {
	Held  epoch.Range // by its own store
	Chain kt.Hash     // of the last epoch that it was lent; the lender waits a while for another
}

// Code implements wire.Message.
func (q *BorrowRequest) Code(c *wire.Codec) {
	q.Held.Code(c)
	c.Fixed(q.Chain[:])
}

// EpochID names an epoch.
type EpochID struct {
	Size  kt.Size // of its head
	Chain kt.Hash
}

// Code implements wire.Message.
func (id *EpochID) Code(c *wire.Codec) {
	wire.Uint(c, &id.Size)
	c.Fixed(id.Chain[:])
}

// LentStates are some partitions' states after an epoch that the lender has on disk. The range is empty if no epoch awaits its head.
type LentStates struct {
	Epoch  EpochID
	Range  epoch.Range
	States []epoch.State
}

// Code implements wire.Message.
func (l *LentStates) Code(c *wire.Codec) {
	l.Epoch.Code(c)
	l.Range.Code(c)
	wire.Slice(c, &l.States, (*epoch.State).Code)
	c.Require(len(l.States) == l.Range.Len())
}
