package sequencer

import (
	"context"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// releaseCheckPeriods is the time between two looks at the other sequencers' releases.
const releaseCheckPeriods = 5

// watchReleases finds out whether every sequencer would outlast the long lease of a move at rest. One of
// release 0.3.0 would not, were it elected. A silent sequencer is taken to run what it last did.
func (s *sequencer) watchReleases(ctx context.Context) error {
	outlasts := map[string]bool{}
	for {
		log := s.env.Log()
		if now := s.machine.view(); now.Declared() && !now.Sealed() {
			states, _ := askAll(ctx, s.env.Host, s.env.Net, protocol.SequencerStatus, log.Sequencers, askLimit)
			for i, state := range states {
				if state != nil {
					outlasts[log.Sequencers[i].Name] = state.OutlastsRest
				}
			}
			s.allOutlastRest.Store(!slices.ContainsFunc(log.Sequencers, func(n *layout.Node) bool { return !outlasts[n.Name] }))
		}
		wait := log.Period
		if s.allOutlastRest.Load() {
			wait *= releaseCheckPeriods
		}
		if err := host.Sleep(ctx, s.env.Host, wait); err != nil {
			return err
		}
	}
}
