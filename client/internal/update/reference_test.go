package update

// The reference. It keeps no summary of the past, as State does: it remembers what the app was told and
// what was sent, and reads the logs' whole history afresh for every verdict.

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
	joined kt.Optional[Place]
	told   Place     // the last version that Own, a save or a conflict returned
	sent   []offer   // all that were not plainly refused
	untold [2]untold // for each value
	cuts   []offer   // for each log that went before the device had read it to its end, the last place that it read
	callMemory
}

// untold is a value that may have arrived, and whose outcome the app has not been given, if it is sent.
type untold struct {
	sent     bool
	latest   bool               // the other value has not been offered since
	after    Place              // the version before its last slot
	previous kt.Optional[shown] // of the first call
}

type callMemory struct {
	value    byte
	previous kt.Optional[shown]
	base     Place              // told, when the call began
	offers   []offer            // its own
	last     kt.Optional[Place] // the slot of its last offer, unless that was refused
	doubtful bool               // some request of the call was not refused
}

// observe notes two things that a device may just have been shown. One is an absence from the log after one that
// is gone, so that nothing sent there was saved. The other is its first sight, before which it has read nothing.
func (d *device) observe(wasUnseen bool) {
	if latest := d.worldly(d.state.Latest.Place); wasUnseen && !d.state.Unseen.Set && latest.Versions == 0 {
		carried := func(o offer) bool { return o.slot == latest.Next() }
		d.sent, d.offers = slices.DeleteFunc(slices.Clone(d.sent), carried), slices.DeleteFunc(slices.Clone(d.offers), carried)
	}
	if !d.joined.Set && d.state.Joined.Set {
		d.joined, d.cuts = kt.Some(d.worldly(d.state.Joined.Value)), nil
		for log := range d.joined.Value.Log {
			d.cuts = append(d.cuts, offer{slot: Place{Log: log}})
		}
	}
}

func (d *device) offering(o offer, mayArrive bool) {
	if u := &d.untold[o.value-'x']; mayArrive || u.sent {
		d.untold['y'-o.value].latest = false
		if !u.sent {
			u.previous = d.previous
		}
		*u = untold{sent: true, previous: u.previous, latest: true, after: Place{o.slot.Log, o.slot.Versions - 1}}
	}
	if d.last = (kt.Optional[Place]{}); mayArrive {
		d.last = kt.Some(o.slot)
		d.sent, d.offers, d.doubtful = append(slices.Clip(d.sent), o), append(slices.Clip(d.offers), o), true
	}
}

// returned notes an outcome. It is not that of an earlier call whose slot is still empty.
func (d *device) returned(at Place) {
	if d.told = later(d.told, at); !slices.Contains(d.sent, offer{d.worldly(d.state.Latest.Place).Next(), d.value}) {
		d.untold[d.value-'x'] = untold{}
	}
}

// passing notes that a log is gone. Its slot becomes version 0 of the next.
func (d *device) passing(log int) {
	last := d.worldly(d.state.Latest.Place)
	if last.Log != log {
		return
	}
	d.cuts = append(slices.Clip(d.cuts), offer{slot: last})
	for _, offers := range []*[]offer{&d.sent, &d.offers} {
		for _, o := range *offers {
			if o.slot == last.Next() {
				*offers = append(slices.Clip(*offers), offer{Place{log + 1, 1}, o.value})
			}
		}
	}
}

// version is an entry that a device can see.
type version struct {
	shown
	author Author
}

// history returns the versions that a device can see, up to one of them.
func (w *world) history(d *device, through Place) (versions []version) {
	before := byte(absent)
	for log, l := range w.logs {
		for i, e := range l.entries {
			v := version{shown{Place{log, uint64(i + 1)}, e.value}, Another}
			hidden := slices.ContainsFunc(d.cuts, func(cut offer) bool { return cut.slot.Log == log && v.at.After(cut.slot) })
			switch {
			case hidden || v.at.After(through) || e.value == tombstone:
				continue
			case slices.Contains(d.sent, offer{v.at, v.value}):
				v.author = ThisDevice
			case i == 0 && e.value == before:
				v.author = Mover
			}
			versions, before = append(versions, v), e.value
		}
	}
	return versions
}

