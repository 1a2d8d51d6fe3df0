package rpc_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const ms = time.Millisecond

// behaviour is how a node meets every call. The zero one answers at once.
type behaviour struct {
	takes time.Duration
	err   error
}

var hangs = behaviour{takes: time.Hour}

// caller asks nodes whose names are single letters, in simulated time.
type caller struct {
	*sim.World
	peers       rpc.Peers
	nodes       map[string]behaviour
	asked       string
	active, top map[string]int // calls in progress, now and at most
}

func newCaller(t *testing.T, nodes map[string]behaviour) *caller {
	w := sim.New(t, 1)
	return &caller{World: w, peers: rpc.Peers{Host: w.Operator.Host}, nodes: nodes, active: map[string]int{}, top: map[string]int{}}
}

func tier(nodes string, class *rpc.Class) rpc.Tier {
	return rpc.Tier{Nodes: strings.Split(nodes, ""), Class: class}
}

func (c *caller) ask(hedge bool, tiers ...rpc.Tier) error {
	return c.peers.Scatter(context.Background(), rpc.Job{
		Patience: rpc.Patience{400 * ms, 400 * ms}, Hedge: hedge, Call: c.call,
		Split: func(_ []int, tried []string) []rpc.Share { return []rpc.Share{c.peers.Choose(tried, tiers...)} },
	})
}

func (c *caller) call(ctx context.Context, s *rpc.Share, limit time.Duration) error {
	c.asked += s.Node
	c.active[s.Node]++
	c.top[s.Node] = max(c.top[s.Node], c.active[s.Node])
	defer func() { c.active[s.Node]-- }()
	b := c.nodes[s.Node]
	if err := host.Sleep(ctx, c.Operator.Host, min(b.takes, limit)); err != nil {
		return err
	}
	if b.takes > limit {
		return host.ErrTimeout
	}
	return b.err
}

// crowd makes n calls at once, and returns how many were refused as overloaded.
func (c *caller) crowd(n int, ask func() error) (refused int) {
	_ = host.Each(c.Operator.Host, n, n, func(int) error {
		if api.Is(ask(), api.Overloaded) {
			refused++
		}
		return nil
	})
	return refused
}

// Each job has two attempts. The nodes a, b and c fail alike, and z is the tier behind them.
func TestWhatFollowsEachFailure(t *testing.T) {
	down := api.Errorf(api.Unavailable, "loading")
	for name, test := range map[string]struct {
		behaviour
		asked string
	}{
		"an answer":          {behaviour{}, "a"},
		"a lasting refusal":  {behaviour{err: api.Errorf(api.NotFound, "none")}, "a"},
		"overload":           {behaviour{err: api.Errorf(api.Overloaded, "busy")}, "a"},
		"no leader":          {behaviour{err: api.ErrLeaderless}, "a"},
		"behind":             {behaviour{err: api.Errorf(api.Behind, "late")}, "ab"},
		"silence":            {hangs, "ab"},
		"slowly unavailable": {behaviour{300 * ms, down}, "ab"},
		"unavailable":        {behaviour{err: down}, "abcz"},
		"not held":           {behaviour{300 * ms, api.NotHeld.Refusal("")}, "abcz"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCaller(t, map[string]behaviour{"a": test.behaviour, "b": test.behaviour, "c": test.behaviour})
			err := c.ask(false, tier("abc", &rpc.Class{Calls: 1}), tier("z", &rpc.Class{Calls: 1}))
			if answered := test.behaviour == (behaviour{}) || strings.HasSuffix(test.asked, "z"); c.asked != test.asked || answered != (err == nil) {
				t.Errorf("it asked %q, and returned %v", c.asked, err)
			}
		})
	}
}

func TestAJammedRangeHoldsOnlyItsOwnPlaces(t *testing.T) {
	slow := behaviour{takes: 300 * ms}
	c := newCaller(t, map[string]behaviour{"a": slow, "b": slow})
	jammed, other := &rpc.Class{Calls: 4, Queue: 2, Wait: time.Second}, &rpc.Class{Calls: 1}
	c.Operator.Host.Go(func() {
		c.Sleep(ms)
		if waiting := 100 - jammed.Refused.Load(); waiting > 2*(4+2) || c.top["a"] != 4 || c.top["b"] != 4 {
			t.Errorf("%d requests wait, and the calls in progress are %v", waiting, c.top)
		}
		if err := c.ask(false, tier("cd", jammed)); err != nil {
			t.Errorf("another range: %v", err)
		}
		if err := c.ask(false, tier("ab", other)); err != nil {
			t.Errorf("another class: %v", err)
		}
	})
	refused := c.crowd(100, func() error { return c.ask(false, tier("ab", jammed), tier("z", other)) })
	if refused < 100-2*(4+2) || refused >= 100-2*4 || strings.Contains(c.asked, "z") {
		t.Errorf("%d were refused, after the calls %s", refused, c.asked)
	}
	if refused := c.crowd(8, func() error { return c.ask(false, tier("ab", jammed)) }); refused > 0 {
		t.Errorf("%d places were never given back", refused)
	}
}

