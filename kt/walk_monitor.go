package kt

import "slices"

// monitorContact moves each entry of a monitoring map up its direct path, and returns those that
// have yet to meet a distinguished entry (section 8.2). Entries at or after ownedFrom leave their
// distinguished entry to owner monitoring.
func (w *walk) monitorContact(entries []MapEntry, ownedFrom Optional[Position]) (remaining []MapEntry) {
	w.shown, remaining = append(w.shown, entries...), w.remaining
	for _, entry := range slices.Backward(entries) {
		owned := ownedFrom.Set && entry.Position >= ownedFrom.Value
		if moved, ok := w.climb(entry, owned); ok {
			remaining = append(remaining, moved)
		}
	}
	slices.Reverse(remaining)
	w.remaining = remaining
	return remaining
}

// climb follows one map entry to the frontier. It reports false if monitoring ends on the way.
func (w *walk) climb(entry MapEntry, owned bool) (MapEntry, bool) {
	cutoff := w.cutoff(entry.Position)
	for entry.Position.span() <= cutoff {
		next, ok := w.size.rightAncestor(entry.Position)
		if !ok {
			return entry, true
		}
		if owned && next.span() > cutoff {
			break
		}
		// A lesser version there proves nothing about this one, which gets a ladder of its own.
		if slices.ContainsFunc(w.shown, func(e MapEntry) bool { return e.Position == next && e.Version > entry.Version }) {
			break
		}
		w.monitoringLadder(next, entry.Version)
		entry.Position = next
		w.shown = append(w.shown, entry)
	}
	return entry, false
}

// monitoringLadder shows that an entry's greatest version is at least the target (section 8.1).
func (w *walk) monitoringLadder(p Position, target Version) {
	var buf [maxLadder]Version
	for _, v := range appendMonitoringLadder(buf[:0], target) {
		w.expectIncluded(p, v)
	}
	w.proof.endProof()
}

// initOwner shows the label's greatest version in the starting entry and in each of its ancestors
// to the left (section 8.3, first algorithm). It is absent from those that greatest does not reach.
func (w *walk) initOwner(start Optional[Position], greatest []Version) {
	if start.Set && (start.Value > w.size.Last() || !w.distinguished(start.Value)) {
		w.proof.fail("the starting position is not a distinguished entry")
		return
	}
	for p, ok := start.Value, start.Set; ok; p, ok = p.leftAncestor() {
		var expected Optional[Version]
		if len(greatest) > 0 {
			expected, greatest = Some(greatest[0]), greatest[1:]
		}
		w.forget()
		w.expectGreatest(p, expected)
	}
	if len(greatest) > 0 {
		w.proof.fail("there are more greatest versions than entries to inspect")
	}
}

// ownerProgress is how far owner monitoring has come.
type ownerProgress struct {
	verified Optional[Position] // the rightmost distinguished entry checked
	stopped  bool               // a distinguished entry to its right is left unchecked
}

// monitorOwner runs the contact algorithm and then the owner's, as section 13.4 combines them.
func (w *walk) monitorOwner(entries []MapEntry, start Optional[Position], label history) ([]MapEntry, ownerProgress) {
	remaining := w.monitorContact(entries, Some(start.Value))
	progress := ownerProgress{verified: start}
	w.checkDistinguished(w.size.root(), label, &progress)
	return remaining, progress
}

// checkDistinguished shows that the distinguished entries under p hold no unexpected version,
// from left to right (section 8.3, second algorithm).
func (w *walk) checkDistinguished(p Position, label history, progress *ownerProgress) {
	if !w.spansWindow(p) {
		return
	}
	if !progress.verified.Set || p > progress.verified.Value {
		if left, ok := p.left(); ok {
			w.proof.timestamp(p)
			w.checkDistinguished(left, label, progress)
		}
		progress.stopped = progress.stopped || w.proof.stop(p)
		if progress.stopped {
			return
		}
		w.forget()
		w.expectGreatest(p, label.greatestAt(p))
		progress.verified = Some(p)
	}
	if right, ok := w.size.right(p); ok {
		w.proof.timestamp(p)
		w.checkDistinguished(right, label, progress)
	}
}
