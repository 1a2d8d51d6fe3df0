package mover

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// crawlRoom is all that a move freezes while a log is strained. So it ends even if the cause is some other.
const crawlRoom = 1024

// guard keeps the fence from freezing labels that the next log could not serve, that would fill a lookup server, or
// that would keep lookups and updates waiting. It works through the movers' holds, so the move goes on by itself when the cause has gone.
type guard struct {
	move     atomic.Pointer[protocol.Move] // as the leader last gave it
	outlook  atomic.Pointer[outlook]
	ceiling  atomic.Pointer[ceiling]
	obstacle string          // the last that was logged
	health   operator.Health // of the next log
	strained bool            // a log was, at the last look
}

// outlook is the result of one look at both logs.
type outlook struct {
	limit   epoch.Rank // that the fence may reach
	trouble string     // see protocol.Swept
}

// last returns the latest outlook, with its limit under the ceiling.
func (g *guard) last(h host.Host) outlook {
	seen := *cmp.Or(g.outlook.Load(), new(outlook))
	seen.limit = min(seen.limit, g.ceiling.Load().limit(h.Uptime()))
	return seen
}

// keepGuard looks at both logs once a period, while the fence has somewhere to go or labels are frozen.
func (m *mover) keepGuard(ctx context.Context) error {
	for log := m.Log(); log != nil; log = m.Log() {
		seen, wait := outlook{}, log.Period/pollsPerEpoch
		state := m.guard.move.Load()
		if logs, err := operator.FindPair(m.Layout(), log.Name); err == nil && state != nil && (state.Advancing() || state.Marks.Swept < state.Marks.Fenced) {
			seen, wait = m.look(ctx, logs, state), log.Period
		} else {
			m.guard.health = operator.Health{} // a later head would not show when it was signed
		}
		m.guard.outlook.Store(&seen)
		if err := host.Sleep(ctx, m.Host, wait); err != nil {
			return err
		}
	}
	return nil
}

// look counts the limit from the sweep, since the servers' memory may not yet show any label above it.
func (m *mover) look(ctx context.Context, logs operator.Pair, state *protocol.Move) outlook {
	survey, wider := surveyWithPools(ctx, operator.Operator{Host: m.Host, Net: m.Net}, logs)
	m.scheduler.seen.Store(&wider)
	pace := m.askBearable(ctx, logs, survey)
	m.guard.ceiling.Store(m.guard.ceiling.Load().next(m.Host.Uptime(), pace, m.guard.move.Load(), logs.From.Period))
	room, obstacle := survey.Room(logs.From, logs.To)
	first := !m.guard.health.HasSeenHead()
	var trouble string
	if outage := m.guard.health.Outage(survey, logs.To, m.Host.Uptime()); outage != "" {
		trouble = operator.InLog(logs.To, outage)
		room, obstacle = 0, trouble
	} else if outage := survey.Outage(logs.From); outage != "" {
		trouble = operator.InLog(logs.From, outage)
	} else if trouble = m.probeBoth(ctx, logs, survey); trouble != "" {
		room, obstacle = 0, trouble
	}
	if room > 0 && m.seesFilling(ctx, logs.To) {
		room, obstacle = 0, fmt.Sprintf("a recovery has filled log %q: stop both logs, and recover to a log after it", logs.To.Name)
	}
	strain := cmp.Or(survey.Strain(logs.From), survey.Strain(logs.To))
	if strain != "" && m.guard.strained && room > crawlRoom { // among dozens of servers, some stall once for other reasons
		room, obstacle = crawlRoom, strain
	}
	m.guard.strained = strain != ""
	if first && m.guard.health.HasSeenHead() { // one look can show no growth, which is not worth a warning
		return outlook{limit: state.Marks.Swept}
	}
	if obstacle != m.guard.obstacle && obstacle != "" {
		m.Logger.Warn("holding the move", "cause", obstacle)
	}
	m.guard.obstacle = obstacle
	if trouble != "" {
		trouble = "as " + m.Self.Name + " sees it, " + trouble
	}
	share := min(float64(room)/float64(max(state.Census.Labels, 1)), 1)
	return outlook{min(state.Marks.Swept+epoch.Rank(share*float64(epoch.EndRank)), m.weigher.limit(state, logs.From.Period)), trouble}
}

// seesFilling reports whether a recovery has copied into the target. That stops a move which was under way when its log died, and has
// come back with the log. A target that does not answer counts as not filled, since its outage holds the move anyway.
func (m *mover) seesFilling(ctx context.Context, to *layout.Log) bool {
	labels := &protocol.Labels{Each: [][]byte{protocol.TopicFilling.Label(to.ID())}}
	_, err := operator.ToAny(ctx, m.Net, protocol.ReadRecord, operator.InTurn(to.Cells, operator.Draw()), labels, operator.PollLimit)
	return err == nil
}

// surveyWithPools returns a Survey, and a wider one that also has the follower cells which a mover first gives work to.
func surveyWithPools(ctx context.Context, o operator.Operator, logs operator.Pair) (usual, wider operator.Survey) {
	nodes := slices.Concat(operator.Surveyed(logs.From), operator.Surveyed(logs.To))
	followers := layout.ReplicasOf(slices.DeleteFunc(slices.Concat(poolOf(logs.From, 0), poolOf(logs.To, 0)), func(c *layout.Cell) bool { return c.Upstream == "" }))
	wider = o.SurveyNodes(ctx, slices.Concat(nodes, followers))
	usual = maps.Clone(wider)
	for _, n := range followers {
		delete(usual, n.Name)
	}
	return usual, wider
}
