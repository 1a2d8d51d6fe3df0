package witness

import (
	"context"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A sequencer counts the witnesses of its own config revision, which need not be the operator's. A recovery may be unable to reach it,
// so each witness asks beforehand. It asks them all, since any may come to lead.

// listsPause is the time between questions once every sequencer has answered. Until then the pause doubles up to it.
const listsPause = time.Minute

// learnLists keeps each sequencer's latest answer.
func (w *witness) learnLists(ctx context.Context) error {
	lists := map[string][]string{}
	for pause := w.env.Log().Period; ; pause = min(2*pause, listsPause) {
		sequencers := layout.Names(w.env.Log().Sequencers)
		for _, name := range sequencers {
			if list, err := protocol.CountedWitnesses.Call(ctx, w.env.Net, name, &rpc.None{}, callLimit); err == nil {
				lists[name] = *list
				w.lists.Store(new(maps.Clone(lists)))
			}
		}
		if !slices.ContainsFunc(sequencers, func(name string) bool { _, known := lists[name]; return !known }) {
			pause = listsPause
		}
		if err := host.Sleep(ctx, w.env.Host, pause); err != nil {
			return err
		}
	}
}

// withLists returns a state with what the sequencers have answered.
func (w *witness) withLists(state protocol.WitnessState) *protocol.WitnessState {
	if lists := w.lists.Load(); lists != nil {
		state.Counted = *lists
	}
	return &state
}
