package follow

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/layout"
)

// source is a sequencer, a lookup server or a cell.
type source struct {
	sequencer, server *layout.Node
	cell              *layout.Cell
}

// node returns the source, unless that is a cell.
func (s source) node() *layout.Node { return cmp.Or(s.sequencer, s.server) }

// patchwork stands for the best holder of each range, of whichever cell. It serves when every cell lacks a replica.
var patchwork = source{cell: new(layout.Cell)}

// is compares sources that may be of different layouts.
func (s source) is(other source) bool {
	return s.cell != nil && other.cell != nil && s.cell.Name == other.cell.Name ||
		s.node() != nil && other.node() != nil && s.node().Name == other.node().Name
}

// sources lists where a store's feed may come from. A lookup server that forwards the feed takes it from its own window, to pull it only once.
// A voting replica needs no patchwork, since it repairs itself from any holders if the sequencers cannot help.
func (l *life) sources() []source {
	place, sources := l.Place(), l.upstreams()
	if _, forwards := place.Log.FeedParents(place.Self); forwards {
		sources = slices.Insert(sources, 0, source{server: place.Self})
	}
	if _, cells := l.above(); !place.Votes() && len(cells) > 1 && slices.ContainsFunc(cells, func(c *layout.Cell) bool { return len(c.Holders(l.pulled)) > 1 }) {
		sources = append(sources, patchwork)
	}
	return sources
}

// upstreams lists the sequencers for a voting replica, for a lookup server that has no parents to list, and for a few lookup cells. Then it lists the cells,
// which keep a longer feed and outlive the sequencers once the log is sealed. Through a cell, each head waits for the slowest of its replicas.
//
// Raft has already brought each write to a region's sequencer, so the sources of the server's own region come first.
// A voter still asks every sequencer before any cell, since its vote must not wait for another's.
func (f *Follower) upstreams() (sources []source) {
	place := f.Place()
	parents, _ := place.Log.FeedParents(place.Self)
	for _, parent := range parents {
		sources = append(sources, source{server: parent})
	}
	if place.Votes() || place.Self.Role == layout.Lookup && len(parents) == 0 || place.Self.Role == layout.Replica && place.Log.PullsDirectly(place.Own()) {
		for _, sequencer := range f.sequencers() {
			sources = append(sources, source{sequencer: sequencer})
		}
	}
	_, cells := f.above()
	for _, other := range cells {
		sources = append(sources, source{cell: other})
	}
	return layout.HomeFirst(sources, func(s source) bool {
		if s.cell == nil {
			return s.node().Region == place.Self.Region
		}
		return !place.Votes() && place.AtHome(s.cell)
	})
}

// sequencers orders them so that they share out the sending. Each voting cell has one of its own, so
// no head waits for any one of them. The leader also sends every write to its followers, so it
// gets a cell only if they are too few, and none of the read tier.
func (f *Follower) sequencers() []*layout.Node {
	place := f.Place()
	all := place.Log.Sequencers
	if len(all) == 0 { // a sealed log needs none
		return nil
	}
	all = rotate(all, f.leader.Place(len(all))+1)
	followers, leader := all[:len(all)-1], all[len(all)-1]
	turn := slices.Index(layout.In(place.Self.Region, place.Log.Lookups), place.Self)
	if place.Votes() {
		turn = slices.Index(place.Log.VotingCells(), place.Own()) % len(all)
	} else if turn < 0 {
		turn = max(slices.Index(layout.ReplicasOf(place.Log.LookupCells()), place.Self), 0)
	}
	if len(followers) == 0 || place.Votes() && turn == len(followers) {
		return append([]*layout.Node{leader}, followers...)
	}
	return append(rotate(followers, turn), leader)
}

func rotate[T any](list []T, by int) []T {
	return slices.Concat(list[by%len(list):], list[:by%len(list)])
}
