package kt

import (
	"math/bits"
	"time"
)

// The implicit binary search tree (section 4.1). An entry p sits between its nearest ancestors,
// p-p.span() and p+p.span(), whatever the size of the log. It is on the frontier as long as the
// second of those does not exist.

// span returns two to the power of the entry's level. It shrinks on every step away from the root.
func (p Position) span() Position { return (p + 1) &^ p }

// covers reports whether p is q, or is on q's direct path and to its right.
func (p Position) covers(q Position) bool { return q <= p && p-q < p.span() }

// after reports whether p is to the right of q. Every entry is to the right of none.
func (p Position) after(q Optional[Position]) bool { return !q.Set || p > q.Value }

func (p Position) left() (Position, bool) { return p - p.span()/2, p.span() > 1 }

// leftAncestor returns the nearest entry on p's direct path that is to its left.
func (p Position) leftAncestor() (Position, bool) { return p - p.span(), p >= p.span() }

// rightAncestor returns the nearest entry on p's direct path that is to its right.
func (s Size) rightAncestor(p Position) (Position, bool) { return p + p.span(), !s.onFrontier(p) }

func (s Size) root() Position { return 1<<(bits.Len64(uint64(s))-1) - 1 }

func (s Size) right(p Position) (Position, bool) {
	after := min(p.span()-1, s.Last()-p)
	if after == 0 {
		return 0, false
	}
	return p + 1 + Size(after).root(), true
}

// toward returns the child of p on the way to one of its descendants.
func (s Size) toward(p, descendant Position) Position {
	child, _ := p.left()
	if descendant > p {
		child, _ = s.right(p)
	}
	return child
}

func (s Size) onFrontier(p Position) bool { return p.Size() <= s && p.span() > s.Last()-p }

// Frontier returns the root of a log's implicit tree, its right child, and so on to the last entry.
func Frontier(size Size) []Position {
	if size == 0 {
		return nil
	}
	frontier := make([]Position, 0, bits.OnesCount64(uint64(size)))
	for p, ok := size.root(), true; ok; p, ok = size.right(p) {
		frontier = append(frontier, p)
	}
	return frontier
}

// clock gives the timestamps of log entries.
type clock interface {
	timestamp(p Position) Timestamp
}

// timeline finds the distinguished entries of a log that is not empty. The order in which it asks
// for timestamps is part of the wire format.
type timeline struct {
	clock   clock
	size    Size
	window  Timestamp
	closing bool // every entry on the frontier counts as distinguished
}

func newTimeline(c clock, size Size, window time.Duration) timeline {
	return timeline{clock: c, size: size, window: Timestamp(window.Milliseconds())}
}

// spansWindow reports whether p is distinguished, given that its parent is.
// Of the timestamps that it asks for, only the parent's can be new.
func (t *timeline) spansWindow(p Position) bool {
	var from Timestamp
	if left, ok := p.leftAncestor(); ok {
		from = t.clock.timestamp(left)
	}
	right, ok := t.size.rightAncestor(p)
	if !ok {
		right = t.size.Last()
	}
	return t.clock.timestamp(right)-from >= t.window || t.closing && !ok
}

// cutoff walks from the root toward p and returns the span of the first entry that is not
// distinguished, or zero. The entries on that path with a greater span are the distinguished ones.
func (t *timeline) cutoff(p Position) Position {
	for at := t.size.root(); ; at = t.size.toward(at, p) {
		if !t.spansWindow(at) {
			return at.span()
		}
		if at == p {
			return 0
		}
	}
}

func (t *timeline) distinguished(p Position) bool { return t.cutoff(p) == 0 }

// nextDistinguished returns the first distinguished entry at or after p, which is on its direct path.
func (t *timeline) nextDistinguished(p Position) (_ Position, ok bool) {
	cutoff := t.cutoff(p)
	for ok = true; ok && p.span() <= cutoff; {
		p, ok = t.size.rightAncestor(p)
	}
	return p, ok
}

func (t *timeline) rightmostDistinguished() (rightmost Optional[Position]) {
	for p, ok := t.size.root(), true; ok && t.spansWindow(p); p, ok = t.size.right(p) {
		rightmost = Some(p)
	}
	return rightmost
}
