package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
)

// An owner learns of other devices' versions one entry at a time, and the draft lets it write only once
// it knows them all. A thief who writes thousands could so put off the revocation of his own key.
// So a device that is far behind leaps: it finds the latest version as any contact would, offers its
// value to follow that one, and searches again to see it saved under a signed head.
//
// A leap skips no check. The ownership stays where it was, so the next Own or Monitor still reads and
// reports every version in between, and must then meet the saved value in its place.

// farBehind is how many missed versions make an update leap. Fewer take one more round trip.
const farBehind = mostAhead

var errFarBehind = errors.New("the device has many versions to learn of")

// leap is a value that the device has sent for a version which its ownership has yet to reach.
type leap struct {
	at      mark
	value   kt.Hash
	savedBy kt.Size // of the head at which a search showed it there, or zero
}

func (l leap) saved() bool { return l.savedBy > 0 }

// awaits reports whether the device has sent a value, and does not know what became of it.
func (a *account) awaits(value kt.Hash) bool {
	return slices.Contains(a.pending, value) || a.openLeap(value) != nil
}

func (a *account) openLeap(value kt.Hash) *leap {
	if i := slices.IndexFunc(a.leaps, func(l leap) bool { return l.value == value && !l.saved() }); i >= 0 {
		return &a.leaps[i]
	}
	return nil
}

func (a *account) dropOpenLeap(value kt.Hash) {
	a.leaps = slices.DeleteFunc(a.leaps, func(l leap) bool { return l.value == value && !l.saved() })
}

// meetLeaps compares a version with the values that leaps sent for it, and reports whether it is
// this device's. stored is nil if the log says that it was erased.
func (d *draft) meetLeaps(at mark, stored []byte) (own bool) {
	for _, l := range d.leaps {
		switch same := stored != nil && digest(stored) == l.value; {
		case l.at != at:
		case same && l.saved():
			own = true
		case same:
			own, d.landed, d.landedAt = true, l.value, at
		case l.saved() && stored != nil:
			d.report(Change{Version: kt.Version(at.versions - 1), Lie: LieRewritten})
		}
	}
	d.leaps = slices.DeleteFunc(d.leaps, func(l leap) bool { return l.at == at })
	return own
}

// missLeaps raises an alarm for each value that a search showed in a log, but that the ownership has
// not met by the end of the label's versions there.
func (d *draft) missLeaps(log int) {
	for _, l := range slices.Clone(d.leaps) {
		if l.at.log == log {
			d.meetLeaps(l.at, []byte{})
		}
	}
}

// skipLeaps ends the leaps in a log that is gone. The last value that one saved is what the copy should be,
// and not the older one at which the ownership stopped.
func (a *account) skipLeaps(log int) {
	for _, l := range a.leaps {
		if l.at.log == log && l.saved() {
			a.value, a.content = l.value, contentValue
		}
	}
	a.leaps = slices.DeleteFunc(a.leaps, func(l leap) bool { return l.at.log == log })
}

// withholdsLeap reports whether a search lacks a version that an earlier head was shown to hold.
func (d *draft) withholdsLeap(found *kt.Found) bool {
	return slices.ContainsFunc(d.leaps, func(l leap) bool {
		return l.saved() && l.at.log == d.r.log.Index && l.at.versions > versionsIn(found) && l.savedBy <= found.View.Size()
	})
}

// leap is run for a device that is far behind.
func (w *writer) leap(ctx context.Context) (Answer, error) {
	var (
		d       *delivery
		offered mark // the version for which the log has answered an offer
	)
	for {
		latest, err := w.Lookup(ctx, w.label)
		if err != nil {
			return Answer{}, err
		}
		saved, err := w.settleLeap(ctx, latest)
		if err != nil || saved.Found {
			return saved, err
		}
		next, err := w.prepareLeap(latest)
		if err = worse(err, w.flush(ctx)); err != nil {
			return Answer{}, err
		}
		if l, _ := w.snapshot(next.log); d == nil || d.log != l.endpoint {
			d = w.newDelivery(l.endpoint, effortUpdate, w.label)
		}
		if offered == next {
			err = d.retry(ctx, api.Errorf(api.Behind, "no search shows the update yet"))
		} else {
			offered, err = w.offer(ctx, d, latest, next)
		}
		if err != nil {
			return Answer{}, err
		}
	}
}

