package lease

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// No lease covers a label below the horizon, so only what a server hears after the request arrived can show that the
// label is still here. Most voting cells can tell it where the fence is: a label gets its tombstone only after
// they have voted on an epoch whose fence is past it. The leader can tell it too, and is asked if they are slow.

const (
	// roundsGap is the least mean time between all servers' rounds to the voters, until one server's are mostFenceGap apart.
	// A round costs each end as much as a few searches. On a busy server, its answers mostly wait for an edge's next packet anyway.
	roundsGap, mostFenceGap = time.Millisecond, 8 * time.Millisecond
	// leastFenceGap is the time between two rounds of a server that has lately made fewer than that allows.
	leastFenceGap = 2 * time.Millisecond
	// savedGaps is the most time that such a server can save up.
	savedGaps = 100 * time.Millisecond
	// voterGap is the least mean time between the calls that all servers' rounds make to one voter.
	voterGap = 200 * time.Microsecond
	// leaderAfter is how long the voters have before the leader is asked too. It allows for a round trip between regions.
	leaderAfter = 120 * time.Millisecond
	// pollGap is the time between one server's polls of the voters' whole states.
	pollGap = 25 * time.Millisecond
	// pollLimit has room for a distant server's first handshake.
	pollLimit = time.Second
)

var (
	errFewCells = api.Errorf(api.Unavailable, "neither the leader nor most voting cells have answered")
	errNoWord   = api.Errorf(api.Unavailable, "this replica cannot say where the fence is")
	errAnswered = errors.New("the fence is known")
)

// quorum is whom a server asks, by one layout.
type quorum struct {
	holders map[string]*layout.Node // the voters, by name
	place   *cell.Place
	digest  uint64
	// voters are one partition's holders. A head needs most of every partition's, so any will do.
	voters []string
	// quickest are those that a round for the fence asks first.
	quickest shortlist
	// gap is the least time between two of this server's rounds, and meanGap the least on average.
	gap, meanGap time.Duration
	// servers is how many replicas and lookup servers the log has.
	servers int
}

// quorum goes by the server's anchor. A replica thus asks about its own partition, and counts itself if it votes.
func (k *Keeper) quorum() *quorum {
	place := k.server.Place()
	if q := k.lastQuorum.Load(); q != nil && q.place == place {
		return q
	}
	log, partition := place.Log, place.Anchor()
	q := &quorum{place: place, holders: map[string]*layout.Node{}, digest: protocol.VotersDigest(log), gap: leastFenceGap, servers: len(log.Replicas()) + len(log.Lookups)}
	for _, c := range log.VotingCells() {
		voter := c.Holder(partition)
		q.voters, q.holders[voter.Name] = append(q.voters, voter.Name), voter
		q.gap = max(q.gap, voterGap*time.Duration(len(log.Entrances())/len(c.Replicas)))
	}
	q.meanGap = min(roundsGap*time.Duration(len(log.Entrances())), mostFenceGap)
	k.lastQuorum.Store(q)
	return q
}

// fenceRest returns the Rest between one server's rounds for the fence. Only a large log's busy servers pay for fewer rounds.
func (k *Keeper) fenceRest() func(time.Duration) time.Duration {
	var spent time.Duration // the uptime at which the rounds so far would have ended, had each had the mean gap
	return func(time.Duration) time.Duration {
		q, now := k.quorum(), k.env.Host.Uptime()
		spent = max(spent, now-savedGaps) + q.meanGap
		return max(spent-now, q.gap)
	}
}

// Fence returns where the fence was at some instant during the call. It needs no leader.
func (k *Keeper) Fence(ctx context.Context) (protocol.Fence, error) {
	rank, err := k.fences.next().await(ctx, host.Forever)
	if err != nil {
		return protocol.Fence{}, errCannotTell(err)
	}
	return protocol.Fence{Known: true, Rank: rank, Due: k.Snapshot().due}, nil
}

// AfterUpdate returns the fence for the search that answers an update. An update carries no time, and a head
// that shows its outcome needs none, so the horizon of a running lease will do.
func (k *Keeper) AfterUpdate() protocol.Fence {
	s := k.Snapshot()
	return protocol.Fence{Known: s.leaseRuns(), Rank: s.lease.horizon}
}

