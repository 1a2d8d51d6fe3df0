package sequencer

import (
	"context"
	"slices"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// tally holds the cells' votes on the epoch that awaits its head.
type tally struct {
	cast host.Signal

	mu        sync.Mutex
	position  kt.Position
	chain     kt.Hash
	cells     map[string][]*epoch.State // by partition; nil where the cell has not voted
	processes []incarnation.ID          // whose ballots those are
}

// add records a ballot on the epoch at a position. A cell's later vote replaces its earlier one.
func (t *tally) add(position kt.Position, b *protocol.Ballot, partitions int) {
	defer t.cast.Fire()
	t.mu.Lock()
	defer t.mu.Unlock()
	if position < t.position {
		return
	}
	if t.chain != b.Chain {
		t.position, t.chain, t.cells, t.processes = position, b.Chain, map[string][]*epoch.State{}, nil
	}
	if !slices.Contains(t.processes, b.Incarnation) {
		t.processes = append(t.processes, b.Incarnation)
	}
	if t.cells[b.Cell] == nil {
		t.cells[b.Cell] = make([]*epoch.State, partitions)
	}
	for i := range b.States {
		t.cells[b.Cell][int(b.Range.First)+i] = &b.States[i]
	}
}

// voters returns the processes that have voted so far.
func (t *tally) voters() []incarnation.ID {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clip(t.processes)
}

// agreed returns every partition's state, or nil unless a majority of the voting cells agree on each.
func (t *tally) agreed(chain kt.Hash, log *layout.Log) []epoch.State {
	t.mu.Lock()
	defer t.mu.Unlock()
	var votes [][]*epoch.State
	voters := log.VotingCells()
	for _, cell := range voters {
		if cast := t.cells[cell.Name]; cast != nil && t.chain == chain {
			votes = append(votes, cast)
		}
	}
	var states []epoch.State
	for p := range log.PartitionBits.All().End {
		state := majority(votes, p, len(voters))
		if state == nil {
			return nil
		}
		states = append(states, *state)
	}
	return states
}

func majority(votes [][]*epoch.State, p epoch.Partition, voters int) *epoch.State {
	for i, cell := range votes {
		count := 0
		for _, other := range votes[i:] {
			if cell[p] != nil && other[p] != nil && *cell[p] == *other[p] {
				count++
			}
		}
		if 2*count > voters {
			return cell[p]
		}
	}
	return nil
}

// admitVote lets a replica speak only for its own cell, and on its own partitions. Otherwise one
// replica could make a majority.
func (s *sequencer) admitVote(ctx context.Context, caller layout.Identity, b *protocol.Ballot) (*rpc.None, error) {
	log := s.env.Log()
	cell := log.Cell(b.Cell)
	if cell == nil || cell.Upstream != "" || !log.PartitionBits.All().Covers(b.Range) {
		return nil, api.Errorf(api.Invalid, "cell %q has no vote on those partitions in this sequencer's layout", b.Cell)
	}
	if !slices.ContainsFunc(cell.Replicas, func(n *layout.Node) bool { return n.Identity == caller && n.Partitions.Covers(b.Range) }) {
		return nil, api.Errorf(api.Forbidden, "%s does not hold those partitions for cell %q in this sequencer's layout", caller.Name, b.Cell)
	}
	roster := s.node.Roster()
	roster.Learn(incarnation.Table{caller.Name: b.Incarnation})
	if err := roster.Admit(caller.Name, b.Incarnation); err != nil {
		return nil, err
	}
	s.contacts.note(caller, s.env.Host.Uptime())
	return asLeader(ctx, s, (*leader).vote, b)
}

// joinVoter implements protocol.JoinVoter. It needs no rollback check, since after a cold start that waits for the voters.
func (s *sequencer) joinVoter(ctx context.Context, caller layout.Identity, id *incarnation.ID) (*incarnation.ID, error) {
	l, roster := s.leading.Load(), s.node.Roster()
	if l == nil {
		return nil, s.node.NotLeader()
	}
	roster.Learn(incarnation.Table{caller.Name: *id})
	return new(roster.Stamp().Known[caller.Name]), l.reign.Barrier(ctx)
}

func (l *leader) vote(ctx context.Context, b *protocol.Ballot) (*rpc.None, error) {
	// A follower may have applied the epoch, and served it, a moment before the leader.
	var now *view
	known := func() bool { now = l.machine.view(); return now.Last().Chain() == b.Chain }
	if l.machine.feed.grown.Until(ctx, l.env.Host, retryPause, known) == nil && now.Pending != nil {
		l.tally.add(now.Pending.Position, b, now.Bits.All().Len())
	}
	return &rpc.None{}, now.refusal()
}
