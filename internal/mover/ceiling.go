package mover

import (
	"context"
	"math"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// The sequencers speed the fence up for as long as movers and voters keep up. No head waits for a lookup server, so by
// the time that those are seen to lag, the fence is going at twice their pace. So movers also hold it under a ceiling.

const (
	// Most lookup servers should apply an epoch within mostEffort of a period.
	// An epoch that takes under leastEffort says little about a larger one, and sets no ceiling.
	leastEffort, mostEffort = 0.125, 0.75
	// leastCeiling, in labels a second, lets a move end even if epochs are slow for some other reason.
	leastCeiling = 1024
)

// bearable returns the labels a second that at least half of a log's lookup servers can apply, which may be infinite.
// A server that did not answer has a nil effort, and does not count.
func bearable(efforts []*protocol.Effort, period time.Duration) float64 {
	var paces []float64
	for _, e := range efforts {
		switch {
		case e == nil:
		case e.Took.Seconds() < leastEffort*period.Seconds():
			paces = append(paces, math.Inf(1))
		default:
			paces = append(paces, max(mostEffort*float64(e.Leaves)/e.Took.Seconds(), leastCeiling))
		}
	}
	if slices.Sort(paces); len(paces) == 0 {
		return math.Inf(1)
	}
	return paces[len(paces)/2]
}

// askBearable returns the lesser of both logs' bearable paces. It asks only the servers that have just answered a survey.
func (m *mover) askBearable(ctx context.Context, logs operator.Pair, survey operator.Survey) float64 {
	servers := slices.Concat(logs.From.Lookups, logs.To.Lookups)
	efforts := make([]*protocol.Effort, len(servers))
	_ = host.Each(m.Host, len(servers), operator.SurveyorsAtOnce, func(i int) error { // silence is an answer
		if survey[servers[i].Name].Answers() {
			efforts[i], _ = protocol.ReadEffort.Call(ctx, m.Net, servers[i].Name, &rpc.None{}, logs.From.Period)
		}
		return nil
	})
	return min(bearable(efforts[:len(logs.From.Lookups)], logs.From.Period), bearable(efforts[len(logs.From.Lookups):], logs.To.Period))
}

// ceiling is a limit for the fence that rises steadily, so that epochs are even whenever the guard looks. A nil one is no limit.
type ceiling struct {
	rank  epoch.Rank
	at    time.Duration // the uptime at which the limit was that rank
	speed float64       // in ranks a second
}

func (c *ceiling) limit(now time.Duration) epoch.Rank {
	if c == nil {
		return epoch.EndRank
	}
	return epoch.Rank(min(float64(c.rank)+c.speed*(now-c.at).Seconds(), float64(epoch.EndRank)))
}

// next returns the ceiling that goes on from c at a pace, in labels a second. The fence can save up one period's
// allowance, and a little more for the time that polls take.
func (c *ceiling) next(now time.Duration, pace float64, state *protocol.Move, period time.Duration) *ceiling {
	if math.IsInf(pace, 1) {
		return nil
	}
	next := &ceiling{state.Marks.Fenced, now, pace * float64(epoch.EndRank) / float64(max(state.Census.Labels, 1))}
	next.rank = max(next.rank, min(c.limit(now), next.limit(now+period*5/4)))
	return next
}
