package update

// The reference is "Updates" in docs/client.md and "A repeated update" in client/README.md, as rules.
// It knows who really wrote each version and what the app has been told, and reads the logs' whole history afresh
// for every verdict. It keeps no summary, as State does.

import (
	"slices"

	"keyferry.example/keyferry/kt"
)

// fault is a broken rule.
type fault string

func require(ok bool, otherwise fault) {
	if !ok {
		panic(otherwise)
	}
}

// memory is what the reference knows of a device.
type memory struct {
	// running is what holds in this process, and lasting what will hold after a restart.
	running, lasting standing
	joined           kt.Optional[Place] // the first version that the device found
	knew             Place              // the last version that it had read when it followed a recovery
	callMemory
}

// standing is where an app stands with its updates.
type standing struct {
	first [2]firstCall // for each value
}

// firstCall is a call that may have sent its value, and that the next call with that value repeats.
type firstCall struct {
	open     bool
	previous shown
	slot     Place // the last that it or a repeat offered the value for
	outbid   bool  // the device may have offered the other value since the first call
}

type callMemory struct {
	value    byte
	previous shown
	tip      Place              // the latest version that the device has been shown during the call
	offered  kt.Optional[Place] // the slot of the call's last offer, unless that was refused
	doubtful bool               // some request of the call was not refused
}

func (d *device) first() firstCall { return d.running.first[d.value-'x'] }

// observe notes a new device's first sight.
func (d *device) observe() {
	if !d.joined.Set && d.state.Joined.Set {
		d.joined = kt.Some(d.worldly(d.state.Joined.Value))
	}
}

// offering notes an offer. A repeat, even after a restart, has the base of the first call.
func (d *device) offering(slot Place, mayArrive bool) {
	first := d.first()
	if !first.open {
		first = firstCall{open: mayArrive, previous: d.previous}
	}
	if first.slot = slot; !first.open {
		first = firstCall{}
	}
	for _, s := range []*standing{&d.running, &d.lasting} {
		other := &s.first['y'-d.value]
		s.first[d.value-'x'], other.outbid = first, other.outbid || other.open && first.open
	}
	if d.offered = (kt.Optional[Place]{}); mayArrive {
		d.offered, d.doubtful = kt.Some(slot), true
	}
}

// hear notes an outcome. It is not that of an earlier call whose slot is still empty.
func (s *standing) hear(at Place, value byte) {
	if !s.first[value-'x'].slot.After(at) {
		s.first[value-'x'] = firstCall{}
	}
}

// anyWritten reports whether a version after one place, and up to another, is as described. Copies and tombstones do not count.
func (w *world) anyWritten(after, through Place, is func(Place, entry) bool) bool {
	for log, l := range w.logs {
		for i, e := range l.entries {
			if at := (Place{log, uint64(i + 1)}); e.writer != mover && at.After(after) && !at.After(through) && is(at, e) {
				return true
			}
		}
	}
	return false
}

func anyone(Place, entry) bool { return true }

// anyLog reports whether a log from that of one place up to, but not including, that of another has some status.
func (w *world) anyLog(from, to Place, is ...status) bool {
	return slices.ContainsFunc(w.logs[min(from.Log, to.Log):to.Log], func(l log) bool { return slices.Contains(is, l.status) })
}

// wrote reports whether a device's value is in a slot.
func (w *world) wrote(i int, slot Place, value byte) bool {
	return slot.Versions > 0 && !slot.After(w.tip(slot.Log)) && int(w.at(slot).writer) == i && w.at(slot).value == value
}

// trial is one step of one device's call, with all up to the latest version that it has been shown.
type trial struct {
	*device
	w      *world
	self   int
	latest Place
}

// binding reports whether the device can be held to a version. It cannot if a recovery lost that before the device had read it.
func (t trial) binding(at Place, _ entry) bool { return !t.lost(at) || !at.After(t.knew) }

// lost reports whether the device has followed a recovery that lost a version.
func (t trial) lost(at Place) bool { return t.w.at(at).lost && at.Log < t.forgotten }

// obscured reports whether the device may be unable to tell what followed a version: the label has been erased
// since, or a log has gone whose copies have new openings.
func (t trial) obscured(since Place) bool {
	erased := t.w.anyWritten(since, t.w.current(), func(_ Place, e entry) bool { return e.value == erasure })
	return erased || t.w.redraws && t.w.anyLog(since, t.latest, retired, abandoned)
}

// byBase reports whether the call's base obliges it to conflict, and whether it allows that. Even this device's own later version is a conflict.
func (t trial) byBase() (must, may bool) {
	base := t.previous.at
	must = t.lost(base) || t.w.anyWritten(base, t.latest, anyone)
	return must, must || t.obscured(base) || t.w.anyLog(base, t.latest, retired, abandoned)
}

// firstSaved reports whether the call, or the one that it repeats, has saved the value.
func (t trial) firstSaved() bool { return t.first().open && t.w.wrote(t.self, t.first().slot, t.value) }

