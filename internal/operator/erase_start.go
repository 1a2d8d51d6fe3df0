package operator

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// startLimit is short, since a request for erasure must be recorded while a log is down.
const startLimit = time.Second

// Start is a head that a log had when an attempt at an erasure began. Its time is zero if the log is sealed, or the node did not tell it.
type Start struct {
	protocol.Moment
	// Latest says that the log had confirmed no later save.
	Latest bool `json:"latest,omitempty"`
}

// Starts returns the best Start that the nodes give at once for each log that has replicas, by name. It is zero if none answers.
func (o Operator) Starts(ctx context.Context) map[string]Start {
	logs := o.standing()
	each, starts := make([]Start, len(logs)), map[string]Start{}
	_ = host.Each(o.Host, len(logs), len(logs), func(i int) error { // silence is an answer
		for _, ask := range []func(context.Context, *layout.Log) Start{o.leadersStart, o.witnessesStart, o.replicasStart} {
			if start := ask(ctx, logs[i]); start.Latest || start.Size > each[i].Size {
				each[i] = start
			}
			if each[i].Latest {
				break
			}
		}
		return nil
	})
	for i, log := range logs {
		starts[log.Name] = each[i]
	}
	return starts
}

func (o Operator) leadersStart(ctx context.Context, log *layout.Log) Start {
	start, _ := Race(ctx, o.Host, layout.Names(log.Sequencers), 0, func(ctx context.Context, sequencer string) (Start, error) {
		move, err := protocol.Sweep.Call(ctx, o.Net, sequencer, &protocol.Swept{}, startLimit) // which only the leader answers
		if err != nil {
			return Start{}, err
		}
		head := protocol.Moment{Size: move.Size}
		if state, err := protocol.SequencerStatus.Call(ctx, o.Net, sequencer, &rpc.None{}, startLimit); err == nil && state.Head.Size >= head.Size && !state.Sealed {
			head = protocol.Moment{Size: state.Head.Size, Time: state.Timestamp}
		}
		return Start{head, head.Size > 0}, nil
	})
	return start
}

// witnessesStart needs most witnesses to name one head, since a log signs no head that most have not reserved.
// That head is not known to be the latest if they have restarted, perhaps from an old disk.
func (o Operator) witnessesStart(ctx context.Context, log *layout.Log) Start {
	each := make([]Start, len(log.Witnesses))
	_ = host.Each(o.Host, len(each), len(each), func(i int) error { // silence is an answer
		if state, err := protocol.WitnessStatus.Call(ctx, o.Net, log.Witnesses[i].Name, &rpc.None{}, startLimit); err == nil {
			if each[i].Size = state.Latest().Size; state.Warm && state.Reserved.Size == each[i].Size {
				each[i].Time, each[i].Latest = state.Dated, true
			}
		}
		return nil
	})
	var best Start
	for _, candidate := range each {
		same, reached := 0, 0
		for _, other := range each {
			if other == candidate {
				same++
			}
			if other.Size >= candidate.Size {
				reached++
			}
		}
		if candidate.Latest && 2*same > len(each) {
			return candidate
		} else if 2*reached > len(each) {
			best.Size = max(best.Size, candidate.Size)
		}
	}
	return best
}

// replicasStart gives the latest head only of a sealed log, since a replica may be behind.
func (o Operator) replicasStart(ctx context.Context, log *layout.Log) Start {
	start, _ := Race(ctx, o.Host, InTurn(log.Cells, 0), 0, func(ctx context.Context, replica string) (Start, error) {
		state, err := protocol.ReplicaStatus.Call(ctx, o.Net, replica, &rpc.None{}, startLimit)
		if err != nil {
			return Start{}, err
		} else if state.Sealed {
			return Start{protocol.Moment{Size: state.Head.Size}, true}, nil
		}
		return Start{protocol.Moment{Size: state.Head.Size, Time: state.Timestamp}, false}, nil
	})
	return start
}
