package kt

// Closing an owner's history of a sealed log, which is an extension. The owner makes the search of
// section 7.2 for every version since the entry that it last verified, all in one descent, and checks
// the distinguished entries on the way. It never learns which entry added a version.

// versionBounds says that an entry has at least and at most so many of a label's versions.
type versionBounds struct{ least, most uint64 }

var anyVersions = versionBounds{0, 1 << 32}

// hidesVersion reports whether two entries with these counts leave a version that is the greatest in neither.
func (b versionBounds) hidesVersion() bool { return b.most-b.least > 1 }

// closer is one page of closing.
type closer struct {
	*walk
	start Optional[Position] // the last entry that the owner has passed
	// verified is the last distinguished entry that it has checked. Only a descent can have that before start.
	verified Optional[Position]
	// standsAlone says that a version is omitted as included only by an ancestor to the left, and not by start alone.
	standsAlone bool
	// pass is shown each inspected entry, from left to right, with its count of versions.
	// It reports whether the page ends there.
	pass  func(p Position, count uint64) bool
	ended bool
	most  uint64 // the greatest count found
}

// closeOwner runs one page. The label has count versions at start. It returns the greatest count that the
// page shows, which may be that of an ancestor to the right of its end.
func (w *walk) closeOwner(start Optional[Position], count uint64, pass func(Position, uint64) bool) uint64 {
	c := closer{walk: w, start: start, verified: start, pass: pass}
	c.descend(w.size.root(), true, versionBounds{count, anyVersions.most})
	return c.most
}

// descend inspects the entries under p, whose nearest ancestors on each side give the bounds.
func (c *closer) descend(p Position, parentDistinguished bool, bounds versionBounds) {
	distinguished := parentDistinguished && c.spansWindow(p)
	if !distinguished && !c.size.onFrontier(p) && !bounds.hidesVersion() {
		return
	}
	if p.after(c.start) {
		bounds.least = c.inspect(p, distinguished, bounds)
	} else if distinguished && p.after(c.verified) {
		c.recheck(p)
	}
	if c.ended {
		return
	}
	if right, ok := c.size.right(p); ok {
		c.descend(right, distinguished, bounds)
	} else if p < c.size.Last() {
		c.expectAddedAt(p+1, bounds)
	}
}

// inspect checks p and all to its left in its subtree, and returns p's count of versions.
func (c *closer) inspect(p Position, distinguished bool, bounds versionBounds) uint64 {
	assumed := bounds
	if distinguished { // a contact's search or climb may end here, having seen no ancestor
		assumed = anyVersions
	} else if c.standsAlone && p.covers(c.start.Value) { // a contact's search may come here, having seen nothing of start
		assumed.least = 0
	}
	count := c.countVersions(p, assumed)
	c.most = max(c.most, count)
	if count < bounds.least || count > bounds.most {
		c.proof.fail("the label's greatest version went down")
		c.ended = true
		return bounds.least
	}
	if left, ok := p.left(); ok {
		c.descend(left, distinguished, versionBounds{bounds.least, count})
	} else {
		c.expectAddedAt(p, versionBounds{bounds.least, count})
	}
	if !c.ended {
		c.passEntry(p, distinguished, count)
	}
	return count
}

// recheck checks a distinguished entry whose versions the owner has read already, and those to its left in its subtree.
func (c *closer) recheck(p Position) {
	if left, ok := p.left(); ok {
		c.descend(left, true, versionBounds{})
	}
	if !c.ended {
		c.passEntry(p, true, c.countVersions(p, anyVersions))
	}
}

func (c *closer) passEntry(p Position, distinguished bool, count uint64) {
	if distinguished {
		c.verified = Some(p)
	}
	c.ended = c.pass(p, count)
}

// countVersions climbs the binary ladder that an entry's own versions decide, with no lookup for a
// step that the bounds settle.
func (w *walk) countVersions(p Position, bounds versionBounds) uint64 {
	count := climbLadder(func(v uint64) bool { return v < bounds.least || v < bounds.most && w.proof.lookup(p, Version(v)) })
	w.proof.endProof()
	return count
}

// expectAddedAt shows the versions that were never the greatest, since p added a later one with them.
// The bounds are the counts of p and of the entry just before it.
func (w *walk) expectAddedAt(p Position, bounds versionBounds) {
	for v := bounds.least; v+1 < bounds.most; v++ {
		if !w.proof.lookup(p, Version(v)) {
			w.proof.fail("a version is missing from an entry that must hold it")
			break
		}
	}
	w.proof.endProof()
}
