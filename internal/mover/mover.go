// Package mover takes every label from one log to the next. The sequencers of the old log raise the fence,
// and movers copy and tombstone what lies below it. Package operator starts, paces and ends the move.
package mover

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const (
	// pollsPerEpoch is how often a mover looks for a new fence.
	pollsPerEpoch = 8
	// sweepLimit has room for four round trips between distant regions: one to the leader, and up to three of its own.
	sweepLimit = 1200 * time.Millisecond
	// maxPasses is how many passes may be under way in a lane. One takes about two epochs.
	maxPasses = 16
)

// mover keeps nothing on disk. What is left to do is whatever lies below the fence without a
// tombstone, and every step is safe to repeat, so movers may die or overlap at any point.
type mover struct {
	*role.Env
	leader    rpc.Rotation
	movers    []string // that the lanes were cut for
	lanes     []*lane
	scheduler scheduler
	guard     guard
	weigher   weigher
	hurried   hurried

	precomputing           *host.Slots
	precomputationsStarted chan struct{} // closed once all that were asked for are under way

	moved, retries prometheus.Counter
}

// Run moves the labels of its log whenever a move is under way, until ctx ends.
func Run(ctx context.Context, env *role.Env) error {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &mover{
		Env:       env,
		scheduler: scheduler{peers: rpc.Peers{Host: env.Host}, busy: map[string]int{}, hasOwnMover: hasOwnMover(env)},
		moved:     counter("keyferry_mover_labels_total", "Labels that this mover copied and tombstoned."),
		retries:   counter("keyferry_mover_retries_total", "Steps of the move that failed and were taken again."),
	}
	protocol.Hurry.Handle(env.Mux, m.hurried.serve)
	_ = host.All(ctx, env.Host, m.keepMoving, m.keepGuard) // they end only with ctx, or with the log
	return nil
}

func (m *mover) keepMoving(ctx context.Context) error {
	for log := m.Log(); log != nil; log = m.Log() {
		m.divide(log)
		if err := m.poll(ctx, log); err != nil {
			m.Logger.Debug("no word from the sequencers", "error", err)
		}
		if err := host.Sleep(ctx, m.Host, log.Period/pollsPerEpoch); err != nil {
			return err
		}
	}
	return nil
}

// divide gives each of the log's movers a lane, afresh whenever the list of them changes.
// A mover that is no longer listed has none.
func (m *mover) divide(log *layout.Log) {
	movers := layout.Names(log.Movers)
	if slices.Equal(movers, m.movers) {
		return
	}
	m.movers, m.lanes = movers, nil
	own := slices.Index(movers, m.Self.Name)
	if own < 0 {
		return
	}
	all := log.PartitionBits.All()
	n := min(len(movers), all.Len())
	m.lanes, m.precomputing = make([]*lane, n), precomputationSlots(m.Host, log)
	for i := range m.lanes {
		m.lanes[i] = &lane{partitions: all.Cut(i, n), distance: (own + n - i) % n, doneAt: m.Host.Uptime()}
	}
}

// poll reports on the lanes that this mover works in, and starts passes up to the fence.
func (m *mover) poll(ctx context.Context, log *layout.Log) error {
	var state *protocol.Move
	for _, l := range m.lanes {
		l.collect(m.Host.Uptime())
		if l.distance > 0 && !l.working {
			continue
		}
		var err error
		state, err = protocol.Sweep.CallAny(ctx, m.Net, &m.leader, layout.Names(log.Sequencers), l.report(m.guard.last(m.Host)), sweepLimit)
		if err != nil {
			return err
		}
		m.guard.move.Store(state)
	}
	for _, l := range m.lanes {
		if state != nil && l.follow(state, m.Host.Uptime(), log.Period) && !m.isSetAside(state) {
			m.work(ctx, l, log, state)
		}
	}
	if state != nil && !m.isSetAside(state) {
		m.hurry(ctx, log.PartitionBits.All(), state)
	}
	return nil
}

// isSetAside reports whether the leader takes this mover for dead, since it alone has trouble. It then starts no work,
// or it would now and then finish a pass, and the mover that has stepped in would hand the lane back.
func (m *mover) isSetAside(state *protocol.Move) bool {
	return len(state.Attended) > 0 && !slices.ContainsFunc(m.lanes, func(l *lane) bool {
		return l.distance == 0 && slices.Contains(state.Attended, l.partitions.First)
	})
}

// work precomputes what has been announced in the mover's own lane, and moves what is frozen in any.
func (m *mover) work(ctx context.Context, l *lane, log *layout.Log, state *protocol.Move) {
	size := pieceSize(m.Layout().Successor(log.Name), m.weigher.mean())
	l.extend(log, state, state.Marks.Fenced, size)
	if l.distance == 0 && l.cut < state.Marks.Announced {
		m.startPrecomputations(ctx, l.extend(log, state, state.Marks.Announced, size), state, log.Period)
	}
	if l.started < state.Marks.Fenced && l.underWay() < maxPasses {
		frozen := slices.DeleteFunc(slices.Clone(l.pieces), func(p *piece) bool { return p.From >= state.Marks.Fenced })
		l.passes = append(l.passes, m.startPass(ctx, l, frozen, log, state))
		l.skip(state.Marks.Fenced)
	}
}
