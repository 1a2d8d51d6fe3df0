package monitor

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// draft is an account as one round is changing it. It holds the rules for what each version means.
//
// A version that is proven but should not exist is an alarm, and not a failed Check: the device
// takes note of it and goes on, since the owner has to be able to write over it.
type draft struct {
	*state.Account
	r         *Round
	logs      []kt.Hash // the chain's IDs, as the round was planned
	notices   []state.Notice
	marks     []state.VersionID       // of erasure, that the round has verified
	searched  *Sighting               // the call's latest search for the label, which may have no Found
	erased    kt.Optional[kt.Version] // the last version taken, if the log only says that it is erased
	tombstone kt.Optional[kt.Version] // one that the round has taken
	// copiedBy is the size by which a recovery, or the record of a final head, promised any copy, until version 0 is read. It is otherwise zero.
	copiedBy kt.Size
}

// here returns the track for the round's log.
func (d *draft) here() *state.Track { return d.Track(d.r.Log.Index) }

func (d *draft) report(n state.Notice) {
	n.Log, n.Label = d.r.Log.Name, d.Label
	if d.Settled || n.Lie != "" {
		d.notices = append(d.notices, n)
	}
}

// promised reports whether a tombstone has said by when the copy is in the log, and the device has yet to judge that.
func (d *draft) promised() bool {
	t := d.here()
	return t.Copy != state.CopyNone && t.Arrival.CopiedBy > 0
}

// skippedBefore returns the track for the previous log, if its tombstone has yet to be read.
func (d *draft) skippedBefore() *state.Track {
	if t := d.Track(d.r.Log.Index - 1); t != nil && t.Copy == state.CopySkipped {
		return t
	}
	return nil
}

// learn takes an answer about the next versions. From a claim on, it holds them back until release.
func (d *draft) learn(u *kt.Updated) error {
	t, added := d.here(), state.Added{Position: u.Position, First: u.First, Values: u.Values, Commitments: u.Commitments, Openings: u.Openings, Lacked: u.Lacked}
	added.Time = u.Time
	before := t.Owner
	if t.Owner = u.Owner; u.Proven && !t.Holds() {
		return d.judge(added)
	}
	if !u.Proven {
		t.Unproven = u.Position.Size()
	}
	if !t.Holds() {
		t.Held.Before = before
	}
	t.Held.Versions = append(slices.Clip(t.Held.Versions), added)
	return d.release()
}

// release judges the versions that were held back, if every claim among them is proven by now.
func (d *draft) release() error {
	t := d.here()
	if t.Claimed() {
		return nil
	}
	held := t.Held.Versions
	t.Held = state.Held{}
	for _, added := range held {
		if err := d.judge(added); err != nil {
			return err
		}
	}
	return nil
}

// judge takes the proven versions that one entry added.
func (d *draft) judge(u state.Added) error {
	if len(u.Values) == 0 {
		return nil
	}
	t := d.here()
	late := u.First == 0 && d.promised() && u.Position.Size() > t.Arrival.CopiedBy
	if before := d.skippedBefore(); u.First == 0 && before != nil {
		before.NextCopyAt = u.Position.Size()
	}
	if d.copiedBy > 0 && u.Position >= kt.Position(d.copiedBy) {
		// Contacts were told that the label is absent. It is no alarm, since another device may have saved a lost value again.
		if d.Last.Kind == update.Value {
			d.report(state.Notice{Caveat: state.CaveatReverted})
		}
		if d.Last.Kind != update.Absent {
			d.Expected.Overtake(update.Place{Log: t.Log, Versions: 1})
		}
		t.Copy, d.Last = state.CopyNone, update.Content{Kind: update.Absent}
	}
	d.copiedBy = 0
	d.expire(u.Lacked)
	for i, stored := range u.Values {
		if err := d.take(u.First+kt.Version(i), stored, u.Openings[i], u.Commitments[i], u.Position); err != nil {
			return err
		}
	}
	d.expire(u.Time)
	if late {
		d.report(state.Notice{Lie: state.LieCopy}) // so phones that followed the tombstone were told it is absent
	}
	return nil
}

