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
	Host  host.Host
	table peer.Table
	timer peer.Timer
}

// Choose returns the first of some nodes that is not clearly slower than another. It returns to
// those that were tried only when there is no other, and then to the one that was tried longest ago.
func (p *Peers) Choose(nodes, tried []string) string {
	for ; ; tried = tried[1:] {
		chosen := p.table.Choose(p.Host.Uptime(), p.timer.Usual(), func(yield func(string) bool) {
			for _, node := range nodes {
				if !slices.Contains(tried, node) && !yield(node) {
					return
				}
			}
		})
		if chosen != "" || len(tried) == 0 {
			return chosen
		}
	}
}

// Slower reports whether a node has failed, or is expected to take longer than limit.
func (p *Peers) Slower(node string, limit time.Duration) bool {
	return p.table.Expected(node, p.Host.Uptime()) > limit
}

// Time makes a call that a lookup waits for, and notes how long the node took over it.
func (p *Peers) Time(ctx context.Context, node string, call func() error) error {
	began := p.Host.Uptime()
	timed := p.table.Begin(node, began)
	err := call()
	timed.End(p.Host.Uptime(), outcome(ctx, err))
	if err == nil {
		p.timer.Measure(p.Host.Uptime() - began)
	}
	return err
}

// Judge notes how any other call went, and returns its error.
func (p *Peers) Judge(ctx context.Context, node string, err error) error {
	p.table.Report(node, p.Host.Uptime(), outcome(ctx, err))
	return err
}

func outcome(ctx context.Context, err error) peer.Outcome {
	switch {
	case err != nil && ctx.Err() != nil:
		return peer.Abandoned
	case api.Is(err, api.Behind): // a node, unlike a phone, asks only for heads that exist
		return peer.Failed
	}
	return peer.OutcomeOf(err)
}

// AnyWait makes Avoid pass over only the nodes that have failed.
const AnyWait = time.Hour

// Avoid is Slower for a caller that sends no probes of its own, so it says no now and then.
func (p *Peers) Avoid(node string, limit time.Duration) bool {
	return p.table.Avoid(node, p.Host.Uptime(), limit)
}

// CallBest makes the call on one node after another, as peers chooses, until one answers or refuses
// for good, or each has been tried.
func (m Method[Q, A]) CallBest(ctx context.Context, net Network, peers *Peers, nodes []string, q *Q, limit time.Duration) (a *A, err error) {
	err = api.Errorf(api.Unavailable, "no node answers %s", m.Name)
	for tried := []string(nil); len(tried) < len(nodes) && ctx.Err() == nil && api.AsError(err).Code.Temporary(); {
		node := peers.Choose(nodes, tried)
		a, err = m.Call(ctx, net, node, q, limit)
		if peers.Judge(ctx, node, err) == nil {
			return a, nil
		}
		tried = append(tried, node)
	}
	return nil, err
}
