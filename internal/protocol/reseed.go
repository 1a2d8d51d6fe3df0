package protocol

import (
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/wire"
	"keyferry.example/keyferry/kt"
)

// ReadTip returns the end of the log as a replica holds it on disk. It needs no sequencer.
var ReadTip = rpc.Method[rpc.None, Tip]{Name: "read-tip", Callers: []layout.Role{layout.Sequencer}}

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