// take takes the next version, which the entry at holds. stored is nil if the log says that it was erased.
func (d *draft) take(version kt.Version, stored []byte, opening kt.Opening, commitment kt.Hash, at kt.Position) error {
	// No signature covers the claim of an erasure, so the device uses any bytes that it has, and doubts a claim that cannot be true.
	if found := d.searched.Found; stored == nil && found != nil && !found.Absent && found.Version == version && found.Commitment == commitment {
		stored, opening = found.Value, found.Opening
	}
	d.erased = kt.Optional[kt.Version]{Value: version, Set: stored == nil}
	if d.Reserved() && stored == nil {
		return d.neverErased("a record")
	}
	if d.Reserved() {
		d.Settled = true
		return d.r.learnRecord(d.Label, version, stored, at)
	}
	var value chain.Value
	if stored != nil {
		var err error
		value, err = open(d.r.Log, d.Label, stored)
		if err != nil {
			return err
		}
	}
	news := state.Notice{Version: version, Value: value.Bytes, Erased: value.Kind == chain.KindErased, Withheld: stored == nil}
	id, told := state.VersionID{Log: d.r.Log.ID, Version: version}, len(d.notices)
	if news.Erased {
		d.marks = append(d.marks, id)
	}
	sight := update.Sight{Commitment: commitment, Tombstone: value.Tombstone}
	sight.Place, sight.Content = update.Place{Log: d.r.Log.Index, Versions: uint64(version) + 1}, update.ContentOf(stored)
	sight.Write = update.WriteOf(opening)
	content := d.Writes.Recognise(sight)
	if stored == nil && content.Kind == update.Tombstone {
		return d.neverErased("a tombstone")
	}
	if stored == nil && d.here().Copy == state.CopyPossible && state.CopyPrint(d.Last.Digest, commitment) == d.Copy {
		content = d.Last // the erased version is the copy of that value
	}
	verdict := d.Writes.Meet(sight)
	if verdict == update.Rewritten {
		d.report(state.Notice{Version: version, Lie: state.LieRewritten})
	}
	switch {
	case d.here().Copy == state.CopySkipped:
		// The log is back, and tells what the device missed. The account has moved on since.
		if value.Kind == chain.KindTombstone {
			d.takeLateTombstone(version, value.Tombstone)
			d.noteTombstone(sight, opening)
		} else if copied := version == 0 && content.Same(d.here().Copied); verdict != update.Familiar && !copied && !content.Same(d.Last) {
			d.report(news)
		}
	case !d.LivesIn(d.r.Log.Index), verdict == update.AfterTombstone:
		news.Lie = state.LieAfterTombstone
		d.report(news)
	case value.Kind == chain.KindTombstone:
		if d.takeTombstone(version, value.Tombstone); d.Settled && value.Tombstone.CopiedBy > 0 {
			d.noteTombstone(sight, opening)
		}
	default:
		d.suspendCopy(id, content)
		d.takeValue(news, update.Version{Place: sight.Place, Content: content}, verdict)
		if d.Erasures.Last = (state.VersionID{}); content.Kind == update.Unknown {
			d.Erasures.Last = id
		}
	}
	// A version from before the device joined is no news, but a copy may have to be compared with it.
	unread := d.Settled && d.Erasures.Last == id && verdict == update.Familiar
	if unread || slices.ContainsFunc(d.notices[told:], func(n state.Notice) bool { return n.Withheld }) {
		dropped := d.Erasures.Withhold(state.Withheld{VersionID: id, Commitment: commitment})
		d.Expected.Obscure(d.placeOf(dropped.VersionID))
	}
	return nil
}

// placeOf returns where a version is. One whose log is not in the chain comes before all others.
func (d *draft) placeOf(id state.VersionID) update.Place {
	return update.Place{Log: slices.Index(d.logs, id.Log), Versions: uint64(id.Version) + 1}
}

// lastIsWithheld reports whether the last version that the ownership has read came without its value, which may yet be shown.
func (d *draft) lastIsWithheld() bool {
	return d.Last.Kind == update.Unknown && d.Erasures.Lacks(d.Erasures.Last)
}

// suspendCopy keeps the comparison of a copy with the value before its tombstone, if either is withheld.
func (d *draft) suspendCopy(id state.VersionID, copied update.Content) {
	if d.here().Copy != state.CopyDue || d.Last.Kind == update.Erased || copied.Kind == update.Erased {
		return
	}
	check := state.Suspense{Lie: state.LieCopy, About: id}
	switch {
	case d.lastIsWithheld():
		check.Versions = append(check.Versions, d.Erasures.Last)
	case d.Last.Kind == update.Unknown:
		return
	case d.Last.Kind == update.Value:
		check.Digests = append(check.Digests, d.Last.Digest)
	}
	if copied.Kind == update.Value {
		check.Digests = append(check.Digests, copied.Digest)
	} else {
		check.Versions = append(check.Versions, id)
	}
	if len(check.Versions) > 0 {
		d.Erasures.Suspend(check)
	}
}

// neverErased returns the failure for an answer which shows something as erased that no honest log erases.
func (d *draft) neverErased(what string) error {
	return Suspicion{lied(d.r.Log, state.LieProof, d.Label, what+" is shown as erased")}
}

