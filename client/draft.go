package client

import (
	"keyferry.example/keyferry/client/internal/update"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// draft is an account as one round is changing it. It holds the rules for what each version means.
//
// A version that is proven but should not exist is an alarm, and not a failed check: the device
// takes note of it and goes on, since the owner has to be able to write over it.
type draft struct {
	*account
	r       *round
	base    *account // the account that it was copied from; nil for a new one
	changes []Change
}

// edit returns a draft that replaces the account when the round commits, and then calls committed.
// Neither happens if another round got there first, or if the log would not start a new ownership.
func (r *round) edit(a *account, committed func()) *draft {
	d := &draft{account: a.clone(), r: r, base: r.c.accounts[string(a.label)]}
	r.stage(func() {
		t := d.here()
		if r.c.accounts[string(a.label)] != d.base || d.base == nil && t != nil && t.owner == nil {
			return
		}
		r.c.setAccount(d.account)
		for _, change := range d.changes {
			r.c.notify(change)
		}
		committed()
	})
	return d
}

// here returns the track for the round's log.
func (d *draft) here() *track { return d.track(d.r.log.Index) }

func (d *draft) report(change Change) {
	change.Log, change.Label = d.r.log.Log, d.label
	if d.settled || change.Lie != "" {
		d.changes = append(d.changes, change)
	}
}

// learn takes the versions that one entry added.
func (d *draft) learn(u *kt.Updated) error {
	t := d.here()
	t.owner = u.Owner
	if !u.Proven {
		t.unproven = u.Position.Size()
	}
	late := t.copy == copyDue && u.Position >= kt.Position(t.arrival.CopiedBy)
	for i, stored := range u.Values {
		if err := d.take(u.First+kt.Version(i), stored, u.Position); err != nil {
			return err
		}
	}
	if late {
		d.report(Change{Lie: LieCopy}) // so phones that followed the tombstone were told it is absent
	}
	return nil
}

// take takes the next version, which the entry at holds. stored is nil if the log says that it was erased.
func (d *draft) take(version kt.Version, stored []byte, at kt.Position) error {
	if d.reserved() {
		d.settled = true
		return d.r.learnRecord(d.label, version, stored, at)
	}
	value := chain.Value{Kind: chain.KindErased}
	if stored != nil {
		var err error
		value, err = d.r.log.open(d.label, stored)
		if err != nil {
			return err
		}
	}
	change := Change{Version: version, Value: value.Bytes, Erased: value.Kind == chain.KindErased}
	sight := update.Sight{Commitment: d.here().owner.CommitmentTo(version), Tombstone: value.Tombstone}
	sight.Place, sight.Content = update.Place{Log: d.r.log.Index, Versions: uint64(version) + 1}, update.ContentOf(stored)
	content := d.writes.Recognise(sight)
	verdict := d.writes.Meet(sight)
	if verdict == update.Rewritten {
		d.report(Change{Version: version, Lie: LieRewritten})
	}
	switch {
	case d.here().copy == copySkipped:
		// The log is back, and tells what the device missed. The account has moved on since.
		if value.Kind == chain.KindTombstone {
			d.here().copy = copyNone
		} else if verdict != update.Familiar && !content.Same(d.last) {
			d.report(change)
		}
	case !d.livesIn(d.r.log.Index), verdict == update.AfterTombstone:
		change.Lie = LieAfterTombstone
		d.report(change)
	case value.Kind == chain.KindTombstone:
		d.takeTombstone(version, value.Tombstone)
	default:
		d.takeValue(change, content, verdict)
	}
	return nil
}

func (d *draft) takeTombstone(version kt.Version, tombstone chain.Tombstone) {
	lost := d.last.Kind == update.Value && (tombstone.CopiedBy == 0 || d.here().copy == copyDue)
	if lost && d.settled {
		d.report(Change{Version: version, Lie: LieCopy})
	}
	switch {
	case !d.settled:
		d.leave(tombstone, copyNone)
	case tombstone.CopiedBy == 0:
		d.last = update.Content{Kind: update.Absent}
		d.leave(tombstone, copyNone)
	default:
		d.leave(tombstone, copyDue)
		d.r.noteContact(d.label, contact{versions: uint64(version) + 1, tombstone: tombstone}) // for reportLateCopies
	}
}

func (d *draft) takeValue(change Change, content update.Content, verdict update.Verdict) {
	t := d.here()
	if copied := t.copy != copyNone && content.Same(d.last); !copied {
		// If either side has been erased there is nothing to compare, and the user is left to judge.
		if t.copy == copyDue && (d.last.Kind == update.Value || d.last.Kind == update.Absent) && !change.Erased {
			change.Lie = LieCopy
		}
		if verdict != update.Familiar || change.Lie != "" {
			d.report(change)
		}
	}
	t.copy, d.last = copyNone, content
}

// agree takes a search that shows as many versions as the device knows of.
func (d *draft) agree(found *kt.Found, sealed bool) error {
	t := d.here()
	if !found.Absent && found.Commitment != t.owner.Commitment() {
		return d.r.log.lied(LieRewritten, d.label, "it shows others another value than it showed the owner")
	}
	switch {
	case d.reserved() && !found.Absent:
		return d.take(found.Version, found.Value, found.Terminal)
	case !d.livesIn(t.log):
		return nil
	case found.Absent:
		// After a seal that stands, every copy has been made, and even an erased label has one.
		if t.copy == copyDue || t.copy == copyPossible && d.last.Kind == update.Value {
			d.report(Change{Lie: LieCopy})
		}
		t.copy, d.last = copyNone, update.Content{Kind: update.Absent}
		d.writes.Meet(update.Sight{Version: update.Absence(t.log)})
	case !d.settled, d.last.Kind == update.Unknown: // ownership may have begun after this version
		if err := d.take(found.Version, found.Value, found.Terminal); err != nil || !d.livesIn(t.log) {
			return err
		}
	}
	greatest := update.Place{Log: t.log, Versions: versionsIn(found)}
	if d.writes.Withholds(greatest, found.View.Size()) {
		if !sealed {
			return d.r.log.lied(LieRewritten, d.label, "a version that it showed this device is gone")
		}
		d.report(Change{Version: kt.Version(greatest.Versions), Lie: LieRewritten})
	}
	if !sealed {
		d.settled = true
		d.writes.Join(greatest)
		return nil
	}
	d.writes.End(t.log)
	if !found.Absent && d.last.Kind == update.Value {
		d.report(Change{Version: found.Version, Lie: LieNoTombstone})
	}
	d.leave(chain.Tombstone{}, copyPossible)
	return nil
}
