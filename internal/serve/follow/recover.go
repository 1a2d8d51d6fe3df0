package follow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A replica cannot tell that its disk is old. So after every start it asks its peers, the
// holders of its partitions in other cells, how far the log has come.

// survey is what the peers in one cell said. A peer that did not answer is missing.
type survey struct {
	cell   *layout.Cell
	peers  []*layout.Node
	states []*protocol.ReplicaState
}

// all reports whether every peer in the cell answered, and in a way that passes the test.
func (s *survey) all(test func(*protocol.ReplicaState) bool) bool {
	return !slices.ContainsFunc(s.states, func(state *protocol.ReplicaState) bool { return state == nil || !test(state) })
}

// surveyPeers asks the cells that this one may follow. For a voting cell, those are the others.
func (f *Follower) surveyPeers(ctx context.Context) []survey {
	_, cells := f.above()
	return f.surveyCells(ctx, cells, f.Place().Self.Partitions)
}

func (f *Follower) surveyCells(ctx context.Context, cells []*layout.Cell, partitions epoch.Range) []survey {
	var surveys []survey
	for _, other := range cells {
		peers := other.Holders(partitions)
		surveys = append(surveys, survey{other, peers, make([]*protocol.ReplicaState, len(peers))})
	}
	_ = host.Each(f.env.Host, len(surveys), len(surveys), func(i int) error { // a silent peer stays nil
		s := &surveys[i]
		err := host.Each(f.env.Host, len(s.peers), len(s.peers), func(j int) (err error) {
			s.states[j], err = protocol.ReplicaStatus.Call(ctx, f.env.Net, s.peers[j].Name, &rpc.None{}, callLimit)
			return err
		})
		f.hear(s.cell, err) // as in a pull, a cell that lacks a replica is silent
		return err
	})
	return surveys
}

// earnVote returns once the replica holds whatever it may have voted for before it started. Without
// this, an old disk could help sequencers restored from a backup to sign a second head.
//
// A leader that grants leases has ruled out a later head than its own. So the replica has voted for
// nothing past the epoch after that. But after a cold start the leader waits for the replicas, which
// must then hear from enough cells to meet every majority that a signed head had.
func (l *life) earnVote(ctx context.Context, kept epoch.Range) error {
	defer l.wait("")
	err := host.All(ctx, l.env.Host,
		func(ctx context.Context) error { return cmp.Or(l.catchUpWithLeader(ctx), errEarned) },
		func(ctx context.Context) error { return cmp.Or(l.catchUpWithPeers(ctx, kept), errEarned) })
	if errors.Is(err, errEarned) {
		return nil
	}
	return err
}

var errEarned = errors.New("the replica has earned its vote")

func (l *life) catchUpWithLeader(ctx context.Context) error {
	for {
		promise, err := l.ReadIndex(ctx)
		if err == nil && l.until(ctx, l.Place().Log.Period+time.Second, func() bool { return l.State().Cursor.Epochs > promise.Size }) == nil {
			return nil
		}
		if err := host.Sleep(ctx, l.env.Host, pause); err != nil {
			return err
		}
	}
}

// voteWarning is longer than a replica usually takes to earn its vote.
const voteWarning = 3 * time.Second

func (l *life) catchUpWithPeers(ctx context.Context, kept epoch.Range) error {
	for began := l.env.Host.Uptime(); ctx.Err() == nil; {
		cells := len(l.Place().Log.VotingCells())
		needed := min(cells-1, cells-cells/2)
		_, others := l.above()
		surveys := l.surveyCells(ctx, others, kept)
		if l.until(ctx, pause, func() bool { return l.State().Sealed || len(surveys)-len(l.cellsAhead(surveys)) >= needed }) == nil {
			return nil
		}
		if l.env.Host.Uptime()-began > voteWarning {
			l.wait("to vote: it has yet to catch up with a leader, or with cell " + strings.Join(l.cellsAhead(surveys), " or "))
		}
	}
	return ctx.Err()
}

// cellsAhead names the cells whose peers are silent, or hold an epoch that this replica lacks.
func (l *life) cellsAhead(surveys []survey) (names []string) {
	own := l.State()
	for _, s := range surveys {
		if !s.all(func(peer *protocol.ReplicaState) bool {
			return peer.Phase != protocol.Opening && hasEpochsOf(&own, peer)
		}) {
			names = append(names, s.cell.Name)
		}
	}
	return names
}

// hasEpochsOf reports whether a replica holds another's last epoch, or the head that settled it.
func hasEpochsOf(state, other *protocol.ReplicaState) bool {
	return other.Within(state.Cursor.Heads, state.Chain)
}

// catchUp starts the replica serving once it has reached a head that was the latest after it
// started. The leader names that head only once it has ruled out a
// later one, so it does not matter which peers are silent.
func (l *life) catchUp(ctx context.Context) error {
	for !l.State().Sealed {
		promise, err := l.ReadIndex(ctx)
		reached := func() bool { return l.State().Cursor.Heads >= max(promise.Size, 1) }
		if err == nil && l.until(ctx, time.Second, reached) == nil {
			break
		}
		if err := host.Sleep(ctx, l.env.Host, pause); err != nil {
			return err
		}
	}
	l.update(func(s *protocol.ReplicaState) {
		if s.Phase == protocol.CatchingUp {
			s.Phase = protocol.Serving
			l.view.Store(l.latest.Load())
		}
	})
	l.env.Logger.Info("caught up", "size", l.State().Head.Size)
	return host.All(ctx, l.env.Host, l.keepSealedLease, l.awaitSealRecord, l.watchOutage)
}
