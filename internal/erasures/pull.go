package erasures

import (
	"context"
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/layout"
)

// A record is never removed, and only an operator can tell it from other bytes. So a set takes a record unexamined only from a
// replica, or if most of a log's witnesses have it. Otherwise one dishonest witness could fill every keeper's disk for good.

// mostFromOnlyWitness is the size of a set, in bytes, from which a log's only witness no longer counts as such a majority.
// Every confirmed record is on the replicas too, and an operator passes on any that only the witness has left.
const mostFromOnlyWitness = 8 << 20

// Pull adds to a set the records of some keepers. A keeper is among the answers only if the set now has all its records.
// A record that only a minority of witnesses has is added if isGenuine accepts it. With a nil isGenuine, it is not fetched.
func (p Peers) Pull(ctx context.Context, into *Set, cluster *layout.Cluster, keepers []*layout.Node, isGenuine func(record []byte) bool) Answers {
	names := layout.Names(keepers)
	offers := p.each(names, func(keeper string) (*comparison, error) { return p.compare(ctx, into, keeper) })
	backers := countBackers(keepers, offers, into)
	// The fetches go one after another, so that a record which every keeper has is fetched once.
	for i, n := range keepers {
		if offers[i] == nil {
			continue
		}
		trusted := slices.DeleteFunc(into.lacking(offers[i].digests), func(d digest) bool {
			return n.Role == layout.Witness && 2*backers[offer{n.Log, d}] <= len(cluster.Log(n.Log).Witnesses)
		})
		alone := n.Role == layout.Witness && len(cluster.Log(n.Log).Witnesses) == 1
		hasRoom := func([]byte) bool { return !alone || into.size() < mostFromOnlyWitness }
		if hasRoom(nil) && p.fetch(ctx, into, n.Name, trusted, hasRoom) != nil && hasRoom(nil) {
			offers[i] = nil
		}
	}
	for i, theirs := range offers {
		if theirs == nil {
			continue
		}
		if rest := into.lacking(theirs.digests); len(rest) > 0 && (isGenuine == nil || p.fetch(ctx, into, names[i], rest, isGenuine) != nil) {
			offers[i] = nil
		}
	}
	return answersOf(names, offers)
}

// offer is a record that some of one log's witnesses have.
type offer struct {
	log    string
	record digest
}

// countBackers returns how many witnesses have each record that a set lacks.
func countBackers(keepers []*layout.Node, offers []*comparison, own *Set) map[offer]int {
	backers := map[offer]int{}
	for i, n := range keepers {
		if offers[i] == nil || n.Role != layout.Witness {
			continue
		}
		for _, d := range own.lacking(offers[i].digests) {
			backers[offer{n.Log, d}]++
		}
	}
	return backers
}

var errWrongRecord = errors.New("the keeper sent a record that was not asked for, or that no operator made")

func (p Peers) fetch(ctx context.Context, into *Set, keeper string, wanted digestList, accept func(record []byte) bool) error {
	for len(wanted) > 0 {
		page, err := fetchCall.Call(ctx, p.Net, keeper, new(wanted[:min(len(wanted), pageBytes>>8)]), pageLimit)
		if err != nil {
			return err
		}
		given := min(len(*page), len(wanted))
		if given == 0 || !slices.EqualFunc(*page, wanted[:given], func(record []byte, d digest) bool { return digestOf(record) == d && accept(record) }) {
			return errWrongRecord
		}
		if err := into.Add(*page...); err != nil {
			return err
		}
		wanted = wanted[given:]
	}
	return nil
}
