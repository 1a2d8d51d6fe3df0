package sequencer

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer/consensus"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// StandBy keeps open the connections that a sequencer needs for its first head as leader, until ctx ends.
// Each takes three round trips to open, which across regions would cost an heir seconds, or its office.
func StandBy(ctx context.Context, env *role.Env, connect func(node, method string)) {
	for host.Sleep(ctx, env.Host, time.Second) == nil {
		log := env.Log()
		if log == nil {
			continue
		}
		for _, n := range log.Sequencers {
			connect(n.Name, protocol.SequencerStatus.Name)
			for _, method := range consensus.LeadersMethods {
				connect(n.Name, method)
			}
		}
		for _, n := range log.Witnesses {
			connect(n.Name, protocol.Reserve.Name)
		}
	}
}
