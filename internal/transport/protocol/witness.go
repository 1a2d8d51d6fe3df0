package protocol

import (
	"keyferry.example/keyferry/internal/layout"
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

// WitnessState is what a witness has seen of its log.
type WitnessState struct {
	// Head is the latest, and extends every earlier one. Its size is zero until the first.
	Head kt.SignedRoot `json:"head"`
	// Fork, unless it is empty, is an answer to api.OpConsistency whose signed head does not
	// extend Head. With the log's configuration, anyone can check that.
	Fork []byte `json:"fork,omitempty"`
}
