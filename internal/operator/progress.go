package operator

import (
	"cmp"
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Progress is how far a move has come.
type Progress struct {
	Declared bool `json:"declared"`
	Paused   bool `json:"paused"`
	// Resting says that no label is frozen, and that none will be until the plan changes.
	Resting bool `json:"resting"`
	Done    bool `json:"done"` // every label has its tombstone
	Sealed  bool `json:"sealed"`
	// PlanUnknown says that no sequencer has told whether an unfinished move is paused, where it stops, or its limit.
	PlanUnknown bool `json:"plan_unknown,omitempty"`

	// Obstacle is why the move cannot go on. It does so by itself once that is mended. Only package
	// status looks for one.
	Obstacle string `json:"obstacle,omitempty"`
	// AwaitsLeases says that the fence stands until leases have run out, as it does when a move starts or goes on after a trial.
	// Only package status sets it.
	AwaitsLeases bool `json:"awaits_leases,omitempty"`
	// Frozen estimates the labels that take no update until their tombstones are written.
	Frozen uint64 `json:"frozen"`

	Moved  uint64  `json:"moved"`
	Total  uint64  `json:"total"`
	Fenced float64 `json:"fenced_percent"`
	Until  float64 `json:"until_percent"`

	Rate  float64       `json:"rate"`    // labels a second, lately
	Limit uint64        `json:"limit"`   // on that rate
	Left  time.Duration `json:"left_ns"` // an estimate, or zero until the move has had a steady pace
}

// Progress reports on the move out of the named log.
func (o Operator) Progress(ctx context.Context, name string) (Progress, error) {
	log, err := findLog(o.Layout(), name)
	if err != nil {
		return Progress{}, err
	}
	replica, err := o.replicaState(ctx, log)
	if err != nil {
		return Progress{}, err
	}
	if replica.Sealed { // its sequencers may be gone
		return Describe(&protocol.Move{Plan: protocol.Plan{Until: epoch.EndRank}, Marks: replica.Marks, Census: replica.Census}, replica), nil
	}
	state, err := o.moveState(ctx, log)
	if err != nil {
		return Progress{}, err
	}
	return Describe(state, replica), nil
}

// Describe returns the progress that the leader's and any replica's states show.
func Describe(state *protocol.Move, replica *protocol.ReplicaState) Progress {
	plan, marks, census := state.Plan, state.Marks, state.Census
	p := Progress{
		Declared: replica.Sealed || plan.Successor != kt.Hash{},
		Paused:   plan.Paused,
		Done:     marks.Fenced == epoch.EndRank && census.Live == 0,
		Sealed:   replica.Sealed,
		Moved:    census.Labels - census.Live,
		Total:    census.Labels,
		Fenced:   percent(marks.Fenced),
		Until:    percent(plan.Until),
		Limit:    plan.Rate,
	}
	p.Resting = p.Done || marks.Swept == marks.Fenced && plan.Resting(marks.Fenced)
	if marks.Swept < marks.Fenced { // ranks are hashes, so each has its share of the labels
		below := func(r epoch.Rank) uint64 { return uint64(float64(p.Total) * percent(r) / 100) }
		fenced := below(marks.Fenced)
		p.Frozen = fenced - min(max(p.Moved, below(marks.Swept)), fenced)
	}
	if !p.Resting && replica.MoveRate >= 1 {
		p.Rate = replica.MoveRate
	}
	if !p.Resting && !p.Paused && state.Pace >= 1 {
		p.Left = p.TimeAt(min(state.Pace, float64(cmp.Or(p.Limit, protocol.MaxRate))))
	}
	return p
}

// TimeAt returns how long the move would take to go as far as it was told, at so many labels a second.
func (p *Progress) TimeAt(rate float64) time.Duration {
	remaining := max(float64(p.Total)*p.Until/100-float64(p.Moved), 0)
	return time.Duration(remaining / rate * float64(time.Second))
}

func percent(r epoch.Rank) float64 { return 100 * float64(r) / float64(epoch.EndRank) }

// replicaState returns the state of a replica that is serving.
func (o Operator) replicaState(ctx context.Context, log *layout.Log) (*protocol.ReplicaState, error) {
	return insist(ctx, o, func() (*protocol.ReplicaState, error) {
		return Race(ctx, o.Host, InTurn(log.Cells, 0), RaceStagger, func(ctx context.Context, replica string) (*protocol.ReplicaState, error) {
			state, err := protocol.ReplicaStatus.Call(ctx, o.Net, replica, &rpc.None{}, ReadLimit)
			if err != nil || state.Phase != protocol.Serving {
				return nil, api.Errorf(api.Unavailable, "no replica of log %q is serving", log.Name)
			}
			return state, nil
		})
	})
}
