package protocol

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Calls that replicas answer while a log has no sequencers, so that new ones can continue it.
var (
	// ReadTip returns the end of the log as a replica holds it on disk.
	ReadTip = rpc.Method[rpc.None, Tip]{Name: "read-tip", Callers: []layout.Role{layout.Sequencer}}
	// Retract has a replica soon drop an epoch that awaits its head. The caller must know that some
	// partition's part of it is in no cell, so that it has never had the votes for a head.
	Retract = rpc.Method[epoch.Header, rpc.None]{Name: "retract", Callers: []layout.Role{layout.Sequencer}}
)

// Tip is what sequencers need to continue a log. It is the same for every partition.
type Tip struct {
	Head     epoch.Head
	Frontier kt.LogFrontier // at Head
	Pending  []epoch.Header // the epoch that awaits its head, if there is one
}

// Code implements wire.Message.
func (t *Tip) Code(c *wire.Codec) {
	t.Head.Code(c)
	wire.Uint(c, &t.Frontier.Size)
	wire.Slice(c, &t.Frontier.Heads, func(h *kt.Hash, c *wire.Codec) { c.Fixed(h[:]) })
	wire.Slice(c, &t.Pending, (*epoch.Header).Code)
	c.Require(len(t.Pending) <= 1)
}
