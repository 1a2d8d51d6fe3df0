package move

import (
	"context"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// AwaitMonitors waits until the running lookup servers of a log and its successor answer monitoring, since
// after a seal that is far more than the replicas can take. Until then it shows waiting those that do not.
// It is refused if one of those has failed to get ready, as it does for lack of memory or disk.
func (o Operator) AwaitMonitors(ctx context.Context, log string, waiting func(servers []string)) error {
	logs, err := findPair(o.Layout(), log)
	for err == nil {
		var building []string
		survey := o.Survey(ctx, logs.from, logs.to)
		for _, name := range slices.Sorted(maps.Keys(survey)) {
			switch state, room := survey[name].State, survey[name].Room; {
			case room != nil && room.Full:
			case state != nil && state.Phase != protocol.Serving && o.Layout().Node(name).Role == layout.Lookup: // it tells nothing of its room until it has loaded
				building = append(building, name)
			case room == nil || room.Monitors:
			case room.Trouble() != "":
				return api.Errorf(api.Unavailable, "%s is %s", name, room.Trouble())
			default:
				building = append(building, name)
			}
		}
		if len(building) == 0 {
			return ctx.Err()
		}
		waiting(building)
		err = host.Sleep(ctx, o.Host, time.Second)
	}
	return err
}
