package backup

import (
	"context"
	"slices"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// clocksAsked is how many of each log's replicas are asked the time.
const clocksAsked = 3

// clusterTime returns the time of the latest head, or the median of some replicas' clocks if that is later.
// So it advances while every log is halted or has no leader.
func clusterTime(ctx context.Context, o operator.Operator, sources []*source) (now kt.Timestamp) {
	var replicas []string
	for _, s := range sources {
		now = max(now, s.head.Timestamp)
		for _, h := range s.holders[:min(len(s.holders), clocksAsked)] {
			replicas = append(replicas, h.Name)
		}
	}
	clocks := make([]kt.Timestamp, len(replicas))
	_ = host.Each(o.Host, len(replicas), len(replicas), func(i int) error { // a replica that does not say has no part in the median
		if usage, err := deploy.Vitals.Call(ctx, o.Net, replicas[i], &rpc.None{}, pageLimit); err == nil {
			clocks[i] = kt.Timestamp(max(usage.Clock.UnixMilli(), 0))
		}
		return nil
	})
	clocks = slices.DeleteFunc(clocks, func(clock kt.Timestamp) bool { return clock == 0 })
	if slices.Sort(clocks); len(clocks) == 0 {
		return now
	}
	return max(now, clocks[(len(clocks)-1)/2])
}
