package publish

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// surveyPause is the time between surveys.
const surveyPause = time.Second

// logState is what the last survey found of one log. It only saves time and spares the log: the log itself decides on each row.
type logState struct {
	ended     bool     // a later log has taken over every label
	obstacle  string   // why it cannot be asked anything now
	full      string   // why it should be given no new value now
	successor kt.Hash  // the log that its labels move to, or zero
	replicas  []string // those to call, unless it has ended or has an obstacle
	lookups   []string // its lookup servers that are ready
}

func (p *Publisher) stateOf(log *layout.Log) logState {
	p.mu.Lock()
	defer p.mu.Unlock()
	s, surveyed := p.logStates[log.ID()]
	if !surveyed {
		return logState{obstacle: inLog(log, "it has only just been added")}
	}
	return s
}

// Ready reports whether the last survey found some log that runs, a ready replica in each log that has not ended,
// and no labels that move to a log which the folder lacks.
func (p *Publisher) Ready() bool {
	running, logs := false, p.Operator.Layout().Logs
	lacks := func(id kt.Hash) bool {
		return id != kt.Hash{} && !slices.ContainsFunc(logs, func(log *layout.Log) bool { return log.ID() == id })
	}
	for _, log := range logs {
		if s := p.stateOf(log); s.obstacle != "" || lacks(s.successor) {
			return false
		} else if !s.ended {
			running = true
		}
	}
	return running
}

// Watch repeats Survey until ctx ends.
func (p *Publisher) Watch(ctx context.Context) error {
	for host.Sleep(ctx, p.Operator.Host, surveyPause) == nil {
		p.Survey(ctx)
	}
	return nil
}

// Survey finds which logs have ended, and whether the others can take rows.
func (p *Publisher) Survey(ctx context.Context) {
	logs, left := p.Operator.Layout().Logs, p.Left()
	_ = host.Each(p.Operator.Host, len(logs), len(logs), func(i int) error { // no job fails
		if p.stateOf(logs[i]).ended {
			return nil
		}
		s := p.survey(ctx, logs[i], left)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.logStates == nil {
			p.logStates = map[kt.Hash]logState{}
		}
		p.logStates[logs[i].ID()] = s
		return nil
	})
}

func (p *Publisher) survey(ctx context.Context, log *layout.Log, left []chain.End) (s logState) {
	o := p.Operator
	if len(log.Cells) == 0 || slices.ContainsFunc(left, func(end chain.End) bool { return end.Log == log.ID() }) {
		return logState{ended: true}
	}
	// A later log that is silent must not stop the labels that have not moved. If it has taken over, this one is
	// sealed or closed at its witnesses, and so saves nothing.
	if ending, _ := o.Ending(ctx, log, o.Layout().After(log.Name)); ending != operator.Unended {
		return logState{ended: true}
	}
	servers, sealed := o.Survey(ctx, log), false
	for _, n := range layout.ReplicasOf(log.VotingCells()) {
		if server := servers[n.Name]; server.Ready() {
			s.replicas, sealed = append(s.replicas, n.Name), sealed || server.State.Sealed
			s.successor = cmp.Or(s.successor, server.State.Marks.Successor)
		}
	}
	if sealed { // it takes nothing, and only sends the rows on
		return s
	}
	for _, n := range log.Lookups {
		if servers[n.Name].Ready() {
			s.lookups = append(s.lookups, n.Name)
		}
	}
	if _, s.full = servers.LookupRoom(log); len(s.replicas) == 0 {
		s.obstacle = inLog(log, "none of its replicas is ready")
	}
	return s
}