// askFence takes the first answer of the voters' and the leader's.
func (k *Keeper) askFence() (epoch.Rank, error) {
	var known atomic.Uint64
	votersEnded := make(chan struct{})
	var votersErr error
	k.env.Host.Go(func() {
		defer close(votersEnded)
		var fence epoch.Rank
		if fence, votersErr = k.askVoters(); votersErr == nil {
			known.Store(uint64(fence))
		}
	})
	fromVoters := func(ctx context.Context, limit time.Duration) error {
		if k.env.Host.Wait(ctx, votersEnded, limit) == nil && votersErr == nil {
			return errAnswered
		}
		return nil // the leader may yet answer
	}
	err := fromVoters(context.Background(), leaderAfter)
	if err == nil {
		err = host.All(context.Background(), k.env.Host, func(ctx context.Context) error {
			return fromVoters(ctx, host.Forever)
		}, func(ctx context.Context) error {
			promise, err := k.renewals.ask(ctx, AskLimit)
			if err != nil {
				return nil // the voters may yet answer
			}
			known.Store(uint64(promise.Fenced))
			return errAnswered
		})
	}
	answered, fence := errors.Is(err, errAnswered), epoch.Rank(known.Load())
	if k.update(func(s *state) { s.unconfirmed, s.fenced = !answered, max(s.fenced, fence) }); !answered {
		return 0, errFewCells
	}
	return fence, nil
}

// askVoters returns the furthest fence of a majority. It asks only the voters that the leader counts,
// and takes only words that are given under the same serial number, which no process gets after it has been superseded.
func (k *Keeper) askVoters() (furthest epoch.Rank, _ error) {
	q, s := k.quorum(), k.state.Load()
	if s.resigned || s.voters.Serial > 0 && s.voters.Digest != q.digest {
		return 0, errFewCells
	}
	words, err := askQuickest(k.env.Host, q.voters, &q.quickest, func(voter string) (word *protocol.VotersFence) {
		var err error
		if voter == k.env.Self.Name {
			word, err = k.ServeFence(context.Background(), nil)
		} else {
			word, err = protocol.ReadFence.Call(context.Background(), k.env.Net, voter, &rpc.None{}, pollLimit)
		}
		if err != nil || word.Voters != s.voters.Serial {
			return nil
		}
		return word
	})
	k.update(func(s *state) {
		for _, word := range words {
			furthest = max(furthest, word.Rank)
			s.dues.count(word.Heads, word.Rank, s.duration, q.place.Log.Period)
		}
	})
	return furthest, err
}

// ServeFence implements protocol.ReadFence. Until a voter has earned its vote, its disk may be old.
// Without a lease, the whole log may have been restored, or another process may be voting in its name.
func (k *Keeper) ServeFence(context.Context, *rpc.None) (*protocol.VotersFence, error) {
	held, s := k.server.State(), k.state.Load()
	word, epochs := &protocol.VotersFence{Rank: max(held.Marks.Fenced, s.fenced), Heads: held.Cursor.Heads}, held.Cursor.Heads
	if s.speaksUnder == s.voters.Serial { // it may have acknowledged a later one
		word.Voters = s.speaksUnder
	}
	if e := k.server.Incoming(); e != nil {
		word.Rank, epochs = max(word.Rank, e.Marks.Fenced), max(epochs, e.Position.Size())
	}
	if !held.Voting || !k.Snapshot().leaseRuns() || epochs < held.Cursor.Epochs {
		return nil, errNoWord
	}
	return word, nil
}

// ServeForewarning implements protocol.Forewarn.
func (k *Keeper) ServeForewarning(_ context.Context, fence *epoch.Rank) (*incarnation.ID, error) {
	k.update(func(s *state) { s.fenced = max(s.fenced, *fence) })
	return new(k.server.Incarnation()), nil
}

// pollVoters returns the states of the first majority to answer, of one partition's holders.
func (k *Keeper) pollVoters() ([]*protocol.ReplicaState, error) {
	q := k.quorum()
	voters, _, err := askMost(k.env.Host, q.voters, nil, func(voter string) *protocol.ReplicaState {
		if state := k.stateOf(voter); state != nil && state.VotesAs(q.holders[voter]) { // until then, its disk may be old
			return state
		}
		return nil
	})
	k.update(func(s *state) {
		for _, voter := range voters {
			s.dues.count(voter.Cursor.Heads, voter.Marks.Fenced, s.duration, q.place.Log.Period)
		}
	})
	return voters, err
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
