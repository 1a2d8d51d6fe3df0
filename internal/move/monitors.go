package move

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// AwaitMonitors waits until the running lookup servers of a log and its successor answer monitoring, since
// after a seal that is far more than the replicas can take. Until then it shows waiting those that do not.
func (o Operator) AwaitMonitors(ctx context.Context, log string, waiting func(servers []string)) error {
	logs, err := findPair(o.Layout(), log)
	for err == nil {
		var building []string
		for name, server := range o.Survey(ctx, logs.from, logs.to) {
			if room := server.Room; room != nil && !room.Full && !room.Monitors {
				building = append(building, name)
			}
		}
		if len(building) == 0 {
			return ctx.Err()
		}
		slices.Sort(building)
		waiting(building)
		err = host.Sleep(ctx, o.Host, time.Second)
	}
	return err
}
