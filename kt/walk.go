package kt

import "time"

// transcript is a CombinedTreeProof in the making, or being read (appendix C). The algorithms are
// written once against it: a prover records what they ask for, and a verifier supplies it.
//
// After its first failure a transcript answers with zeros, so the algorithms need no error paths.
type transcript interface {
	clock
	// lookup reports whether a version is in an entry's prefix tree.
	// The lookups up to the next endProof are for one entry, and make one PrefixProof.
	lookup(p Position, v Version) bool
	endProof()
	// stop reports whether owner monitoring ends short of the ladder for p.
	stop(p Position) bool
	fail(reason string)
}

// history gives a label's greatest version as of an entry.
type history interface {
	greatestAt(p Position) Optional[Version]
}

// walk runs the draft's algorithms over one transcript.
type walk struct {
	timeline
	proof transcript

	seen      []sighting // by step of the search ladder
	shown     []MapEntry // from the monitoring map, or from a monitoring ladder in this response
	remaining []MapEntry // room for monitorContact's result
}

// sighting is what a response has shown about one version, so that it is not shown twice.
// Zero means nothing.
type sighting struct {
	version    Version
	includedBy Size     // the smallest log known to hold the version
	missingAt  Position // the rightmost entry known to lack it
}

// begin readies the walk for one response, and runs the view update that starts them all.
func (w *walk) begin(proof transcript, last, size Size, window time.Duration, closing bool) {
	*w = walk{newTimeline(proof, size, window), proof, w.seen[:0], w.shown[:0], w.remaining[:0]}
	w.closing = closing
	w.updateView(last)
}

// updateView brings a user from its last size, which may be zero, to the current one (section 4.2).
func (w *walk) updateView(last Size) {
	if last > 0 {
		for p, ok := w.size.rightAncestor(last.Last()); ok; p, ok = w.size.rightAncestor(p) {
			w.proof.timestamp(p)
		}
	}
	for p, ok := w.size.root(), true; ok; p, ok = w.size.right(p) {
		w.proof.timestamp(p)
	}
}

// verdict is how an entry's greatest version compares with a target.
type verdict int

const (
	below verdict = iota - 1
	equal
	above
)

// searchLadder compares an entry's greatest version with a target, omitting the lookups that
// earlier ladders settled (section 6.2). It follows the target's own ladder, and ends at the first
// outcome that differs from it.
func (w *walk) searchLadder(p Position, target Version) verdict {
	var buf [maxLadder]Version
	result := equal
	for i, v := range AppendLadder(buf[:0], target) {
		if included := w.step(i, p, v); included != (v <= target) {
			result = below
			if included {
				result = above
			}
			break
		}
	}
	w.proof.endProof()
	return result
}

func (w *walk) step(i int, p Position, v Version) (included bool) {
	switch seen := w.sighting(i, v); {
	case seen.includedBy != 0 && seen.includedBy.Last() < p:
		return true
	case seen.missingAt > p:
		return false
	case w.proof.lookup(p, v):
		seen.includedBy = p.Size()
		return true
	default:
		seen.missingAt = p
		return false
	}
}

// sighting returns what is known of v, which is step i of a ladder. A version is at the same step
// of every ladder that has it, and two ladders that part never meet again.
func (w *walk) sighting(i int, v Version) *sighting {
	if i == len(w.seen) || w.seen[i].version != v {
		w.seen = append(w.seen[:i], sighting{version: v})
	}
	return &w.seen[i]
}

// forget makes the next search ladder omit nothing.
func (w *walk) forget() { w.seen = w.seen[:0] }

// expectGreatest requires an entry's greatest version to be the given one, or the label absent.
func (w *walk) expectGreatest(p Position, greatest Optional[Version]) {
	want := below
	if greatest.Set {
		want = equal
	}
	if w.searchLadder(p, greatest.Value) != want {
		w.proof.fail("an entry's greatest version is not the expected one")
	}
}

// expectIncluded requires a version to be in an entry, as part of the current PrefixProof.
func (w *walk) expectIncluded(p Position, v Version) {
	if !w.proof.lookup(p, v) {
		w.proof.fail("a version is missing from an entry that must hold it")
	}
}

// searchStart returns the first entry that a greatest-version search inspects.
func (w *walk) searchStart() Position {
	if rightmost := w.rightmostDistinguished(); rightmost.Set {
		return rightmost.Value
	}
	return w.size.root()
}

// searchGreatest shows that a version is the label's greatest, and returns the terminal entry
// (section 6.3).
func (w *walk) searchGreatest(greatest Version) Position {
	terminal := w.size.Last()
	for p, ok := w.searchStart(), true; ok; p, ok = w.size.right(p) {
		switch result := w.searchLadder(p, greatest); {
		case result == equal:
			terminal = min(terminal, p)
		case result == above || p == w.size.Last():
			w.proof.fail("the claimed version is not the greatest")
		}
	}
	return terminal
}

// searchAbsent shows that a label has no version. It is an extension.
func (w *walk) searchAbsent() {
	for p, ok := w.searchStart(), true; ok; p, ok = w.size.right(p) {
		w.expectGreatest(p, Optional[Version]{})
	}
}

// searchFixed shows that a version exists, and returns the terminal entry (section 7.2).
func (w *walk) searchFixed(target Version) Position {
	var leftmostAbove Optional[Position]
	for p, ok := w.size.root(), true; ok; {
		switch w.searchLadder(p, target) {
		case equal:
			return p
		case below:
			p, ok = w.size.right(p)
		case above:
			leftmostAbove = Some(p)
			p, ok = p.left()
		}
	}
	if !leftmostAbove.Set {
		w.proof.fail("the version searched for does not exist")
	}
	w.expectIncluded(leftmostAbove.Value, target)
	w.proof.endProof()
	return leftmostAbove.Value
}

// RecentHeads is how many of the rightmost distinguished entries count as recent.
const RecentHeads = 10

// recentHeads appends the recent distinguished entries under p, from right to left (section 10.1).
func (w *walk) recentHeads(found []Position, p Position, stop Optional[Position]) []Position {
	if !w.spansWindow(p) {
		return found
	}
	w.proof.timestamp(p)
	if right, ok := w.size.right(p); ok {
		found = w.recentHeads(found, right, stop)
	}
	if stop.Set && p <= stop.Value || len(found) == RecentHeads {
		return found
	}
	found = append(found, p)
	if left, ok := p.left(); ok {
		found = w.recentHeads(found, left, stop)
	}
	return found
}
