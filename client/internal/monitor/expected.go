package monitor

import (
	"slices"

	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
)

// What an ownership tells the account's expectations. Package expect has their rules.

// inherits reports whether the next version is version 0, and may be the copy of one that was written in an earlier log.
// Its entry then does not say when it was written, nor does it say what it replaced.
func (d *draft) inherits() bool {
	t := d.here()
	return t.Copy != state.CopyNone && (t.AfterGap || d.Last.Kind != update.Absent)
}

// excuses shows the expectations the next version in the log where the label lives, and reports whether they excuse it.
func (d *draft) excuses(v update.Version, copied bool) bool {
	if d.inherits() && (!copied || d.here().AfterGap && d.Writes.Untraced(v.Place)) {
		d.Expected.Overtake(v.Place)
	}
	return !copied && d.Expected.Meet(d.Last, v)
}

// expire takes the time of a signed entry in which the last version that the ownership has read was still the greatest.
// A value that is missing by then may be in a withheld version, so the alarm waits for each that the device has met so far.
func (d *draft) expire(at kt.Timestamp) {
	if !d.LivesIn(d.r.Log.Index) || d.inherits() || d.Last.Kind == update.Unknown && !d.lastIsWithheld() {
		return
	}
	miss, missed := d.Expected.Expire(d.Last, at)
	if !missed {
		return
	}
	if miss.Obscured {
		d.report(state.Notice{Caveat: state.CaveatOverdue})
		return
	}
	check := state.Suspense{Lie: state.LieUnpublished, About: state.VersionID{Log: d.r.Log.ID}, Digests: miss.Digests}
	for _, w := range d.Erasures.Withheld {
		if d.placeOf(w.VersionID).After(miss.After) || d.lastIsWithheld() && w.VersionID == d.Erasures.Last {
			check.Versions = append(check.Versions, w.VersionID)
		}
	}
	if len(check.Versions) > 0 {
		d.Erasures.Suspend(check)
	} else {
		d.report(state.Notice{Lie: state.LieUnpublished, Detail: state.Unpublished})
	}
}

// awaitsValue reports whether the device must learn when the next version was added, since it could be a value that came late.
// In a sealed log that never turns from false to true, because state.Expect accepts no deadline before the final head.
func (d *draft) awaitsValue() bool {
	l := d.r.Log
	return d.LivesIn(l.Index) && len(d.Expected.Awaited()) > 0 && (l.Final == nil || d.Expected.Overdue(l.Timestamp()))
}

// heedEntries takes the times of the distinguished entries that monitoring has checked. The answer about a version
// need not cover the entry just before it, so this may be the only proof that the version came late.
func (d *draft) heedEntries(page *kt.Monitored) {
	held := &d.here().Held
	if held.Versions = slices.Clone(held.Versions); len(held.Versions) == 0 {
		d.expire(page.CheckedBefore(kt.Position(page.View.Size())))
	}
	for i, added := range held.Versions {
		held.Versions[i].Lacked = max(added.Lacked, page.CheckedBefore(added.Position))
	}
}
