package protocol

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Fence is what the leader, or most voting cells, said after a request arrived. The zero Fence says nothing.
type Fence struct {
	Known bool
	// Rank is one at or above which no label had a tombstone in any head.
	Rank epoch.Rank
	// Due is the size that the log had one lease earlier. No value is current at a smaller size.
	Due kt.Size
}

// Code implements wire.Message.
func (f *Fence) Code(c *wire.Codec) {
	c.Bool(&f.Known)
	wire.Uint(c, &f.Rank)
	wire.Uint(c, &f.Due)
}

// ReadFence asks a voting replica where the fence is. It fails unless the replica's word counts.
var ReadFence = rpc.Method[rpc.None, VotersFence]{Name: "read-fence", Callers: followers}

// Forewarn has a voting replica name no lower fence from now on. It returns the ID under which that process has joined, or zero.
var Forewarn = rpc.Method[epoch.Rank, incarnation.ID]{Name: "forewarn", Callers: []layout.Role{layout.Sequencer}}

// VotersFence is one voting replica's word on the fence.
type VotersFence struct {
	// Rank is at least the fence of every epoch that the replica has voted on.
	Rank  epoch.Rank
	Heads kt.Size
	// Voters is the serial number of the VoterSet under which this process speaks.
	Voters uint64
}

// Code implements wire.Message.
func (f *VotersFence) Code(c *wire.Codec) {
	wire.Uint(c, &f.Rank)
	wire.Uint(c, &f.Heads)
	wire.Uint(c, &f.Voters)
}
