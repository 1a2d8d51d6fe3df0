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
	// Spills sends the calls to the next tier while that is much quicker than all of these nodes.
	Spills bool
}

// Choose returns an empty share for a node of the first tier that has one which is up and has not been tried.
// So however slow or full a tier is, its load stays off the tiers behind it, unless it spills. Failing that, Choose
// returns to the node that was tried longest ago. Some tier must have a node.
func (p *Peers) Choose(tried []string, tiers ...Tier) Share {
	for now := p.Host.Monotonic(); ; tried = tried[1:] {
		for _, evenSilent := range [...]bool{false, true} {
			for i, t := range tiers {
				preferred := i < len(tiers)-1
				node, spilt := "", false
				if t.Spills && preferred && !evenSilent {
					node, spilt = p.spill(now, t.Nodes, tiers[i+1].Nodes, tried)
				}
				if !spilt {
					node = p.chooseIn(now, t, tried, preferred && !evenSilent)
				}
				if node != "" {
					return Share{Node: node, Class: t.Class, Preferred: preferred, Spills: tiers[0].Spills}
				}
			}
		}
	}
}

// A tier spills while each of its nodes takes spillAfter, and spillRatio times as long as the best of the next tier's first
// few. So tiers that are all busy keep their calls.
const (
	spillAfter    = 40 * time.Millisecond
	spillRatio    = 2
	spillCompared = 4
)

// spill reports whether a tier's calls go to the next tier just now. It then also returns any node that is due a probe.
func (p *Peers) spill(now time.Duration, nodes, next, tried []string) (probed string, spilt bool) {
	own := p.leastWait(now, nodes, tried, nil)
	if own <= spillAfter {
		return "", false
	}
	limit := spillAfter + spillRatio*p.leastWait(now, next, tried, nodes)
	if own <= limit {
		return "", false
	}
	for _, node := range nodes {
		if len(tried) == 0 && !p.isDistant(node) && p.table.DueProbe(node, now) { // a hedge or a retry is too late to be a probe
			return node, true
		}
	}
	return "", true
}

// leastWait returns the least that a call would take at the first few near nodes which are in neither list, or AnyWait if none is up.
func (p *Peers) leastWait(now time.Duration, nodes, tried, excluded []string) time.Duration {
	least, up := AnyWait, 0
	for _, node := range nodes {
		if up == spillCompared || least <= spillAfter {
			break
		}
		if slices.Contains(tried, node) || slices.Contains(excluded, node) || p.isDistant(node) {
			continue
		}
		if wait := p.table.Lately(node, now); wait < AnyWait {
			least, up = min(least, wait), up+1
		}
	}
	return least
}

func (p *Peers) isDistant(node string) bool { return p.Distant != nil && p.Distant(node) }

// Lags is Slower for a node whose calls are hedged, and so are given up long before any shows how slow it is.
func (p *Peers) Lags(node string, limit time.Duration) bool {
	return p.table.Lately(node, p.Host.Monotonic()) > limit
}

// Late notes that a node lacks heads which others have.
func (p *Peers) Late(node string) { p.table.Late(node, p.Host.Monotonic()) }

// hungAfter is more than a node that is merely full is expected to take, and less than one that is late.
const hungAfter = 1500 * time.Millisecond

// chooseIn returns the best of a tier's nodes that have not been tried, or "". A node that is well and has a free
// place goes before one that has none. If onlyUp is set, a tier whose nodes are all silent or hung gets only probes.
func (p *Peers) chooseIn(now time.Duration, t Tier, tried []string, onlyUp bool) string {
	untried := func(node string) bool { return !slices.Contains(tried, node) }
	hung := func(node string) bool { return p.table.Lately(node, now) > hungAfter }
	up := func(node string) bool {
		return untried(node) && !t.Class.window(p.Host, node).silent.Load() && !hung(node)
	}
	if onlyUp && !slices.ContainsFunc(t.Nodes, up) {
		for _, node := range t.Nodes {
			if untried(node) && (!hung(node) || len(tried) == 0 && p.table.DueProbe(node, now)) {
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
	if t.Class == nil || t.Class.Timed {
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
