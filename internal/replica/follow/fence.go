package follow

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A server may have been frozen for any time, with both its clocks, just before a request arrived. If the phone's
// clock does not second its lease, only what it hears after that arrival can. The leader can tell it where the fence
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

// questions lets those who arrive together share one question. Each is sent without waiting for the one before,
// so an answer takes a single round trip.
type questions struct {
	host   host.Host
	rounds *host.Rounds[rpc.None, *question]
}

type question struct {
	done  chan struct{}
	fence epoch.Rank
	err   error
}

// paced returns questions that start at least gap apart. Each outlives any one caller's context, so ask needs limits.
func paced(h host.Host, gap time.Duration, ask func() (epoch.Rank, error)) questions {
	rounds := host.NewRounds(h, func([]rpc.None) (*question, error) {
		q := &question{done: make(chan struct{})}
		h.Go(func() {
			q.fence, q.err = ask()
			close(q.done)
		})
		return q, nil
	})
	rounds.Rest = func(time.Duration) time.Duration { return gap }
	return questions{h, rounds}
}

// ask returns the answer to a question that was sent after it was called.
func (qs questions) ask(ctx context.Context) (epoch.Rank, error) {
	q, _, err := qs.rounds.Join(ctx, rpc.None{}, host.Forever)
	if err == nil {
		err = qs.host.Wait(ctx, q.done, host.Forever)
	}
	if err != nil {
		return 0, err
	}
	return q.fence, q.err
}

// Fence returns a rank at or above which no label had a tombstone in any head when it was called. It needs no leader.
// But only the leader knows for certain which cells vote, so the answer may second a lease, and never replace one.
func (f *Follower) Fence(ctx context.Context) (epoch.Rank, error) {
	fence, err := f.fences.ask(ctx)
	if err != nil {
		return 0, errCannotTell(err)
	}
	return fence, nil
}

// askFence takes the first answer of the leader's and the cells'.
func (f *Follower) askFence() (epoch.Rank, error) {
	var known atomic.Uint64
	take := func(fence epoch.Rank, err error) error {
		if err != nil {
			return nil // the other may yet answer
		}
		known.Store(uint64(fence))
		return errAnswered
	}
	err := host.All(context.Background(), f.env.Host, func(ctx context.Context) error {
		promise, err := f.readIndex(ctx, readIndexLimit)
		return take(promise.Fenced, err)
	}, func(ctx context.Context) error {
		if err := host.Sleep(ctx, f.env.Host, pollGap); err != nil {
			return err
		}
		return take(f.polls.ask(ctx))
	})
	answered := errors.Is(err, errAnswered)
	if f.leases.unseconded.Store(!answered); !answered {
		f.leases.hasten.Fire()
		return 0, errFewCells
	}
	return epoch.Rank(known.Load()), nil
}

// pollVoters returns the furthest fence among the first majority to answer, of one partition's holders.
func (f *Follower) pollVoters() (epoch.Rank, error) {
	place := f.Place()
	cells := place.Log.VotingCells()
	var changed host.Signal
	answers := make(chan *protocol.ReplicaState, len(cells))
	for _, c := range cells {
		f.env.Host.Go(func() {
			answers <- f.stateOf(c.Holder(place.Self.Partitions.First).Name)
			changed.Fire()
		})
	}
	var fences []epoch.Rank
	heard, most := 0, len(cells)/2+1
	_ = changed.Until(context.Background(), f.env.Host, pollLimit, func() bool { // fences says how the wait ended
		for ; len(answers) > 0; heard++ {
			if state := <-answers; state != nil && state.Voting { // until then, its disk may be old
				fences = append(fences, state.Marks.Fenced)
			}
		}
		return len(fences) >= most || heard == len(cells)
	})
	if len(fences) < most {
		return 0, errFewCells
	}
	return slices.Max(fences), nil
}

// stateOf returns nil if a replica does not answer.
func (f *Follower) stateOf(name string) *protocol.ReplicaState {
	if name == f.env.Self.Name {
		return new(f.State())
	}
	state, err := protocol.ReplicaStatus.Call(context.Background(), f.env.Net, name, &rpc.None{}, pollLimit)
	if err != nil {
		return nil
	}
	return state
}
