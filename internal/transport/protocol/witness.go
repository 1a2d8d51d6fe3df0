package protocol

import (
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// WitnessStatus returns what a witness holds on its disk.
var WitnessStatus = rpc.Method[rpc.None, WitnessState]{Name: "witness-status", Callers: []layout.Role{layout.Sequencer}}

// ReportFork shows the leading sequencer a witness's evidence. It fails with api.Halted once that
// has halted the log.
var ReportFork = rpc.Method[WitnessState, rpc.None]{Name: "report-fork", Callers: []layout.Role{layout.Witness}}

// TimeAt returns the timestamp of the head at a size that a replica has reached. It needs no lease.
var TimeAt = rpc.Method[kt.Size, kt.Timestamp]{Name: "time-at", Callers: []layout.Role{layout.Sequencer}}

// Extend proves that a serving replica's latest head extends the log of a size. Unlike a phone's proof,
// it needs no auditor.
var Extend = rpc.Method[kt.Size, Extension]{Name: "extend", Callers: []layout.Role{layout.Witness}}

// Extension is a head, and its proof from an earlier frontier.
type Extension struct {
	Head  kt.SignedRoot
	From  []kt.Hash // the heads of that frontier
	Proof []byte    // an encoded kt.InclusionProof
}

// Code implements wire.Message.
func (e *Extension) Code(c *wire.Codec) {
	CodeSignedRoot(&e.Head, c)
	wire.Slice(c, &e.From, func(h *kt.Hash, c *wire.Codec) { c.Fixed(h[:]) })
	c.Bytes(&e.Proof)
}

// WitnessState is what a witness has seen of its log.
type WitnessState struct {
	// Head is the latest, and extends every earlier one. Its size is zero until the first.
	Head kt.SignedRoot `json:"head"`
	// Fork, unless it is empty, is an answer to api.OpConsistency whose signed head does not
	// extend Head. With the log's configuration, anyone can check that.
	Fork []byte `json:"fork,omitempty"`
}
