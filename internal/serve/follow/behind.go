package follow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A repair takes a replica out of service and loads its donors, so neither silence nor slowness starts one.
// A server whose sources have all failed it asks every replica that it could copy from for the next record.
// It is left behind only if, for some partition, one says that it cannot give that record and none gives it.
// A donor that is alive but has not said may hold the only long journal, so a replica first waits for it.

// slowDonorWait is how long it waits. That is bounded, since a donor whose disk hangs may stay alive and never say.
const slowDonorWait = time.Minute

var errLeftBehind = errors.New("no source still has the epochs that come next")

// supply is what a replica says of the record that a server needs next. A greater one outranks a lesser.
type supply uint8

const (
	unknown supply = iota // it was silent or busy, or is no further itself
	lacks
	awaited // it is known to be alive and further on, but was silent or busy
	has
)

// offer is one replica's supply, for the partitions that it holds.
type offer struct {
	node *layout.Node
	supply
}

// chooseJournals returns replicas whose journals together continue a range, or else nil and whether only a copy can.
func chooseJournals(held epoch.Range, offers []offer) (from *layout.Cell, leftBehind bool) {
	from, whole := new(layout.Cell), true
	for p := held.First; p < held.End; {
		var best offer
		for _, o := range offers {
			if o.node.Partitions.Contains(p) && o.supply > best.supply {
				best = o
			}
		}
		if best.supply != has {
			p, whole, leftBehind = p+1, false, leftBehind || best.supply == lacks
			continue
		}
		part := *best.node
		part.Partitions = part.Partitions.Overlap(epoch.Range{First: p, End: held.End})
		from.Replicas, p = append(from.Replicas, &part), part.Partitions.End
	}
	if !whole {
		return nil, leftBehind
	}
	return from, false
}

// checkLeftBehind fails if only a copy can take the store further. No cell need say so: each may lack
// a replica, or the data may all be with replicas that are no source.
func (p *puller) checkLeftBehind(ctx context.Context) error {
	now, place := p.env.Host.Uptime(), p.Place()
	stalled := p.files != nil && now-p.progressed > stalledPeriods*place.Log.Period
	stranded := stalled && (p.outrun || len(place.Log.Sequencers) == 0 || p.store.Cursor().Heads == 0)
	if !p.trimmed && !stranded || now < p.nextLook {
		return nil
	}
	defer func() { p.nextLook = p.env.Host.Uptime() + time.Second }()
	extended, forked := p.audit(ctx)
	// A proof takes a replica that serves, which after a cold start may be waiting for this one.
	// So a replica does without, and its copy makes the same check before it changes anything.
	if p.broken = p.broken || forked; forked || p.files == nil && !extended {
		return nil
	}
	donors, reached := p.donorsAhead(ctx)
	silence := unknown
	if p.files != nil && len(donors) > 0 && p.store.Cursor().Heads > 0 { // they have all just answered; an empty replica loses nothing by a copy
		if p.donorsFound = cmp.Or(p.donorsFound, now); now-p.donorsFound < slowDonorWait {
			silence = awaited
		}
	}
	switch from, leftBehind := chooseJournals(p.pulled, p.askJournals(ctx, donors, silence)); {
	case leftBehind:
		return errLeftBehind
	case from != nil:
		return p.catchUpFrom(ctx, source{cell: from}, reached)
	}
	return nil
}

// donorsAhead returns the replicas to ask, and a size that they have reached. For a replica there are none
// unless they hold all its partitions at a later head.
func (p *puller) donorsAhead(ctx context.Context) ([]*layout.Node, kt.Size) {
	heads := p.store.Cursor().Heads
	if p.files == nil {
		_, cells := p.above()
		return layout.ReplicasOf(cells), heads + 1
	}
	donors, reached := store.Donors{Host: p.env.Host, Net: p.env.Net}.Ahead(ctx, p.donors(), p.pulled, heads)
	if len(donors) == 0 {
		p.sample++
	}
	return donors, reached
}

// askJournals gives the supply silence to each donor that does not say whether it has the next record.
func (p *puller) askJournals(ctx context.Context, donors []*layout.Node, silence supply) []offer {
	donors = slices.DeleteFunc(slices.Clone(donors), func(n *layout.Node) bool { return n.Partitions.Overlap(p.pulled).Len() <= 0 })
	offers, after := make([]offer, len(donors)), p.store.Cursor()
	_ = host.Each(p.env.Host, len(donors), len(donors), func(i int) error { // each offer has its outcome
		offers[i] = offer{donors[i], silence}
		request := protocol.PullRequest{After: after, Range: donors[i].Partitions.Overlap(p.pulled).First.Range()}
		switch feed, err := protocol.Pull.Call(rpc.WhileHeard(ctx, longestPull), p.env.Net, donors[i].Name, &request, pullLimit); {
		case err == nil && len(feed.Epochs)+len(feed.Heads) > 0:
			offers[i].supply = has
		case err != nil && rpc.Answered(err) && !api.Is(err, api.Overloaded): // it has trimmed that, or has only files to copy
			offers[i].supply = lacks
		}
		return nil
	})
	return offers
}

// catchUpFrom pulls from some replicas until the store has a size, or they bring nothing more.
func (p *puller) catchUpFrom(ctx context.Context, from source, size kt.Size) error {
	for before := p.store.Cursor(); before.Heads < size; before = p.store.Cursor() {
		request := p.request()
		feed, err := p.pull(ctx, from, request)
		if err != nil {
			return nil // the usual sources are tried again
		}
		if err := p.take(from, request, feed); err != nil && !isSourcesFault(err) {
			return err
		} else if p.store.Cursor() == before {
			break
		}
	}
	return nil
}
