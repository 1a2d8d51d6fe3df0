package client

import (
	"crypto/sha256"
	"slices"

	"keyferry.example/keyferry/client/internal/update"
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

	// last is the latest version that the ownership has read, unless that is a tombstone.
	last update.Content
	// settled says that the device has once seen the current version. For a reserved label, it says that
	// the device has read the record.
	settled bool
	// writes is the state of the device's updates. They do not wait for the ownership, so it may be further on.
	writes update.State
}

func newAccount(label []byte, log int) *account {
	return &account{label: append([]byte{}, label...), tracks: []track{{log: log}}, writes: update.New(log)}
}

// track is an account in one log.
type track struct {
	log   int
	owner *kt.Owner // nil until ownership has been initialised
	// start is where that is to begin, if an update's first search has fixed it.
	start kt.Optional[kt.Position]
	// fromZero says that it begins before the first entry, as when the label came from the previous log.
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
	copied.tracks = slices.Clone(a.tracks)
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
}

func (a *account) drop(log int) {
	a.tracks = slices.DeleteFunc(a.tracks, func(t track) bool { return t.log == log })
	a.writes.End(log)
}

// startingAt returns the account of a new device, once an update has searched a log. Monitoring will
// begin the ownership at that head's last distinguished entry, as Own would have.
func (a *account) startingAt(sight update.Sight, distinguished kt.Optional[kt.Position]) *account {
	t := a.track(sight.Log)
	if t == nil || t.owner != nil || t.fromZero || t.start.Set {
		return a
	}
	a = a.clone()
	if t = a.track(sight.Log); sight.Sealed && a.livesIn(t.log) { // the device was shown nothing there to rely on
		*t, a.writes = track{log: t.log + 1, arrival: sight.Tombstone}, a.writes.Skip(sight)
	} else {
		t.start, t.fromZero = distinguished, !distinguished.Set
	}
	return a
}

// join settles an account whose updates have seen the current version. The ownership may begin after that version.
func (a *account) join() {
	if !a.settled && a.writes.Joined.Set {
		if a.settled = true; a.livesIn(a.writes.Latest.Log) {
			a.last = a.writes.Latest.Content
		}
	}
}

// untouched reports whether the device has only looked at the label.
func (a *account) untouched() bool {
	return a.writes.Idle() && !slices.ContainsFunc(a.tracks, func(t track) bool { return t.owner != nil })
}

// past returns the account once a log is gone in which it lived. It keeps its track there, in case the
// log comes back, unless the device had yet to start from anything that the log showed.
func (a *account) past(log int) *account {
	a = a.clone()
	if unread, ok := a.writes.Unread(log); ok {
		if a.last = unread.Content; unread.Author != update.ThisDevice { // the user has yet to hear of it, so its copy is news
			a.last.Digest = kt.Hash{}
		}
	}
	a.writes.Pass(log)
	a.home().copy = copySkipped
	a.leave(chain.Tombstone{}, copyPossible)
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

// firstUnfinished returns the first log that has to be asked before the owner has caught up.
// Client.mu must be held.
func (c *Client) firstUnfinished(a *account) int {
	for _, t := range a.tracks {
		if !t.proven() && !c.logs[t.log].retired {
			return t.log
		}
	}
	return a.home().log
}

// setAccount puts an account in place, and takes it past any logs that are retired.
func (c *Client) setAccount(a *account) {
	for _, l := range c.logs {
		if l.retired && a.livesIn(l.Index) {
			a = a.past(l.Index)
		}
		if l.retired && a.writes.Latest.Log == l.Index {
			a = a.clone()
			a.writes.Pass(l.Index)
		}
	}
	put(&c.accounts, string(a.label), a)
	c.touch(func() string { return accountKey(a.label) })
}
