package client

import (
	"crypto/sha256"
	"slices"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// account is what a device knows of a label that it owns, across logs. One that is in
// Client.accounts is never changed: a round edits a copy, and puts it in its place.
type account struct {
	label []byte
	// tracks has the logs in which the label is still monitored, in order. A user's label lives in
	// the last. A reserved label has one track, until its log is closed.
	tracks []track

	// content and value describe the latest version that is not a tombstone.
	content content
	value   kt.Hash // of the stored bytes

	// settled says that the device has once caught up. Versions before that are not news.
	// For a reserved label, it says that the device has read the record.
	settled bool
	// foreign is the latest version that this device did not write. A copy does not count.
	foreign mark
	// confirmed is the time of the last head that showed the latest version to be the latest.
	confirmed kt.Timestamp
	// pending has the values that this device has sent to follow the latest version, with no answer.
	pending []kt.Hash
	// landed is the last of those to turn up in the log, until an Update has reported it saved.
	landed   kt.Hash
	landedAt mark
	// untold is the value of an Update that met another device's version, but failed before it could say so.
	untold kt.Hash
	// leaps are the values that were sent while the device was far behind, until it catches up with each.
	leaps []leap
	// joined is the latest version when a new device leapt. Those up to it are not news.
	joined mark
}

// content is what kind of value an account has.
type content uint8

const (
	contentUnknown content = iota
	contentNone
	contentValue
	contentErased
)

// track is an account in one log.
type track struct {
	log   int
	owner *kt.Owner // nil until ownership has been initialised
	// fromZero says that the label came from the previous log while this device owned it.
	fromZero bool
	// arrival is the tombstone that led here. It is zero if the previous log ended without one.
	arrival chain.Tombstone
	// copy says what version 0 has to be, until it is seen.
	copy copyRule
	// unproven is the size of the log at the latest distinguished entry that claims to add versions.
	// They are only claims until owner monitoring gets there.
	unproven kt.Size
}

type copyRule uint8

const (
	copyNone     copyRule = iota // version 0 is an update like any other
	copyDue                      // it must be the value before the tombstone
	copyPossible                 // it is news unless it is the last value that the device saw
	copySkipped                  // the account has left this log unread, so every version in it is only news
)

func digest(stored []byte) kt.Hash { return sha256.Sum256(stored) }

func (a *account) clone() *account {
	copied := *a
	copied.tracks, copied.pending = slices.Clone(a.tracks), slices.Clone(a.pending)
	copied.leaps = slices.Clone(a.leaps)
	return &copied
}

func (a *account) reserved() bool { return chain.IsReserved(a.label) }

// track returns nil if the account is not monitored in that log.
func (a *account) track(log int) *track {
	if i := slices.IndexFunc(a.tracks, func(t track) bool { return t.log == log }); i >= 0 {
		return &a.tracks[i]
	}
	return nil
}

func (a *account) home() *track { return &a.tracks[len(a.tracks)-1] }

// livesIn reports whether a user's label has yet to leave a log, as far as the device knows.
func (a *account) livesIn(log int) bool { return !a.reserved() && a.home().log == log }

// needsSearch reports whether the device has to see a label as others do before it is up to date in a
// log. That holds where the label lives, and for a record from before the device began to monitor it.
func (a *account) needsSearch(t *track) bool {
	return a.livesIn(t.log) || a.reserved() && !a.settled && t.versions() > 0
}

// leave moves the account's home to the next log.
func (a *account) leave(tombstone chain.Tombstone, rule copyRule) {
	a.tracks = append(a.tracks, track{log: a.home().log + 1, fromZero: a.settled, arrival: tombstone, copy: rule})
	a.pending = nil
}

func (a *account) drop(log int) {
	a.tracks = slices.DeleteFunc(a.tracks, func(t track) bool { return t.log == log })
}

// past returns the account once a log is gone in which it lived. It keeps its track there, in case the
// log comes back, unless the device had yet to start from anything that the log showed.
func (a *account) past(log int) *account {
	a = a.clone()
	pending := a.pending // any of them may have been copied
	for _, l := range a.leaps {
		if l.at.log == log && !l.saved() {
			pending = append(pending, l.value)
		}
	}
	a.skipLeaps(log)
	a.home().copy = copySkipped
	a.leave(chain.Tombstone{}, copyPossible)
	a.pending = pending
	if !a.settled {
		a.drop(log)
	}
	return a
}

// byTombstone reports whether the account is in a log to which a tombstone has led it.
func (a *account) byTombstone(log int) bool {
	t := a.track(log)
	return t != nil && t.arrival != chain.Tombstone{}
}

// awaitsSeal reports whether only a seal has sent the account to a log, and the log has yet to
// confirm that seal. Client.mu must be held.
func (c *Client) awaitsSeal(a *account, log int) bool {
	return log > 0 && !a.reserved() && !a.byTombstone(log) && !c.logs[log-1].confirmed
}

// versions returns how many the device knows of in this log.
func (t *track) versions() uint64 {
	if t.owner == nil {
		return 0
	}
	return kt.UpdateRequest{Greatest: t.owner.Greatest()}.Next()
}

func (t *track) proven() bool { return t.unproven == 0 }

// firstUnfinished returns the first log that has to be asked before the label can be written.
// Client.mu must be held.
func (c *Client) firstUnfinished(a *account) int {
	for _, t := range a.tracks {
		if !t.proven() && !c.logs[t.log].retired {
			return t.log
		}
	}
	return a.home().log
}

// writable reports whether the device knows where the label lives, and has proof of what it knows.
// Client.mu must be held.
func (c *Client) writable(a *account) bool {
	home := a.home()
	return a.settled && c.firstUnfinished(a) == home.log && home.proven() &&
		home.owner != nil && home.copy != copyDue && c.logs[home.log].final == nil
}

// setAccount puts an account in place, and takes it past any logs that are retired.
func (c *Client) setAccount(a *account) {
	for _, l := range c.logs {
		if l.retired && a.livesIn(l.Index) {
			a = a.past(l.Index)
		}
		// The log can no longer prove its claim to have saved the value, so only the copy can.
		if t := a.track(l.Index); l.retired && t != nil && !t.proven() && a.landedAt.log == l.Index && a.landed != (kt.Hash{}) {
			a = a.clone()
			a.pending, a.landed = append(a.pending, a.landed), kt.Hash{}
		}
	}
	put(&c.accounts, string(a.label), a)
	c.touch(func() string { return accountKey(a.label) })
}
