package kt

import "slices"

// CanClose reports whether the owner can go on by CloseRequest, in a log of the given final size. It cannot
// if it has verified the last entry, or if an entry after its verified one added several versions at once,
// since it keeps only the last of those. Owner monitoring gets it past that.
func (o *Owner) CanClose(final Size) bool {
	if o.verifiedAll(final) {
		return false
	}
	next := o.passed()
	for _, added := range o.history {
		if uint64(added.Version) > next {
			return false
		}
		next = max(next, uint64(added.Version)+1)
	}
	return true
}

// Closed reports whether the owner has nothing left to check in a log of the given final size.
func (o *Owner) Closed(final Size) bool { return o.verifiedAll(final) && len(o.entries) == 0 }

func (o *Owner) verifiedAll(final Size) bool {
	return o.verified.Set && o.verified.Value >= final.Last()
}

// passed returns how many versions the verified entry has.
func (o *Owner) passed() uint64 {
	if !o.verified.Set {
		return 0
	}
	return countThrough(o.greatestAt(o.verified.Value))
}

// CloseRequest returns the request for the next page of closing.
func (o *Owner) CloseRequest(view *View) OwnerCloseRequest {
	return OwnerCloseRequest{Last: view.Size(), Label: o.label, Start: o.verified, Greatest: o.Greatest()}
}

// OwnerClose checks the answer to owner.CloseRequest(b.View), which needs b.Final and owner.CanClose.
// The result has the versions that are new to the owner, and its Position is the last entry that the page
// covers. Until that is the log's last, the owner can go on only by further pages.
//
// A page leaves the monitoring map as it is. It does not look between the entry that added a version and
// the next distinguished one, where the log could have left the version out. So climb the owner's Pages too.
func (v *Verifier) OwnerClose(b Basis, owner *Owner, response []byte) (*Updated, error) {
	return v.checkClose(b, owner, response, false)
}

func (v *Verifier) checkClose(b Basis, owner *Owner, response []byte, replayed bool) (*Updated, error) {
	if b.Final == nil || !owner.CanClose(b.Final.Size) {
		return nil, badRequest("the owner cannot close this log yet")
	}
	x := v.open(b, response)
	defer x.release()
	u, versions, err := x.startPage(owner, readNumber[Position](&x.in), false)
	if err != nil {
		return nil, err
	}
	x.basis.Closing = true // so that only the final head is admitted
	known := countThrough(owner.Greatest())
	opened := known + uint64(len(u.Values))
	next, shown := *owner, opened
	if replayed {
		next = x.checkReplayed(next, opened)
	} else {
		next, shown = x.checkClosing(next, u.Position)
	}
	x.refuseCommitments(versions, shown)
	if next.verified != Some(u.Position) || max(known, next.passed()) != opened {
		x.fail("a page of closing does not end where it says, or lacks values")
	}
	u.View, err = x.finish()
	if err != nil {
		return nil, err
	}
	u.Owner = next.trimmed()
	return u, nil
}

// startPage decodes what follows the end in a page of closing or of a descent, and fills the keyring. It returns the
// opened versions, which are yet to be proven, and the version of each of x.steps.
func (x *exchange) startPage(owner *Owner, end Position, closing bool) (*Updated, []Version, error) {
	u := &Updated{Position: end, First: successor(owner.Greatest()), Proven: true}
	var openings []Opening
	u.Values = readVector[uint16](&x.in, nil, func(r *reader) []byte {
		openings = append(openings, readOpening(r))
		return readOpaque[uint32](r)
	})
	versions := readVector[uint16](&x.in, nil, readNumber[Version])
	x.readSteps(len(versions))
	if err := x.start(closing); err != nil {
		return nil, nil, err
	}
	opened := countThrough(owner.Greatest()) + uint64(len(u.Values))
	x.keys = append(x.keys, owner.keys...)
	x.learnSteps(owner.label, versions, func(v Version) bool { return uint64(v) >= opened })
	u.commit(x, openings, owner.label)
	return u, versions, nil
}

// refuseCommitments fails if a step has a commitment although its version is not among those shown to exist.
func (x *exchange) refuseCommitments(versions []Version, shown uint64) {
	for i := range x.steps {
		if x.steps[i].commitment.Set && uint64(versions[i]) >= shown {
			x.fail("a ladder step has a commitment where none belongs")
		}
	}
}

// checkClosing runs a page up to an entry, and returns the owner after it. Of the entries passed, that
// remembers the last, and the last that the draft's own rule distinguishes. It also returns how many
// versions the page shows to exist.
func (x *exchange) checkClosing(o Owner, end Position) (Owner, uint64) {
	lasting := x.rightmostDistinguished()
	var atLasting Optional[Version]
	if lasting.Set && o.verified.Set && lasting.Value <= o.verified.Value {
		atLasting = o.greatestAt(lasting.Value)
	}
	count, reached := o.passed(), Optional[Position]{}
	shown := x.closeOwner(o.verified, count, func(p Position, found uint64) bool {
		if found < countThrough(o.greatestAt(p)) {
			x.fail("an entry lacks a version that the owner knows to be there")
		}
		count, reached = found, Some(p)
		if reached == lasting {
			atLasting = greatestOf(int(count))
		}
		return p >= end || x.err != nil
	})
	var history []MapEntry
	if atLasting.Set {
		history = append(history, MapEntry{lasting.Value, atLasting.Value})
	}
	if count > countThrough(atLasting) {
		history = append(history, MapEntry{reached.Value, Version(count - 1)})
	}
	searched := func(e MapEntry) bool { return uint64(e.Version) < count }
	o.history = append(history, slices.DeleteFunc(slices.Clone(o.history), searched)...)
	o.verified, o.keys = reached, x.keys
	return o, shown
}
