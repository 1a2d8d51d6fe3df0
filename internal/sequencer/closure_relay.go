package sequencer

import (
	"context"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A sequencer that cannot reach a witness asks it through the other sequencers. Otherwise it would miss a closure that the leader
// has acted on, and grant leases once it was elected. Nothing is cached, so a relayed answer is as fresh as a direct one.

// relayCall has a sequencer ask the named witness what it holds.
var relayCall = rpc.Method[string, protocol.WitnessState]{Name: "relay-witness-status", Callers: []layout.Role{layout.Sequencer}}

func (s *sequencer) askWitness(ctx context.Context, name *string) (*protocol.WitnessState, error) {
	if !slices.Contains(layout.Names(s.env.Log().Witnesses), *name) {
		return nil, api.Errorf(api.NotFound, "this sequencer knows no witness %q", *name)
	}
	return protocol.WitnessStatus.Call(ctx, s.env.Net, *name, &rpc.None{}, witnessLimit)
}

// pollWithRelays asks each witness directly, and at the same time asks the hidden ones through every peer.
// It also names the witnesses that gave no direct answer, which are the next poll's hidden ones.
func (s *sequencer) pollWithRelays(ctx context.Context, hidden []string) (heard poll, silent []string) {
	type relay struct {
		peer, witness string
		state         *protocol.WitnessState
	}
	var relays []relay
	for _, peer := range s.env.Log().Sequencers {
		for _, witness := range hidden {
			if peer.Name != s.env.Self.Name {
				relays = append(relays, relay{peer: peer.Name, witness: witness})
			}
		}
	}
	_ = host.Each(s.env.Host, len(relays)+1, len(relays)+1, func(i int) error { // never fails
		if i == len(relays) {
			heard = s.pollWitnesses(ctx, witnessLimit)
		} else if state, err := relayCall.Call(ctx, s.env.Net, relays[i].peer, &relays[i].witness, witnessLimit); err == nil {
			relays[i].state = state
		}
		return nil
	})
	silent = heard.names(func(a answer) bool { return a.state == nil })
	for i := range heard.answers {
		for _, r := range relays {
			if a := &heard.answers[i]; a.name == r.witness && a.state == nil {
				a.state = r.state
			}
		}
	}
	return heard, silent
}
