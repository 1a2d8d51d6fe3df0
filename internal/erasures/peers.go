package erasures

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const (
	compareLimit = 3 * time.Second
	pageLimit    = 5 * time.Second
	callsAtOnce  = 64
)

// Peers is how an operator or a keeper exchanges records with keepers. A keeper that fails is left out of the answers.
type Peers struct {
	Host host.Host
	Net  rpc.Network
}

// Push gives each of some keepers the records of a set that it lacks.
func (p Peers) Push(ctx context.Context, from *Set, keepers []string) Answers {
	return answersOf(keepers, p.each(keepers, func(keeper string) (*comparison, error) {
		theirs, err := p.compare(ctx, from, keeper)
		if err != nil {
			return nil, err
		}
		_, err = p.send(ctx, from, keeper, from.beyond(theirs))
		return theirs, err
	}))
}

// Send is Push for a few new records. It does not ask what the keepers have, so its cost does not grow with their sets.
func (p Peers) Send(ctx context.Context, from *Set, keepers []string) Answers {
	_, all := from.differences(new(summary))
	return answersOf(keepers, p.each(keepers, func(keeper string) (*comparison, error) {
		standing, err := p.send(ctx, from, keeper, all)
		return &comparison{Standing: standing}, err
	}))
}

// Give is Peers.Push or Peers.Send.
type Give func(ctx context.Context, from *Set, keepers []string) Answers

// Confirm gives a set to every keeper, and returns the names of those that keep it from being confirmed.
//
// A keeper that is emptied after its answer could refill from a peer which the set has yet to reach. So Confirm gives
// the set twice, and counts only the keepers that did not restart in between. Those all held it at one moment.
func Confirm(ctx context.Context, cluster *layout.Cluster, from *Set, give Give) (missing []string) {
	keepers := layout.Names(Keepers(cluster))
	first := give(ctx, from, keepers)
	second := give(ctx, from, slices.DeleteFunc(keepers, func(name string) bool { _, answered := first[name]; return !answered }))
	maps.DeleteFunc(second, func(name string, s Standing) bool { return s.incarnation != first[name].incarnation })
	return second.Missing(cluster)
}

// each calls the keepers side by side. It returns nil for one that failed.
func (p Peers) each(keepers []string, call func(keeper string) (*comparison, error)) []*comparison {
	results := make([]*comparison, len(keepers))
	_ = host.Each(p.Host, len(keepers), callsAtOnce, func(i int) error { // no job fails
		if result, err := call(keepers[i]); err == nil {
			results[i] = result
		}
		return nil
	})
	return results
}

func answersOf(keepers []string, results []*comparison) Answers {
	answers := Answers{}
	for i, result := range results {
		if result != nil {
			answers[keepers[i]] = result.Standing
		}
	}
	return answers
}

func (p Peers) compare(ctx context.Context, own *Set, keeper string) (*comparison, error) {
	return compareCall.Call(ctx, p.Net, keeper, own.summarise(), compareLimit)
}

// send returns the keeper's standing at the first page.
func (p Peers) send(ctx context.Context, from *Set, keeper string, digests []digest) (first Standing, _ error) {
	for len(digests) > 0 {
		page, err := from.page(digests)
		if err != nil {
			return first, err
		}
		standing, err := keepCall.Call(ctx, p.Net, keeper, (*recordList)(&page), pageLimit)
		if err != nil {
			return first, err
		}
		first, digests = cmp.Or(first, *standing), digests[len(page):]
	}
	return first, nil
}
