package sequencer_test

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// store stands in for a replica's. A partition's root is a running hash of its leaves.
type store struct {
	cursor epoch.Cursor
	last   epoch.Header
	head   *epoch.Head
	tree   kt.LogFrontier
	states []epoch.State
	labels map[epoch.LabelHash]label
}

type label struct {
	writes     int
	tombstoned bool
}

func newStore(g sequencer.Genesis) store {
	s := store{head: g.Head, tree: g.Frontier, states: make([]epoch.State, bits.All().Len()), labels: map[epoch.LabelHash]label{}}
	if g.Head != nil {
		s.cursor, s.last = epoch.Cursor{Epochs: g.Head.Size(), Heads: g.Head.Size()}, g.Head.Header
	}
	return s
}

func (s store) clone() store {
	s.states, s.labels = slices.Clone(s.states), maps.Clone(s.labels)
	return s
}

func (s *store) apply(e *epoch.Epoch) {
	for p, slice := range e.Slices {
		state := &s.states[p]
		for _, leaf := range slice.Leaves {
			state.Root = epoch.Root{Population: 2, Hash: sha256.Sum256(append(state.Root.Hash[:], leaf.Key[:]...))}
		}
		for _, w := range slice.Writes {
			s.record(&state.Census, &w)
		}
	}
	s.last = e.Header
	s.cursor.Epochs++
}

func (s *store) record(census *epoch.Census, w *epoch.Write) {
	before := s.labels[w.Hash]
	s.labels[w.Hash] = label{before.writes + 1, w.Kind == epoch.Tombstone}
	if w.Kind == epoch.Value && before.writes == 0 {
		census.Labels++
		census.Live++
	} else if w.Kind == epoch.Tombstone {
		census.Live--
	}
}

// voter is a replica reduced to pulling, voting and reporting. Its store outlives its process.
type voter struct {
	*sim.Machine
	store
	t        testing.TB
	all      *[]*voter
	patience time.Duration // with a pull
	mute     bool          // it does not vote
	wrong    bool          // it votes for roots that it did not compute
}

func (v *voter) run(ctx context.Context, env *role.Env) error {
	protocol.ServeClock(env.Mux, env.Host.Now)
	protocol.ReplicaStatus.Handle(env.Mux, func(context.Context, *rpc.None) (*protocol.ReplicaState, error) {
		state := &protocol.ReplicaState{Phase: protocol.Serving, Voting: true, Cursor: v.cursor, Chain: v.last.Chain()}
		if v.head != nil {
			state.Head = v.head.Signed()
		}
		return state, nil
	})
	sequencers := layout.Names(env.Log().Sequencers)
	var leader rpc.Rotation
	for source, fruitless := int(v.Name[0]), 0; ctx.Err() == nil; {
		before := v.cursor
		request := &protocol.PullRequest{After: before, Range: bits.All()}
		feed, err := protocol.Pull.Call(ctx, env.Net, sequencers[source%len(sequencers)], request, v.patience)
		if err == nil {
			v.absorb(feed)
		} else if api.Is(err, api.NotFound) {
			v.copyPeer()
		}
		if fruitless++; v.cursor != before {
			fruitless = 0
		}
		if err != nil || fruitless > 2 {
			source++
			host.Sleep(ctx, env.Host, 20*time.Millisecond)
		}
		if v.cursor.Epochs > v.cursor.Heads && !v.mute {
			protocol.Vote.CallAny(ctx, env.Net, &leader, sequencers, v.ballot(), 200*time.Millisecond)
		}
		if fruitless%5 == 4 && v.head != nil {
			protocol.Report.CallAny(ctx, env.Net, &leader, sequencers, new(v.head.Signed()), 200*time.Millisecond)
		}
	}
	return nil
}

func (v *voter) ballot() *protocol.Ballot {
	b := &protocol.Ballot{Cell: v.Name, Chain: v.last.Chain(), Range: bits.All(), States: slices.Clone(v.states)}
	if v.wrong {
		b.States[1].Digest[0] = v.Name[0]
	}
	return b
}

func (v *voter) copyPeer() {
	for _, peer := range *v.all {
		if peer.cursor.Epochs > v.cursor.Epochs {
			v.store = peer.clone()
		}
	}
}

func (v *voter) absorb(feed *epoch.Feed) {
	for {
		switch waiting := v.cursor.Epochs > v.cursor.Heads; {
		case waiting && len(feed.Heads) > 0 && feed.Heads[0].Header == v.last:
			v.confirm(&feed.Heads[0])
			feed.Heads = feed.Heads[1:]
		case !waiting && len(feed.Epochs) > 0 && (v.head == nil || feed.Epochs[0].Previous == v.last.Chain()):
			if feed.Epochs[0].Timestamp < v.last.Timestamp {
				v.t.Errorf("the timestamp of epoch %d goes back", v.cursor.Epochs)
			}
			v.apply(&feed.Epochs[0])
			feed.Epochs = feed.Epochs[1:]
		default:
			return
		}
	}
}

func (v *voter) confirm(head *epoch.Head) {
	v.tree.Append(kt.LogEntry{Timestamp: head.Timestamp, PrefixRoot: head.Top().Root()})
	if !slices.Equal(head.States, v.states) || head.Root != v.tree.Root() || head.Size() != v.tree.Size {
		v.t.Errorf("head %d is not the one that %s computed", head.Size(), v.Name)
	}
	v.head = head
	v.cursor.Heads++
}
