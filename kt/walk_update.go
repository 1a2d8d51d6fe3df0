package kt

// insertion describes the versions that one entry added to a label.
type insertion struct {
	MapEntry                      // the entry, and the greatest version that it added
	previous   Optional[Version]  // the greatest version before it
	previousAt Optional[Position] // the entry that added previous; may be unset left of a distinguished entry
	recap      bool               // the entry may stand for an earlier one: see lone
}

func (in insertion) count() int { return int(in.Version-successor(in.previous)) + 1 }

// update shows that an entry added exactly the claimed versions (section 9.1). It reports whether
// the entry is distinguished, which leaves the ladder for the new greatest version to owner monitoring.
func (w *walk) update(in insertion, label history) (distinguished bool) {
	if in.Position > 0 && !w.lone(in) {
		w.checkPreviousTree(in, label)
	}
	distinguished = w.distinguished(in.Position)
	if !distinguished {
		w.expectGreatest(in.Position, Some(in.Version))
	}
	for v := successor(in.previous); v < in.Version; v++ {
		if !inLadder(v, in.Version) {
			w.expectIncluded(in.Position, v)
		}
	}
	w.proof.endProof()
	return distinguished
}

// lone reports whether a recap names one version and a distinguished entry. Where exactly that version
// was added then needs no proof. Owner monitoring will find it the greatest in that entry, and missing
// from the distinguished one before. So no contact who saw it can have passed on to a later version, and
// each must show its commitment there too. It does not replace the version before in the owner's map, so
// that one is followed all the way up, as it must be with no check of the previous tree. This is an extension.
func (w *walk) lone(in insertion) bool {
	return in.recap && in.count() == 1 && w.distinguished(in.Position)
}

// checkPreviousTree shows that the new versions were not in the log just before the entry that
// claims to add them. Distinguished entries are left to owner monitoring.
func (w *walk) checkPreviousTree(in insertion, label history) {
	previousTree := Size(in.Position)
	cutoff := w.cutoff(previousTree.Last())
	for p, ok := previousTree.root(), cutoff > 0; ok; p, ok = previousTree.right(p) {
		if p.span() > cutoff || in.previousAt.Set && p <= in.previousAt.Value {
			w.assumeLadder(p, in.previous.Value, label.greatestAt(p))
		} else {
			w.expectGreatest(p, in.previous)
		}
	}
}

// assumeLadder remembers the inclusions that a search ladder from p would have shown. An owner that
// has forgotten what p held may name too few, but it knows the rightmost distinguished entry, which
// comes later and holds them all.
func (w *walk) assumeLadder(p Position, target Version, greatest Optional[Version]) {
	var buf [maxLadder]Version
	for i, v := range AppendLadder(buf[:0], target) {
		if seen := w.sighting(i, v); greatest.Set && v <= greatest.Value {
			seen.includedBy = p.Size()
		}
	}
}