func (d *draft) takeTombstone(version kt.Version, tombstone chain.Tombstone) {
	d.tombstone = kt.Some(version)
	switch uncopied := tombstone.CopiedBy == 0 || d.here().Copy == state.CopyDue; {
	case !uncopied || !d.Settled:
	case d.Last.Kind == update.Value:
		d.report(state.Notice{Version: version, Lie: state.LieCopy})
	case d.lastIsWithheld():
		about := state.VersionID{Log: d.r.Log.ID, Version: version}
		d.Erasures.Suspend(state.Suspense{Lie: state.LieCopy, About: about, Versions: []state.VersionID{d.Erasures.Last}})
	}
	switch {
	case !d.Settled:
		d.Leave(tombstone, state.CopyNone)
	case tombstone.CopiedBy == 0:
		d.Last = update.Content{Kind: update.Absent}
		d.Leave(tombstone, state.CopyNone)
	default:
		d.Leave(tombstone, state.CopyDue)
	}
}

// noteTombstone remembers an owned label's tombstone as a contact's.
// reportLateCopies needs it, and so does monitoring if the label is disowned.
func (d *draft) noteTombstone(sight update.Sight, opening kt.Opening) {
	d.r.note(d.Label, state.Contact{Versions: sight.Versions, Tombstone: sight.Tombstone, Seen: sight.Commitment, Ticket: kt.TicketOf(opening[:])})
}

// takeLateTombstone checks what it still can of a tombstone whose copy the owner has taken already.
func (d *draft) takeLateTombstone(version kt.Version, tombstone chain.Tombstone) {
	t := d.here()
	t.Copy = state.CopyNone
	// In either case, phones that followed it could be told that the label is absent.
	if version > 0 && tombstone.CopiedBy == 0 || tombstone.CopiedBy > 0 && t.NextCopyAt > tombstone.CopiedBy {
		d.report(state.Notice{Version: version, Lie: state.LieCopy})
	}
	if next := d.Track(t.Log + 1); next != nil && next.Copy != state.CopyNone && next.Versions() == 0 {
		next.Arrival = tombstone
	}
}

func (d *draft) takeValue(news state.Notice, v update.Version, verdict update.Verdict) {
	t, content := d.here(), v.Content
	copied := t.Copy != state.CopyNone && content.Same(d.Last)
	if excused := d.excuses(v, copied); !copied && !excused {
		// If either side has been erased there is nothing to compare, and the user is left to judge.
		if t.Copy == state.CopyDue && (d.Last.Kind == update.Value || d.Last.Kind == update.Absent) && content.Kind == update.Value {
			news.Lie = state.LieCopy
		}
		if verdict != update.Familiar || news.Lie != "" {
			d.report(news)
		}
	}
	t.Copy, d.Last = state.CopyNone, content
}

// agree takes a search that shows as many versions as the device knows of.
func (d *draft) agree(found Sighting) error {
	t := d.here()
	if !found.Absent && found.Commitment != t.Owner.Commitment() {
		return lied(d.r.Log, state.LieRewritten, d.Label, "it shows others another value than it showed the owner")
	}
	switch {
	case d.Reserved() && !found.Absent:
		return d.take(found.Version, found.Value, found.Opening, found.Commitment, found.Terminal)
	case t.Copy == state.CopySkipped && found.Sealed && !found.Absent:
		if t.Copy = state.CopyNone; found.content().Kind == update.Value {
			d.report(state.Notice{Version: found.Version, Lie: state.LieNoTombstone})
		}
		return nil
	case !d.LivesIn(t.Log):
		return nil
	case found.Absent:
		if d.TakeAbsence() {
			d.report(state.Notice{Lie: state.LieCopy})
		}
		d.Writes.Meet(update.Sight{Version: update.Absence(t.Log)})
	case !d.Settled, !d.Last.Same(found.content()): // ownership may have begun after this version
		if err := d.take(found.Version, found.Value, found.Opening, found.Commitment, found.Terminal); err != nil || !d.LivesIn(t.Log) {
			return err
		}
	default: // the ownership is past version 0, even if it began too late to read it
		t.Copy = state.CopyNone
	}
	d.Copy = cmp.Or(found.keptPrint(d.r.State.Trust), d.Copy)
	greatest := update.Place{Log: t.Log, Versions: found.Versions()}
	if d.Writes.Withholds(greatest, found.View.Size()) {
		if !found.Sealed {
			return lied(d.r.Log, state.LieRewritten, d.Label, "a version that it showed this device is gone")
		}
		d.report(state.Notice{Version: kt.Version(greatest.Versions), Lie: state.LieRewritten})
	}
	d.expire(found.View.Timestamp())
	if len(d.Writes.Sent) == 0 { // or an expectation may yet have to revoke what this device has sent
		d.Expected.Confirm(found.content(), found.View.Timestamp())
	}
	if !found.Sealed {
		d.Settled = true
		d.Writes.Join(greatest)
		return nil
	}
	d.Writes.End(t.Log)
	if !found.Absent && d.Last.Kind == update.Value {
		d.report(state.Notice{Version: found.Version, Lie: state.LieNoTombstone})
	}
	d.Leave(chain.Tombstone{}, state.CopyPossible)
	return nil
}
