package protocol

import (
	"cmp"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Amend is Steer for only some fields of the plan, so that two operators cannot undo each other's
// changes. Only the leading sequencer answers it.
var Amend = rpc.Method[Amendment, rpc.None]{Name: "amend"}

// The paces of a move, in labels a second.
const (
	// DefaultRate moves 40 million labels in under 17 minutes.
	DefaultRate = 40_000
	// MaxRate is the pace of a plan that sets none, or a greater one.
	MaxRate = 100_000
)

// Amendment changes a plan. A field left at zero keeps what the move has, or for a new one takes its default.
type Amendment struct {
	Successor kt.Hash     `json:"successor"`
	Rate      uint64      `json:"rate,omitempty"`
	Until     *epoch.Rank `json:"until,omitempty"`
	Paused    *bool       `json:"paused,omitempty"`
}

// Apply returns the plan as amended.
func (a *Amendment) Apply(plan Plan) Plan {
	if plan.Successor == (kt.Hash{}) {
		plan.Until = epoch.EndRank
	}
	return Plan{
		Successor: a.Successor, Rate: cmp.Or(a.Rate, plan.Rate, DefaultRate),
		Until: *cmp.Or(a.Until, &plan.Until), Paused: *cmp.Or(a.Paused, &plan.Paused),
	}
}
