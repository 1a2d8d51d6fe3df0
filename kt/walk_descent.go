package kt

// A descent is closing's walk for an owner that goes on afterwards, as in a running log. It is an extension.
//
// It starts at the entry by which the owner knows of its greatest version, so no version is searched for twice. The log
// may grow between two pages, so each page must be enough for the versions that it opens, whatever follows it.

// descentPage is what one page of a descent has shown.
type descentPage struct {
	end      Optional[Position] // the last entry that it passed
	verified Optional[Position] // the last distinguished entry that the owner has now checked
	most     uint64             // the greatest count found, which may be that of an ancestor to the right of end
	// rises has the greatest version in end and in each of its ancestors to the left, wherever that version is new.
	// Of the entries up to end, only those can become distinguished later, or be inspected for an update.
	rises []MapEntry
	// earlier says that the entry just before the last of the rises holds that version too.
	earlier bool
}

// descendOwner runs one page. The owner has checked the distinguished entries up to verified, and has read all
// the label's count versions in start, which is no earlier. ends is as closer.pass.
func (w *walk) descendOwner(verified, start Optional[Position], count uint64, ends func(Position, uint64) bool) descentPage {
	var page descentPage
	c := closer{walk: w, start: start, verified: verified, standsAlone: true}
	c.pass = func(p Position, found uint64) bool {
		if page.end = Some(p); p.after(start) {
			page.rises = withRise(page.rises, count, p, found)
		}
		return ends(p, found)
	}
	c.descend(w.size.root(), true, versionBounds{count, anyVersions.most})
	page.verified, page.most = c.verified, c.most
	// An update omits the ladder of the very entry that added the version before. So the owner must know if this is that entry.
	if n := len(page.rises); n > 0 {
		if last := page.rises[n-1]; last.Position.after(page.verified) && last.Position.span() > 1 && (last.Position - 1).after(start) {
			page.earlier = w.proof.lookup(last.Position-1, last.Version)
			w.proof.endProof()
		}
	}
	return page
}

// withRise returns descentPage.rises once the page has passed p, which has found versions. The page began with count.
func withRise(rises []MapEntry, count uint64, p Position, found uint64) []MapEntry {
	for len(rises) > 0 && p.covers(rises[len(rises)-1].Position) {
		rises = rises[:len(rises)-1]
	}
	if len(rises) > 0 {
		count = uint64(rises[len(rises)-1].Version) + 1
	}
	if found > count {
		rises = append(rises, MapEntry{p, Version(found - 1)})
	}
	return rises
}
