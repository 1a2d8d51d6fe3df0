package store

import "keyferry.example/keyferry/internal/model/epoch"

// These functions decide each step of resharding. A store's range has no gaps, so it gains and drops only at its ends.

// wantedBeside returns the partitions that a store should copy while it must keep some. Across a gap, it can join them to its
// range only with those between. That is needed only where replicas wait for each other in a ring, and one of those is moving up.
func wantedBeside(kept, given epoch.Range) epoch.Range {
	if given.End >= kept.First {
		return kept.Span(given)
	}
	return given
}

// extend returns a range with the wanted partitions that are attached, and adjoin it. An empty range adjoins any.
func extend(r, wanted epoch.Range, attached func(epoch.Partition) bool) epoch.Range {
	for p := wanted.First; r.Len() == 0 && p < wanted.End; p++ {
		if attached(p) {
			r = p.Range()
		}
	}
	for r.Len() > 0 && wanted.Contains(r.End) && attached(r.End) {
		r.End++
	}
	for r.Len() > 0 && r.First > 0 && wanted.Contains(r.First-1) && attached(r.First-1) {
		r.First--
	}
	return r
}

// afterHandOver returns the least range that a store can go on with, given the partitions that their new holders offer to
// keep. It is never empty: a store whose new range lies elsewhere keeps one partition until it has one of those.
func afterHandOver(held, given epoch.Range, attached, offered func(epoch.Partition) bool) (next, wanted epoch.Range) {
	kept := held.Intersect(given)
	for p := held.First; p < held.End; p++ {
		if !offered(p) {
			kept = kept.Span(p.Range())
		}
	}
	wanted = wantedBeside(kept, given)
	if next = extend(kept, wanted, attached); next.Len() == 0 {
		next = held.First.Range()
	}
	return next, wanted
}

// copyOrder lists the wanted partitions that are not attached. Those that are given come first, nearest to the held range first.
func copyOrder(held, given epoch.Range, attached func(epoch.Partition) bool) (order []epoch.Partition) {
	var between []epoch.Partition
	wanted := wantedBeside(held, given)
	note := func(p epoch.Partition) {
		switch {
		case attached(p):
		case given.Contains(p):
			order = append(order, p)
		default:
			between = append(between, p)
		}
	}
	for p := min(held.First, wanted.End); p > wanted.First; p-- {
		note(p - 1)
	}
	for p := max(held.End, wanted.First); p < wanted.End; p++ {
		note(p)
	}
	return append(order, between...)
}
