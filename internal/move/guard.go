package move

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// crawlRoom is all that a move freezes while a server is strained. So it ends even if the cause is some other.
const crawlRoom = 1024

// guard keeps the fence from freezing labels that the next log could not serve, that would fill a lookup server, or
// that would keep lookups and updates waiting. It works through the movers' holds, so the move goes on by itself when the cause has gone.
type guard struct {
	move     atomic.Pointer[protocol.Move] // as the leader last gave it
	limit    atomic.Uint64                 // the rank that the fence may reach
	cutOff   atomic.Bool                   // no replica of the mover's own log answered the last look
	obstacle string                        // the last that was logged
	health   health                        // of the next log
	strained bool                          // some server was, at the last look
}

// keepGuard looks at both logs once a period, while the fence has somewhere to go.
func (m *mover) keepGuard(ctx context.Context) error {
	for log := m.Log(); log != nil; log = m.Log() {
		limit, wait := epoch.Rank(0), log.Period/pollsPerEpoch
		state := m.guard.move.Load()
		if logs, err := findPair(m.Layout(), log.Name); err == nil && state != nil && state.Advancing() {
			limit, wait = m.safeRank(ctx, logs, state), log.Period
		} else {
			m.guard.health = health{} // a later head would not show when it was signed
			m.guard.cutOff.Store(false)
		}
		m.guard.limit.Store(uint64(limit))
		if err := host.Sleep(ctx, m.Host, wait); err != nil {
			return err
		}
	}
	return nil
}

// safeRank counts from the sweep, since the servers' memory may not yet show any label above it.
func (m *mover) safeRank(ctx context.Context, logs pair, state *protocol.Move) epoch.Rank {
	survey := Operator{Host: m.Host, Net: m.Net}.Survey(ctx, logs.from, logs.to)
	m.guard.cutOff.Store(!slices.ContainsFunc(logs.from.Replicas(), func(n *layout.Node) bool { return survey[n.Name].State != nil }))
	room, obstacle := survey.Room(logs.from, logs.to)
	first := m.guard.health.size == 0
	if outage := m.guard.health.outage(survey, logs.to, m.Host.Uptime()); outage != "" {
		room, obstacle = 0, inLog(logs.to, outage)
	}
	if room > 0 && m.seesFilling(ctx, logs.to) {
		room, obstacle = 0, fmt.Sprintf("a recovery has filled log %q: stop both logs, and recover to a log after it", logs.to.Name)
	}
	strain := cmp.Or(survey.strain(logs.from), survey.strain(logs.to))
	if strain != "" && m.guard.strained && room > crawlRoom { // among dozens of servers, some stall once for other reasons
		room, obstacle = crawlRoom, strain
	}
	m.guard.strained = strain != ""
	if first && m.guard.health.size > 0 { // one look can show no growth, which is not worth a warning
		return state.Marks.Swept
	}
	if obstacle != m.guard.obstacle && obstacle != "" {
		m.Logger.Warn("holding the move", "cause", obstacle)
	}
	m.guard.obstacle = obstacle
	share := min(float64(room)/float64(max(state.Census.Labels, 1)), 1)
	return min(state.Marks.Swept+epoch.Rank(share*float64(epoch.EndRank)), epoch.EndRank)
}
