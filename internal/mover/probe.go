package mover

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const (
	// probeBytes is more than a jumbo frame holds.
	probeBytes = 12 << 10
	// probedReplicas is how many replicas must all fail a probe before the mover blames its own network.
	probedReplicas = 3
)

// probeBoth returns the first trouble that a probe of either log finds.
func (m *mover) probeBoth(ctx context.Context, logs operator.Pair, survey operator.Survey) string {
	if trouble := m.probe(ctx, logs.To, survey); trouble != "" {
		return trouble
	}
	return m.probe(ctx, logs.From, survey)
}

// probe says why this mover could not carry values to or from a log, or is empty. A survey's messages
// are small, so they pass a network that drops full packets, whereas a page of labels does not.
func (m *mover) probe(ctx context.Context, log *layout.Log, survey operator.Survey) (trouble string) {
	replicas := slices.DeleteFunc(operator.InTurn(log.VotingCells(), operator.Draw()), func(name string) bool { return survey[name].State == nil })
	_, err := operator.Race(ctx, m.Host, replicas[:min(len(replicas), probedReplicas)], operator.RaceStagger, func(ctx context.Context, replica string) (*[]byte, error) {
		echo, err := protocol.Echo.Call(ctx, m.Net, replica, new(make([]byte, probeBytes)), operator.ReadLimit)
		if api.Is(err, api.Overloaded) { // the call arrived
			return nil, nil
		}
		return echo, err
	})
	if err != nil {
		return operator.InLog(log, "its replicas answer small messages but not large ones: check the MTU of the network between them and this mover")
	}
	return ""
}