// conflicts reports whether another device has written since the call's base.
func (d *device) conflicts(history []version) bool {
	base := shown{at: later(d.base, d.joined.Value)}
	for _, v := range history {
		if v.author == ThisDevice {
			base.at = later(base.at, v.at)
		}
	}
	if d.previous.Set {
		base = d.previous.Value
	}
	// If the base is in a part of a log that cannot be seen, the next version decides by its value.
	unseen := d.previous.Set && slices.ContainsFunc(d.cuts, func(cut offer) bool { return cut.slot.Log == base.at.Log && base.at.After(cut.slot) })
	for _, v := range history {
		if !v.at.After(base.at) {
			continue
		}
		isBase := d.previous.Set && v.at.Versions == 1 && v.value == base.value
		if !isBase && (v.author == Another || unseen) {
			return true
		}
		unseen = false
	}
	return unseen && base.value != absent
}

// repeats reports whether an earlier call saved this value without saying so, and it is still the latest.
func (d *device) repeats(history []version) bool {
	for _, v := range slices.Backward(history) {
		if v.author != Mover {
			u := d.untold[d.value-'x']
			return v.author == ThisDevice && v.value == d.value && u.sent && v.at.After(u.after) && (!d.previous.Set || !d.conflicts(history))
		}
	}
	return false
}

// replays returns the device's last version, if a call that the app has no outcome of saved this Replace's value there, given the same answer.
func (d *device) replays(history []version) (Place, bool) {
	for _, v := range slices.Backward(history) {
		if u := d.untold[d.value-'x']; v.author == ThisDevice {
			return v.at, d.previous.Set && v.value == d.value && u.sent && v.at.After(u.after) && u.previous == d.previous
		}
	}
	return Place{}, false
}

// overtaken reports whether the call repeats one that the app has no outcome of, and must conflict whatever its base is.
// may says that it is allowed to, since a log has gone in which the device could have missed a version.
func (d *device) overtaken(history []version) (must, may bool) {
	u := d.untold[d.value-'x']
	if !u.sent {
		return false, false
	}
	for _, v := range history {
		cut := slices.ContainsFunc(d.cuts, func(cut offer) bool { return cut.slot.Log >= u.after.Log && cut.slot.Log < v.at.Log })
		own := v.author == ThisDevice && (v.value == d.value || u.latest && !cut)
		if v.at.After(u.after) && !own {
			must = must || v.author != Mover || cut
		}
	}
	return must, slices.ContainsFunc(d.cuts, func(cut offer) bool { return cut.slot.Log >= u.after.Log })
}

// rewritten reports whether a version follows Replace's answer in a log that the label had left when the device joined.
func (w *world) rewritten(d *device) bool {
	base := d.previous.Value
	left := d.previous.Set && base.value != absent && base.value != erasure && base.at.Log < d.joined.Value.Log
	return left && w.tip(base.at.Log).After(base.at) && w.at(base.at.Next()).value != tombstone
}

// crossed reports whether a user's version follows Replace's answer in a log that is gone, and whether there is such a log.
func (w *world) crossed(d *device, latest Place) (must, may bool) {
	for at := d.previous.Value.at; d.previous.Set && at.Log < latest.Log; at = (Place{at.Log + 1, 1}) {
		cut := slices.ContainsFunc(d.cuts, func(cut offer) bool { return cut.slot.Log == at.Log })
		if cut && w.logs[at.Log].status > sealed {
			must, may = must || w.tip(at.Log).After(at) && w.at(at.Next()).value != tombstone, true
		}
	}
	return must, may
}

// judgeUndecided allows a call to end so only if it cannot read the slot that it offered its value for.
func (w *world) judgeUndecided(d *device) {
	hidden := func(o offer) bool {
		return w.logs[o.slot.Log].status > sealed || !o.slot.After(w.tip(o.slot.Log)) && w.at(o.slot).wiped || !o.slot.After(d.read)
	}
	require(slices.ContainsFunc(d.offers, hidden), "a call gives no outcome, although it could")
}

// landed returns the last version in which the device can see this call's own offer.
func (w *world) landed(d *device, through Place) (Place, bool) {
	for _, v := range slices.Backward(w.history(d, through)) {
		if slices.Contains(d.offers, offer{v.at, v.value}) {
			return v.at, true
		}
	}
	return Place{}, false
}