func TestASilentTierGetsOnlyProbesUntilItIsBack(t *testing.T) {
	c := newCaller(t, map[string]behaviour{"a": hangs})
	tiers := []rpc.Tier{tier("a", &rpc.Class{Calls: 9, Timed: true}), tier("z", &rpc.Class{Calls: 9, Timed: true})}
	askFor := func(span time.Duration) (slow int) {
		c.asked = ""
		for end := c.Elapsed() + span; c.Elapsed() < end; c.Sleep(10 * ms) {
			began := c.Elapsed()
			if err := c.ask(true, tiers...); err != nil || c.Elapsed()-began > 100*ms {
				slow++
			}
		}
		return slow
	}
	if slow := askFor(5 * time.Second); slow != 1 || strings.Count(c.asked, "a") > 6 {
		t.Errorf("%d calls were slow, of %s", slow, c.asked)
	}
	delete(c.nodes, "a")
	askFor(3 * time.Second)
	if askFor(time.Second); strings.Contains(c.asked, "z") {
		t.Errorf("with the tier back, the calls were %s", c.asked)
	}
}

func TestAHedgeStaysInItsTier(t *testing.T) {
	c := newCaller(t, map[string]behaviour{"a": {takes: 300 * ms}, "c": {takes: 300 * ms}})
	near, far := &rpc.Class{Calls: 1, Timed: true}, tier("z", &rpc.Class{Calls: 1, Timed: true})
	if err := c.ask(true, tier("ab", near), far); err != nil || c.asked != "ab" || c.Elapsed() > 100*ms || c.active["a"] > 0 {
		t.Errorf("it asked %q, left %v, and returned %v after %v", c.asked, c.active, err, c.Elapsed())
	}
	if err := c.ask(true, tier("c", near), far); err != nil || c.asked != "abc" {
		t.Errorf("it asked %q, and returned %v", c.asked, err)
	}
}

func TestAHedgeLeavesItsTierOnlyAfterALastingSilence(t *testing.T) {
	for takes, asked := range map[time.Duration]string{80 * ms: "a", time.Hour: "az"} {
		c, class := newCaller(t, map[string]behaviour{"a": {takes: takes}}), &rpc.Class{Calls: 1, Timed: true}
		if err := c.ask(true, tier("a", class), tier("z", class)); err != nil || c.asked != asked || c.Elapsed() > 300*ms {
			t.Errorf("it asked %q, and returned %v after %v", c.asked, err, c.Elapsed())
		}
	}
}

// Without a budget, each of these calls would be made three or four times.
func TestHedgesAndRetriesAddLittleWhenEveryNodeIsSlow(t *testing.T) {
	const calls = 20_000
	c := newCaller(t, map[string]behaviour{"a": hangs, "b": hangs, "c": hangs})
	class := &rpc.Class{Calls: 500, Timed: true}
	for range calls / 500 {
		c.crowd(500, func() error { return c.ask(true, tier("abc", class)) })
	}
	if len(c.asked) <= calls || len(c.asked) > calls*115/100 {
		t.Errorf("%d requests made %d calls", calls, len(c.asked))
	}
}

// The caller reuses a request's memory once Scatter has returned. This runs in real time, for the race detector.
func TestNoHedgeOutlivesItsScatter(t *testing.T) {
	peers := rpc.Peers{Host: host.OS{}}
	err := host.Each(peers.Host, 400, 40, func(i int) error {
		var active atomic.Int64
		nodes, takes := tier("ab", &rpc.Class{Calls: 1, Timed: true}), time.Duration(i%20)*ms
		err := peers.Scatter(t.Context(), rpc.Job{
			Patience: rpc.Patience{time.Hour}, Hedge: true,
			Split: func(_ []int, tried []string) []rpc.Share { return []rpc.Share{peers.Choose(tried, nodes)} },
			Call: func(ctx context.Context, _ *rpc.Share, _ time.Duration) error {
				active.Add(1)
				defer active.Add(-1)
				return host.Sleep(ctx, peers.Host, takes)
			},
		})
		if takes = 0; active.Load() > 0 {
			t.Error("a call is still in progress")
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

// A layout may change between a caller's check that a label has a holder and its call, or before the call's hedge.
func TestAJobWhoseNodesHaveLeftTheLayoutFailsAsUnavailable(t *testing.T) {
	for listed := range 2 {
		for _, hedge := range []bool{false, true} {
			c, class, splits := newCaller(t, map[string]behaviour{"a": hangs}), &rpc.Class{Calls: 4, Timed: true}, 0
			err := c.peers.Scatter(context.Background(), rpc.Job{
				Patience: rpc.Patience{400 * ms, 400 * ms}, Hedge: hedge, Call: c.call,
				Split: func(_ []int, tried []string) []rpc.Share {
					if splits++; splits <= listed {
						return []rpc.Share{c.peers.Choose(tried, tier("a", class))}
					}
					return []rpc.Share{c.peers.Choose(tried, tier("", class))}
				},
			})
			if !api.Is(err, api.Unavailable) || c.asked != "a"[:listed] {
				t.Errorf("with %d nodes at first, and hedging %v, it asked %q and gave %v", listed, hedge, c.asked, err)
			}
		}
	}
}
