package sequencer

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// A sequencer's disk can go back too. So a leader speaks for the cluster's token keys only once it has heard,
// since it started, which keys most sequencers trust.

const (
	tokenKeysRetry = 100 * time.Millisecond
	tokenKeysPoll  = 5 * time.Second
	tokenKeysLimit = 2 * time.Second
)

var errTokenKeysUnheard = api.Errorf(api.Unavailable, "the leader has yet to hear which token keys the other sequencers trust")

// tokenKeyPolls counts the other sequencers that have answered since this one started.
type tokenKeyPolls struct{ answered atomic.Int64 }

// watchTokenKeys asks each other sequencer in a task of its own, so that a silent one delays no other.
func (s *sequencer) watchTokenKeys(ctx context.Context) error {
	peers := s.env.Log().Sequencers
	return host.Each(s.env.Host, len(peers), len(peers), func(i int) error {
		for pause := tokenKeysRetry; s.env.TokenKeys != nil && peers[i].Name != s.env.Self.Name; {
			keys, err := protocol.TokenKeys.Call(ctx, s.env.Net, peers[i].Name, &rpc.None{}, tokenKeysLimit)
			if err == nil {
				s.env.TokenKeys.Learn(tokenkey.Set(*keys))
			}
			if err == nil && pause != tokenKeysPoll {
				s.tokenKeyPolls.answered.Add(1)
				pause = tokenKeysPoll
			}
			if err := host.Sleep(ctx, s.env.Host, pause); err != nil {
				return err
			}
		}
		return nil
	})
}

// serveTokenKeys implements protocol.TokenKeys.
func (s *sequencer) serveTokenKeys(context.Context, *rpc.None) (*protocol.TokenKeysAnswer, error) {
	return new(protocol.TokenKeysAnswer(s.env.TokenKeys.Get())), nil
}

func (s *sequencer) knowsTokenKeys() bool {
	return s.env.TokenKeys == nil || int(s.tokenKeyPolls.answered.Load()) >= len(s.env.Log().Sequencers)/2
}

// submitUpdates implements protocol.SubmitUpdates, and so protocol.Submit.
func (l *leader) submitUpdates(ctx context.Context, updates *protocol.Submission) (*protocol.Verdicts, error) {
	switch {
	case len(updates.TokenKeys) > 0 && !l.knowsTokenKeys():
		return nil, errTokenKeysUnheard
	case slices.ContainsFunc(updates.TokenKeys, l.env.TokenKeys.Drops):
		return nil, api.Errorf(api.Unauthenticated, "a write was authorised by a token key that has been dropped")
	}
	return l.submit(ctx, updates)
}
