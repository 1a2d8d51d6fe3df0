package lease

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A server may have been frozen for any time, with both its clocks, just before a request arrived. If the phone's
// clock does not confirm its lease, only what it hears after that arrival can. The leader can tell it where the fence
// is, and so can most voting cells: a cell votes for a tombstone only once it holds a head whose fence is past it.

const (
	// fenceGap keeps a server whose phones all send no time from asking the leader without a pause.
	fenceGap = 10 * time.Millisecond
	// pollGap is how long the leader has before the cells are asked too, and how often they are.
	pollGap = 25 * time.Millisecond
	// pollLimit has room for a distant server's first handshake.
	pollLimit = time.Second
)

var (
	errFewCells = api.Errorf(api.Unavailable, "neither the leader nor most voting cells have answered")
	errAnswered = errors.New("the fence is known")
)

// Fence returns where the fence was at some instant during the call. It needs no leader.
func (k *Keeper) Fence(ctx context.Context) (protocol.Fence, error) {
	rank, err := k.fences.ask(ctx, host.Forever)
	if err != nil {
		return protocol.Fence{}, errCannotTell(err)
	}
	return protocol.Fence{Known: true, Rank: rank, Due: k.Snapshot().due}, nil
}

// askFence takes the first answer of the leader's and the cells'.
func (k *Keeper) askFence() (epoch.Rank, error) {
	var known atomic.Uint64
	take := func(fence epoch.Rank, err error) error {
		if err != nil {
			return nil // the other may yet answer
		}
		known.Store(uint64(fence))
		return errAnswered
	}
	err := host.All(context.Background(), k.env.Host, func(ctx context.Context) error {
		promise, err := k.renewals.ask(ctx, AskLimit)
		return take(promise.Fenced, err)
	}, func(ctx context.Context) error {
		if err := host.Sleep(ctx, k.env.Host, pollGap); err != nil {
			return err
		}
		voters, err := k.polls.ask(ctx, host.Forever)
		var furthest epoch.Rank
		for _, state := range voters {
			furthest = max(furthest, state.Marks.Fenced)
		}
		return take(furthest, err)
	})
	answered := errors.Is(err, errAnswered)
	if k.update(func(s *state) { s.unconfirmed = !answered }); !answered {
		return 0, errFewCells
	}
	return epoch.Rank(known.Load()), nil
}

// pollVoters returns the states of the first majority to answer, of one partition's holders.
func (k *Keeper) pollVoters() ([]*protocol.ReplicaState, error) {
	place := k.server.Place()
	cells := place.Log.VotingCells()
	var changed host.Signal
	answers := make(chan *protocol.ReplicaState, len(cells))
	for _, c := range cells {
		k.env.Host.Go(func() {
			answers <- k.stateOf(c.Holder(place.Self.Partitions.First).Name)
			changed.Fire()
		})
	}
	var voters []*protocol.ReplicaState
	heard, most := 0, len(cells)/2+1
	_ = changed.Until(context.Background(), k.env.Host, pollLimit, func() bool { // voters says how the wait ended
		for ; len(answers) > 0; heard++ {
			if state := <-answers; state != nil && state.Voting { // until then, its disk may be old
				voters = append(voters, state)
			}
		}
		return len(voters) >= most || heard == len(cells)
	})
	if len(voters) < most {
		return nil, errFewCells
	}
	k.update(func(s *state) {
		for _, voter := range voters {
			s.dues.count(voter.Cursor.Heads, voter.Marks.Fenced, s.duration, place.Log.Period)
		}
	})
	return voters, nil
}

// stateOf returns nil if a replica does not answer.
func (k *Keeper) stateOf(name string) *protocol.ReplicaState {
	if name == k.env.Self.Name {
		return new(k.server.State())
	}
	state, err := protocol.ReplicaStatus.Call(context.Background(), k.env.Net, name, &rpc.None{}, pollLimit)
	if err != nil {
		return nil
	}
	return state
}
