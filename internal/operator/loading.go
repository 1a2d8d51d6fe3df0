package operator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// AwaitLoading waits until no running lookup server of a log or its successor is loading, since after a seal every
// phone comes to them. Until then it shows waiting those that are. It ends with api.Unavailable if one is then full.
func (o Operator) AwaitLoading(ctx context.Context, log string, waiting func(servers []string)) error {
	logs, err := FindPair(o.Layout(), log)
	for err == nil {
		var loading []string
		var full error
		survey := o.Survey(ctx, logs.From, logs.To)
		for _, name := range slices.Sorted(maps.Keys(survey)) {
			switch state, room := survey[name].State, survey[name].Room; {
			case room != nil && room.Full: // it would pass every closing phone on to the replicas
				full = errFull(name)
			case state != nil && state.Phase != protocol.Serving && o.Layout().Node(name).Role == layout.Lookup: // it tells nothing of its room until it has loaded
				loading = append(loading, name)
			case room != nil && !room.Loaded:
				loading = append(loading, name)
			}
		}
		if len(loading) == 0 {
			return cmp.Or(ctx.Err(), full)
		}
		waiting(loading)
		err = host.Sleep(ctx, o.Host, time.Second)
	}
	return err
}

// CheckLookupDisks is the refusal of AwaitLoading, without its wait.
func (o Operator) CheckLookupDisks(ctx context.Context, log string) error {
	logs, err := FindPair(o.Layout(), log)
	if err != nil {
		return err
	}
	survey := o.Survey(ctx, logs.From, logs.To)
	for _, name := range slices.Sorted(maps.Keys(survey)) {
		if room := survey[name].Room; room != nil && room.Full {
			return errFull(name)
		}
	}
	return ctx.Err()
}

func errFull(server string) error {
	return api.Errorf(api.Unavailable, "the disk of %s is full, so it cannot answer monitoring: add room, or add lookup servers, or stop it and seal with --now", server)
}