// judge holds a call to the one step that is right, given all up to the latest version that it has been shown.
func (w *world) judge(i int, action Action, at Place) {
	d := &w.devices[i]
	latest := later(d.worldly(d.state.Latest.Place), at)
	if action == Send {
		latest = Place{at.Log, at.Versions - 1}
	}
	history := w.history(d, latest)
	slot, landed := w.landed(d, latest)
	base := d.base
	if d.previous.Set {
		base = d.previous.Value.at
	}
	erased := slices.ContainsFunc(history, func(v version) bool {
		u := d.untold[d.value-'x'] // a repeat turns on the first call's slot, which may be its own base
		return w.at(v.at).wiped && (v.at.After(base) || u.sent && v.at == u.after.Next())
	})
	overtaken, unseen := d.overtaken(history)
	if action == Conflict && d.last.Set {
		own := d.last.Value
		require(own.After(w.tip(own.Log)) || w.at(own).value != d.value, "a call that saved its value ends in a conflict")
	}
	rewritten := w.rewritten(d)
	copied := latest.Log > base.Log && latest.Versions <= 1 && w.at(latest).value == d.previous.Value.value
	outdated := d.previous.Set && latest.After(base) && !copied // by whichever device
	gone, maybeGone := w.crossed(d, latest)
	earlier, replays := d.replays(history)
	if u := d.untold[d.value-'x']; action == Conflict && u.sent && !u.after.Next().After(w.tip(u.after.Log)) && w.at(u.after.Next()).value == d.value {
		require(d.call.Value.MaybeSaved(&d.state), "a conflict hides that the first call saved the value")
	}
	switch readable := landed && !w.at(slot).wiped && w.logs[slot.Log].status <= sealed; {
	case action == Saved:
		require(w.at(at).value == d.value, "a value is reported saved where the log has another")
		require(landed && at == slot || d.repeats(history) || replays && at == earlier, "an old version passes for this update")
	case action == Conflict && erased: // monitoring may have met a version too late to know it for its own, or for a copy
	case readable, d.repeats(history), replays && !w.at(earlier).wiped && w.logs[earlier.Log].status <= sealed:
		require(false, "a saved value is sent again, or ends in a conflict")
	case action == Conflict:
		require(d.conflicts(history) || overtaken || unseen || rewritten || outdated || maybeGone, "a conflict, although no other device has written")
		require(at == latest && w.at(at).value != tombstone, "the winner is not the latest version")
	default:
		require(!d.conflicts(history), "another device's version is written over")
		require(!rewritten, "a version from before the device joined is written over")
		require(!gone, "Replace writes over a version in a log that is gone")
		require(!outdated, "Replace writes over a version that its value was not made from")
		require(!overtaken, "a repeat writes over a later version")
	}
}

// judgeFailure holds a call that ends with no outcome to saying whether it may have saved its value.
func (w *world) judgeFailure(i int, doubt bool) {
	d := &w.devices[i]
	slot := d.last.Value
	saved := d.last.Set && !slot.After(w.tip(slot.Log)) && w.at(slot).value == d.value
	require(doubt || !saved, "a call denies having saved a value that it did")
	open := slices.Contains(d.sent, offer{d.worldly(d.state.Latest.Place).Next(), d.value})
	require(doubt || !open, "an earlier call's outcome passes for known, although its slot has not been seen")
	require(!doubt || slices.ContainsFunc(d.sent, func(o offer) bool { return o.value == d.value }), "a value that was never sent is in doubt")
}

func (w *world) judgeWrite(r request) {
	require(!r.disclaimed, "a value is saved after its call denied that")
}

// judgeVerdict holds monitoring to telling the user of just the versions that the device did not write.
func (w *world) judgeVerdict(d *device, at Place, verdict Verdict) {
	require(verdict == News || verdict == Familiar, "an honest log is accused")
	if e := w.at(at); d.joined.Set && at.After(d.joined.Value) && e.value != tombstone {
		own := slices.Contains(d.sent, offer{at, e.value})
		require(own || verdict == News, "another device's version is not reported")
		require(!own || verdict == Familiar || e.wiped, "the device's own version is reported as another's")
	}
}
