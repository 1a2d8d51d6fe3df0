package follow

import (
	"context"
	"slices"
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
	// pollGap is how long the leader is waited for before the cells are asked, unless it is far away, and how often they are.
	pollGap = 25 * time.Millisecond
	// pollLimit leaves a server that is cut off the time to refuse within a second.
	pollLimit = 300 * time.Millisecond
)

var errFewCells = api.Errorf(api.Unavailable, "too few voting cells have answered")

// paced returns rounds of a question that start at least gap apart.
func paced(h host.Host, gap time.Duration, ask func() (epoch.Rank, error)) *host.Rounds[rpc.None, epoch.Rank] {
	rounds := host.NewRounds(h, func([]rpc.None) (epoch.Rank, error) { return ask() })
	rounds.Rest = func(took time.Duration) time.Duration { return gap - took }
	return rounds
}

// Fence returns a rank at or above which no label had a tombstone in any head when it was called. It needs no leader.
// But only the leader knows for certain which cells vote, so the answer may second a lease, and never replace one.
func (f *Follower) Fence(ctx context.Context) (epoch.Rank, error) {
	fence, _, err := f.fences.Join(ctx, rpc.None{}, readIndexLimit)
	return fence, err
}

// askFence outlives any one caller's context, since they share it. Its limits end it.
func (f *Follower) askFence() (epoch.Rank, error) {
	ctx := context.Background()
	if promise, err := f.readIndex(ctx, f.leases.contact.patience(pollGap, leastNotice)); err == nil {
		return promise.Fenced, nil
	}
	fence, _, err := f.polls.Join(ctx, rpc.None{}, pollLimit)
	return fence, err
}

func (f *Follower) relayPoll(ctx context.Context, _ *rpc.None) (*epoch.Rank, error) {
	fence, _, err := f.polls.Join(ctx, rpc.None{}, pollLimit)
	if err != nil {
		return nil, errFewCells
	}
	return &fence, nil
}

func (f *Follower) poll() (epoch.Rank, error) {
	if tier, _ := f.above(); tier < directTiers {
		return f.pollVoters()
	}
	fence, err := toRelay(context.Background(), f, protocol.PollFence, &rpc.None{})
	if err != nil {
		return 0, err
	}
	return *fence, nil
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
