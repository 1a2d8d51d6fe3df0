package rpc

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/peer"
)

// Peers is package peer on a node's clock: it chooses among nodes that can all answer a call.
type Peers struct {
	Host host.Host
	// Distant, if it is set, reports whether a node is in another region. Within a tier, such a node is asked only when no nearer one is well.
	Distant func(node string) bool
	table   peer.Table
	timer   peer.Timer
}

// Tier is nodes that can all answer a call, the preferred first, and the class of the calls to them, if any.
type Tier struct {
	Nodes []string
	Class *Class
	// Warm says that only the first node caches what the calls need, so it keeps them until it is far slower than the rest.
	Warm bool
}

// Choose returns an empty share for a node of the first tier that has one which is up and has not been tried.
// So however slow or full a tier is, its load stays off the tiers behind it. Failing that, Choose
// returns to the node that was tried longest ago. If no tier has a node, as after a change of layout, the share has none either.
func (p *Peers) Choose(tried []string, tiers ...Tier) Share {
	for now := p.Host.Monotonic(); ; tried = tried[1:] {
		for _, evenSilent := range [...]bool{false, true} {
			for i, t := range tiers {
				preferred := i < len(tiers)-1
				if node := p.chooseIn(now, t, tried, preferred && !evenSilent); node != "" {
					return Share{Node: node, Class: t.Class, Preferred: preferred, tier: i}
				}
			}
		}
		if len(tried) == 0 {
			return Share{}
		}
	}
}

// SilentAfter is how long a node that has calls must answer none of them, to be taken for hung and not for busy.
const SilentAfter = 250 * time.Millisecond

// Silent reports whether a node has answered nothing for SilentAfter, although it has had timed calls.
func (p *Peers) Silent(node string) bool {
	return p.table.Silence(node, p.Host.Monotonic()) >= SilentAfter
}

// Heard reports whether a node has ended any call within SilentAfter.
func (p *Peers) Heard(node string) bool { return p.table.Quiet(node, p.Host.Monotonic()) < SilentAfter }

// Late notes that a node lacks heads which others have.
func (p *Peers) Late(node string) { p.table.Late(node, p.Host.Monotonic()) }

// hungAfter is more than a node that is merely full is expected to take, and less than one that is late.
const hungAfter = 1500 * time.Millisecond

// chooseIn returns the best of a tier's nodes that have not been tried, or "". A node that is well and has a free
// place goes before one that has none. If onlyUp is set, a tier whose nodes are all silent or hung gets only probes.
func (p *Peers) chooseIn(now time.Duration, t Tier, tried []string, onlyUp bool) string {
	untried := func(node string) bool { return !slices.Contains(tried, node) }
	hung := func(node string) bool {
		return p.table.Lately(node, now) > hungAfter && !p.table.FailedLongAgo(node, now)
	}
	up := func(node string) bool {
		return untried(node) && !t.Class.window(p.Host, node).silent.Load() && !hung(node)
	}
	if onlyUp && !slices.ContainsFunc(t.Nodes, up) {
		for _, node := range t.Nodes {
			if untried(node) && (p.table.Lately(node, now) <= hungAfter || len(tried) == 0 && p.table.DueProbe(node, now)) {
				return node
			}
		}
		return ""
	}
	if p.Distant != nil && slices.ContainsFunc(t.Nodes, p.Distant) {
		t.Nodes = p.table.Nearest(now, slices.DeleteFunc(slices.Clone(t.Nodes), func(node string) bool { return !untried(node) }), p.Distant)
	}
	// The first node with room stays a candidate even if another call now takes its last place, so there always is one.
	first := slices.IndexFunc(t.Nodes, func(node string) bool { return untried(node) && p.hasRoom(t.Class, node) && !p.table.Failed(node) })
	candidates := func(yield func(string) bool) {
		for i, node := range t.Nodes {
			if untried(node) && (first < 0 || i == first || p.hasRoom(t.Class, node)) && !yield(node) {
				return
			}
		}
	}
	switch {
	case t.Warm:
		return p.table.ChooseWarm(now, p.timer.Usual(), candidates)
	case t.Class == nil || t.Class.Timed:
		return p.table.Choose(now, p.timer.Usual(), candidates)
	}
	return p.table.ChooseForBulk(now, p.timer.Usual(), candidates)
}

func (p *Peers) hasRoom(c *Class, node string) bool {
	return c == nil || c.window(p.Host, node).taken.Load() < int64(c.Calls)
}

// Slower reports whether a node has failed, or is expected to take longer than limit.
func (p *Peers) Slower(node string, limit time.Duration) bool {
	return p.table.Expected(node, p.Host.Monotonic()) > limit
}

// Time makes a call that a lookup waits for, and notes how long the node took over it.
func (p *Peers) Time(ctx context.Context, node string, call func() error) error {
	began := p.Host.Monotonic()
	timed := p.table.Begin(node, began)
	err := call()
	timed.End(p.Host.Monotonic(), outcome(ctx, err))
	if err == nil {
		p.timer.Measure(p.Host.Monotonic() - began)
	}
	return err
}

// Judge notes how any other call went, and returns its error.
func (p *Peers) Judge(ctx context.Context, node string, err error) error {
	p.table.Report(node, p.Host.Monotonic(), outcome(ctx, err))
	return err
}

func outcome(ctx context.Context, err error) peer.Outcome {
	switch {
	case err != nil && ctx.Err() != nil:
		return peer.Abandoned
	case api.ReasonOf(err) == api.NotHeld: // it is well, but must not seem quick
		return peer.Busy
	case api.Is(err, api.Behind): // a node, unlike a phone, asks only for heads that exist
		return peer.Failed
	}
	return peer.OutcomeOf(err)
}

// AnyWait makes Avoid pass over only the nodes that have failed.
const AnyWait = time.Hour

// Avoid is Slower for a caller that sends no probes of its own, so it says no now and then.
func (p *Peers) Avoid(node string, limit time.Duration) bool {
	return p.table.Avoid(node, p.Host.Monotonic(), limit)
}