// byRepeat reports whether the manual's table of repeats forbids the call to send, and whether it allows a conflict.
func (t trial) byRepeat() (must, may bool) {
	first := t.first()
	if !first.open {
		return false, false
	}
	before := Place{first.slot.Log, first.slot.Versions - 1}
	another := func(at Place, e entry) bool {
		own := int(e.writer) == t.self && (e.value == t.value || !first.outbid) // a value that was sent earlier may arrive late
		return !own && t.binding(at, e)
	}
	replaced := t.w.anyWritten(before, t.latest, another)
	// After a retirement the copy shows what the slot held, if there is a copy. After a recovery nothing does.
	untraced := t.w.anyLog(before, t.latest, abandoned) || before.Versions == 0 && t.w.anyLog(before, t.latest, retired)
	return replaced || t.firstSaved() && !first.slot.After(t.latest), replaced || t.obscured(before) || untraced
}

// success reports whether the call must say that its value is saved, and whether it may.
func (t trial) success() (must, may bool) {
	if !t.firstSaved() || t.first().slot.After(t.latest) {
		return false, false
	}
	w, slot, replays := t.w, t.first().slot, t.first().previous == t.previous
	current := !t.lost(slot) && !w.anyWritten(slot, t.latest, t.binding)
	savedSince := w.anyWritten(slot, t.latest, func(at Place, e entry) bool { return int(e.writer) == t.self && t.binding(at, e) })
	readable := w.logs[slot.Log].status <= sealed && !w.at(slot).wiped
	traced := readable && slot == t.latest || !t.obscured(slot)
	must = current && traced && replays || readable && (t.offered.Set || replays && !savedSince)
	return must, current || slot == t.latest || t.offered.Set || replays
}

// judge holds a call's offer or outcome to the manual.
func (w *world) judge(i int, action Action, at Place) {
	t := trial{&w.devices[i], w, i, w.devices[i].tip}
	if action == Saved {
		t.latest = later(t.latest, at)
	}
	mustSucceed, maySucceed := t.success()
	if action == Saved {
		require(t.firstSaved() && w.at(at).origin == t.first().slot, "another write passes for this update")
		require(maySucceed, "a value that has been replaced passes for saved")
		return
	}
	require(!mustSucceed, "a saved value is sent again, or ends in a conflict")
	outdated, maybeOutdated := t.byBase()
	overtaken, maybeOvertaken := t.byRepeat()
	if action == Send {
		require(at == t.latest.Next(), "a value is offered for another slot than the next")
		require(!outdated, "a version after the base is written over")
		require(!overtaken, "a repeat writes over a later version")
		return
	}
	require(maybeOutdated || maybeOvertaken, "a conflict, although nothing can have been written")
	require(at == t.latest && w.at(at).value != tombstone, "the winner is not the latest version")
	require(!t.offered.Set || !w.wrote(i, t.offered.Value, t.value), "a call that saved its value ends in a conflict")
	maybeSaved := t.call.Value.MaybeSaved(&t.state)
	require(maybeSaved || !t.firstSaved(), "a conflict hides that the first call saved the value")
	require(!maybeSaved || t.first().open, "a new update is taken for a repeat")
}

// judgeUndecided allows a call to end so only if it cannot read the slot that it offered its value for.
func (w *world) judgeUndecided(d *device) {
	slot := d.offered.Value
	hidden := w.logs[slot.Log].status > sealed || !slot.After(w.tip(slot.Log)) && w.at(slot).wiped || !slot.After(d.read)
	require(d.offered.Set && hidden, "a call gives no outcome, although it could")
}

// judgeFailure holds a call that ends with no outcome to saying whether it may have saved its value.
func (w *world) judgeFailure(i int, doubt bool) {
	d := &w.devices[i]
	require(doubt || !d.offered.Set || !w.wrote(i, d.offered.Value, d.value), "a call denies having saved a value that it did")
	mayArrive := slices.ContainsFunc(w.flying, func(r request) bool { return r.device == i && r.offer == offer{w.current().Next(), d.value} })
	require(doubt || !mayArrive, "an earlier call's outcome passes for known, although its request may yet arrive")
	require(!doubt || d.first().open, "a value that was never sent is in doubt")
}

func (w *world) judgeWrite(r request) {
	require(!r.disclaimed, "a value is saved after its call denied that")
}

// judgeVerdict holds monitoring to telling the user of just the versions that the device did not write. A copy is
// for package monitor to judge, so here it need only not pass for the device's own.
func (w *world) judgeVerdict(i int, at Place, verdict Verdict) {
	require(verdict == News || verdict == Familiar, "an honest log is accused")
	if d, e := &w.devices[i], w.at(at); d.joined.Set && at.After(d.joined.Value) && e.value != tombstone {
		require(int(w.at(e.origin).writer) == i || verdict == News, "another device's version is not reported")
		require(int(e.writer) != i || verdict == Familiar || e.wiped, "the device's own version is reported as another's")
	}
}
