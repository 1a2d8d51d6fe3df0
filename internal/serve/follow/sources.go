package follow

import (
	"slices"

	"keyferry.example/keyferry/internal/layout"
)

// source is a sequencer or a cell.
type source struct {
	sequencer *layout.Node
	cell      *layout.Cell
}

// patchwork stands for the best holder of each range, of whichever cell. It serves when every cell lacks a replica.
var patchwork = source{cell: new(layout.Cell)}

// is compares sources that may be of different layouts.
func (s source) is(other source) bool {
	return s.cell != nil && other.cell != nil && s.cell.Name == other.cell.Name ||
		s.sequencer != nil && other.sequencer != nil && s.sequencer.Name == other.sequencer.Name
}

// directLookups is how many lookup servers a log may have in one region, for them to pull from the sequencers.
// Through a cell, each head would wait for the slowest of its replicas, and lookups near the fence with it.
const directLookups = 16

// sources lists a follower's upstreams. For a voting replica, or one of a few lookup servers, it lists
// the sequencers and then the voting cells, which keep a longer feed and outlive them once the log is sealed.
// A voting replica needs no patchwork, since it repairs itself from any holders if the sequencers cannot help.
//
// Raft has already brought each write to a region's sequencer, so the sources of the server's own region come first.
// A voter still asks every sequencer before any cell, since its vote must not wait for another's.
func (l *life) sources() (sources []source) {
	place := l.Place()
	if place.Votes() || place.Self.Role == layout.Lookup && len(layout.In(place.Self.Region, place.Log.Lookups)) <= directLookups {
		for _, sequencer := range l.sequencers() {
			sources = append(sources, source{sequencer: sequencer})
		}
	}
	_, cells := l.above()
	for _, other := range cells {
		sources = append(sources, source{cell: other})
	}
	sources = layout.HomeFirst(sources, func(s source) bool {
		if s.sequencer != nil {
			return s.sequencer.Region == place.Self.Region
		}
		return !place.Votes() && place.AtHome(s.cell)
	})
	if !place.Votes() && len(cells) > 1 && slices.ContainsFunc(cells, func(c *layout.Cell) bool { return len(c.Holders(l.pulled)) > 1 }) {
		sources = append(sources, patchwork)
	}
	return sources
}

// sequencers orders them so that they share out the sending. Each voting cell has one of its own, so
// no head waits for any one of them. The leader also sends every write to its followers, so it
// gets a cell only if they are too few, and no lookup server.
func (l *life) sequencers() []*layout.Node {
	place := l.Place()
	all := place.Log.Sequencers
	if len(all) == 0 { // a sealed log needs none
		return nil
	}
	all = rotate(all, l.leader.Place(len(all))+1)
	followers, leader := all[:len(all)-1], all[len(all)-1]
	turn := slices.Index(layout.In(place.Self.Region, place.Log.Lookups), place.Self)
	if place.Votes() {
		turn = slices.Index(place.Log.VotingCells(), place.Own()) % len(all)
	}
	if len(followers) == 0 || place.Votes() && turn == len(followers) {
		return append([]*layout.Node{leader}, followers...)
	}
	return append(rotate(followers, turn), leader)
}

func rotate[T any](list []T, by int) []T {
	return slices.Concat(list[by%len(list):], list[:by%len(list)])
}
