package erasures

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/host"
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

// Pull adds to a set the records of some keepers.
func (p Peers) Pull(ctx context.Context, into *Set, keepers []string) Answers {
	answers := Answers{}
	for i, theirs := range p.each(keepers, func(keeper string) (*comparison, error) { return p.compare(ctx, into, keeper) }) {
		// The fetches go one after another, so that a record which every keeper has is fetched once.
		if theirs != nil && p.fetch(ctx, into, keepers[i], into.lacking(theirs.digests)) == nil {
			answers[keepers[i]] = theirs.Standing
		}
	}
	return answers
}

// Push gives each of some keepers the records of a set that it lacks.
func (p Peers) Push(ctx context.Context, from *Set, keepers []string) Answers {
	return answersOf(keepers, p.each(keepers, func(keeper string) (*comparison, error) {
		theirs, err := p.compare(ctx, from, keeper)
		if err != nil {
			return nil, err
		}
		return theirs, p.send(ctx, from, keeper, from.beyond(theirs))
	}))
}

// Send is Push for a few new records. It does not ask what the keepers have, so its cost does not grow with their sets.
func (p Peers) Send(ctx context.Context, from *Set, keepers []string) Answers {
	_, all := from.differences(new(summary))
	return answersOf(keepers, p.each(keepers, func(keeper string) (*comparison, error) { return new(comparison), p.send(ctx, from, keeper, all) }))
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

func (p Peers) fetch(ctx context.Context, into *Set, keeper string, wanted digestList) error {
	for len(wanted) > 0 {
		page, err := fetchCall.Call(ctx, p.Net, keeper, new(wanted[:min(len(wanted), pageBytes>>8)]), pageLimit)
		if err == nil {
			err = into.Add(*page...)
		}
		if err != nil {
			return err
		}
		given := min(len(*page), len(wanted))
		if given == 0 || len(into.lacking(wanted[:given])) > 0 {
			return errNotHeld
		}
		wanted = wanted[given:]
	}
	return nil
}

func (p Peers) send(ctx context.Context, from *Set, keeper string, digests []digest) error {
	for len(digests) > 0 {
		page, err := from.page(digests)
		if err == nil {
			_, err = keepCall.Call(ctx, p.Net, keeper, (*recordList)(&page), pageLimit)
		}
		if err != nil {
			return err
		}
		digests = digests[len(page):]
	}
	return nil
}
