// Package cell lets a server read the whole prefix tree, at any entry, although it holds only a part.
// A replica asks the peers in its cell, and borrows from another cell when one is slow or down.
// A lookup server asks other lookup servers, and never a replica.
package cell

import (
	"slices"
	"sync/atomic"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
)

// Place is where a replica or a lookup server stands in one layout.
type Place struct {
	Cluster *layout.Cluster
	Log     *layout.Log
	Self    *layout.Node
	// Cells has the replica's own cell first, and then the others in the order in which it
	// borrows from them. Each cell starts with its neighbour, which spreads the borrowing.
	// Those of its own region come before the rest, and within each part lookup cells and other cells each prefer their like.
	Cells []*layout.Cell
}

// Own returns the replica's cell, or the one that a lookup server follows.
func (p *Place) Own() *layout.Cell { return p.Cells[0] }

// AtHome reports whether a cell is in the server's own region.
func (p *Place) AtHome(c *layout.Cell) bool { return c.Region() == p.Self.Region }

// Holders returns a partition's holder in each cell, in the order of Cells.
func (p *Place) Holders(partition epoch.Partition) []*layout.Node {
	return layout.HoldersIn(p.Cells, partition)
}

// HolderNames names the nodes that Holders returns.
func (p *Place) HolderNames(partition epoch.Partition) []string {
	return layout.Names(p.Holders(partition))
}

// inOwnOrder takes cells in the order of Cells. Each replica of a lookup cell turns the others of its kind and region by its own
// number. So the calls that a slow or dead keeper loses are divided among all its counterparts, which also take its lookups.
func (p *Place) inOwnOrder(cells []*layout.Cell) []*layout.Cell {
	if !p.Own().Lookups {
		return cells
	}
	alike := min(p.Stripe().Count, len(cells))
	if alike < 3 {
		return cells
	}
	first := 1 + max(slices.Index(p.Own().Replicas, p.Self), 0)%(alike-1)
	return slices.Concat(cells[:1], cells[first:alike], cells[1:first], cells[alike:])
}

// Votes reports whether the replica's cell pulls from the sequencers and reports to them.
func (p *Place) Votes() bool { return p.Self.Role == layout.Replica && p.Own().Upstream == "" }

// counterpartCells is how many of another log's cells one replica may ask.
const counterpartCells = 4

// Anchor returns the partition whose holders the server asks when any replica of a cell would do.
// A replica's is one of its own, and the lookup servers are spread evenly over all.
func (p *Place) Anchor() epoch.Partition {
	if i := slices.Index(p.Log.Lookups, p.Self); i >= 0 {
		return epoch.Partition(i * p.Log.PartitionBits.All().Len() / len(p.Log.Lookups))
	}
	return p.Self.Partitions.First
}

// Counterparts names a few replicas of another log, which may be nil. The first is the one whose
// place there is most like this one.
func (p *Place) Counterparts(other *layout.Log) (names []string) {
	if other == nil || len(other.Cells) == 0 {
		return nil
	}
	place := max(slices.Index(p.Own().Replicas, p.Self), slices.Index(p.Log.Lookups, p.Self))
	cells := other.Sample(slices.Index(p.Log.Cells, p.Own()), counterpartCells)
	if i := slices.IndexFunc(other.Cells, p.AtHome); i >= 0 && !slices.ContainsFunc(cells, p.AtHome) {
		cells[0] = other.Cells[i]
	}
	for _, c := range layout.HomeFirst(cells, p.AtHome) {
		names = append(names, c.Replicas[place%len(c.Replicas)].Name)
	}
	return names
}

// Locator finds a replica's Place in the layout now in force.
type Locator struct {
	env  *role.Env
	last atomic.Pointer[Place]
}

// Locate returns a Locator, or nil if the layout has no such replica.
func Locate(env *role.Env) *Locator {
	l := &Locator{env: env}
	if l.Place() == nil {
		return nil
	}
	return l
}

// Place returns the replica's place. One that was removed from the layout keeps its last.
func (l *Locator) Place() *Place {
	cluster, last := l.env.Layout(), l.last.Load()
	if last != nil && last.Cluster == cluster {
		return last
	}
	log := cluster.Log(l.env.Self.Log)
	if log == nil {
		return last
	}
	self, own := cluster.Node(l.env.Self.Name), slices.Index(log.Cells, log.CellOf(l.env.Self.Name))
	if slices.Contains(log.Lookups, self) && len(log.Cells) > 0 {
		own = slices.Index(log.Cells, log.CellFollowedBy(self))
	}
	if own < 0 {
		return last
	}
	place := &Place{cluster, log, self, nil}
	alike := func(c *layout.Cell) bool { return c.Lookups == log.Cells[own].Lookups }
	place.Cells = layout.HomeFirst(layout.HomeFirst(slices.Concat(log.Cells[own:], log.Cells[:own]), alike), place.AtHome)
	l.last.Store(place)
	return place
}