// settleLeap finds out what became of the value, if it was sent for a version that now exists.
// It returns an answer that is Found if the value is saved.
func (w *writer) settleLeap(ctx context.Context, latest Answer) (shown Answer, err error) {
	a := cmp.Or(w.account(w.label), new(account))
	sent := a.openLeap(w.digest)
	if w.sent && a.landed == w.digest { // a Monitor has caught up meanwhile, and met it
		sent = &leap{at: a.landedAt}
	}
	if sent == nil || sent.at.after(latest.mark()) {
		return Answer{}, nil
	}
	shown = latest
	if sent.at != latest.mark() {
		shown, err = w.LookupVersion(ctx, sent.at.log, w.label, kt.Version(sent.at.versions-1))
	}
	if err != nil && !errors.Is(err, ErrErased) {
		return Answer{}, err
	}
	own := shown.Found && bytes.Equal(shown.Value, w.value)
	w.amend(func(a *account) {
		if l := a.openLeap(w.digest); l != nil && own {
			l.savedBy = shown.Size
		}
		a.dropOpenLeap(w.digest)
	})
	// An earlier call's value counts for this call only while it is the latest.
	repeats := sent.at == latest.mark() && (!w.replaces || sent.at.after(w.since))
	if !own || !w.sent && !repeats {
		return Answer{}, nil
	}
	return shown, w.reportSaved(ctx)
}

// prepareLeap records that the value is about to be sent, and returns the version that it would be.
func (w *writer) prepareLeap(latest Answer) (next mark, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	a, at := w.accounts[string(w.label)], latest.mark()
	if a == nil {
		return next, api.Errorf(api.Invalid, "the label was disowned during the update")
	}
	a = a.clone()
	defer w.setAccount(a)
	if !a.settled { // to a new device, only what follows is news
		a.settled, a.joined = true, at
	}
	if !w.anchored {
		w.since, w.anchored = a.joined, true
	}
	a.confirmed = 0 // the ownership is not at the latest version
	a.foreign = later(a.foreign, a.lastForeign(at))
	if a.foreign.after(w.since) {
		return next, cmp.Or(w.alarmFor(w.label), error(&ConflictError{Winner: latest}))
	}
	next = mark{at.log, at.versions + 1}
	a.dropOpenLeap(w.digest)
	a.landed = kt.Hash{} // an earlier version with this value is not this call's
	a.leaps = append(a.leaps, leap{at: next, value: w.digest})
	return next, w.alarmFor(w.label)
}

func later(a, b mark) mark {
	if b.after(a) {
		return b
	}
	return a
}

// lastForeign returns the latest version, up to one that exists, which no leap is known to have saved.
func (a *account) lastForeign(at mark) mark {
	for slices.ContainsFunc(a.leaps, func(l leap) bool { return l.at == at && l.saved() }) {
		at.versions--
	}
	return at
}

// offer sends the value to follow the latest version, and returns next if the log has answered.
// Only an ownership that is up to date could check that answer, so it is not read.
func (w *writer) offer(ctx context.Context, d *delivery, latest Answer, next mark) (answered mark, err error) {
	request := kt.UpdateRequest{Last: latest.Size, Label: w.label, Values: [][]byte{w.stored}}
	if next.versions > 1 {
		request.Greatest = kt.Some(latest.Version)
	}
	token, err := w.token(ctx, w.label)
	if err != nil {
		return mark{}, err
	}
	_, err = d.send(ctx, &api.Request{Op: api.OpUpdate, Body: request.Encode(), Token: token, Nonce: w.nonce})
	w.sent, w.doubtful = w.sent || d.replied || d.doubtful, w.doubtful || d.doubtful
	if api.Is(err, api.Moved) || api.Is(err, api.NotMoved) {
		return mark{}, d.retry(ctx, api.AsError(err))
	}
	return next, err
}
