package deploy

import (
	"bytes"
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/move"
	"keyferry.example/keyferry/kt"
)

// TrailIndex finds labels in the audit trail of erasures.
type TrailIndex struct {
	keys    []trailKey // those that some entry was made with
	all     []*TrailEntry
	entries map[[fingerprintSize]byte][]mention
}

// mention is an erasure that named a label.
type mention struct {
	*TrailEntry
	place int // of the label's fingerprint
}

// IndexErasures reads the whole audit trail. It fails at a file that may hide entries, such as a packed trail.
func (f *Folder) IndexErasures() (*TrailIndex, error) {
	if _, others, _ := trailFiles(filepath.Join(f.Dir, trailFolder)); len(others) > 0 { // the reading reports any error
		return nil, fmt.Errorf("%s is not the record of an erasure: unpack it if it holds some, and move it out of the trail", others[0])
	}
	x := &TrailIndex{entries: map[[fingerprintSize]byte][]mention{}}
	_, err := f.readKeyedTrail("kept erased", func(key trailKey, e *TrailEntry) bool {
		if !slices.ContainsFunc(x.keys, func(known trailKey) bool { return bytes.Equal(known, key) }) {
			x.keys = append(x.keys, key)
		}
		summary := e.Summary()
		summary.Sooner, x.all = e.Sooner, append(x.all, &summary)
		for place, fingerprint := range e.Fingerprints {
			var short [fingerprintSize]byte
			if copy(short[:], fingerprint); place == 0 || !bytes.Equal(fingerprint, e.Fingerprints[place-1]) {
				x.entries[short] = append(x.entries[short], mention{&summary, place})
			}
		}
		return false
	})
	return x, err
}

func (x *TrailIndex) naming(label []byte) (entries []mention) {
	for _, key := range x.keys {
		entries = append(entries, x.entries[[fingerprintSize]byte(key.fingerprint(label))]...)
	}
	return entries
}

// Has reports whether an ID is that of an erasure.
func (x *TrailIndex) Has(id string) bool {
	return slices.ContainsFunc(x.all, func(e *TrailEntry) bool { return e.ID == id })
}

// Completed reports whether an ID is that of an erasure which every server confirmed.
func (x *TrailIndex) Completed(id string) bool {
	return slices.ContainsFunc(x.all, func(e *TrailEntry) bool { return e.ID == id && e.Complete })
}

// Naming returns the IDs of the erasures that named a label.
func (x *TrailIndex) Naming(label []byte) (ids []string) {
	for _, e := range x.naming(label) {
		ids = append(ids, e.ID)
	}
	return ids
}

// Outside returns the IDs of the erasures that a log did not take itself after it had reached a size.
func (x *TrailIndex) Outside(log string, size kt.Size) (ids []string) {
	for _, e := range x.all {
		if !e.takenBy(log, size) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// Preceding returns those of them that were sent to a log which has since been left, and whose labels have not all been erased again.
// Only a repeat that completed counts, since any other may have missed a log to which the values have moved.
// One that was killed names no log, and counts unless it is known to have begun after those had stopped.
func (x *TrailIndex) Preceding(log string, size kt.Size, left []string, leftBy kt.Timestamp) (ids []string) {
	precedes := func(e *TrailEntry) bool {
		if e.Finished.IsZero() {
			return leftBy == 0 || kt.Timestamp(e.Started.UnixMilli()) < leftBy
		}
		return !e.takenBy(log, size) && slices.ContainsFunc(e.Logs, func(l move.LogErasure) bool { return slices.Contains(left, l.Log) })
	}
	for _, mentions := range x.entries {
		for _, e := range mentions {
			repeats := func(m mention) bool {
				return m.Complete && (m.takenBy(log, size) || m.Started.After(e.Started) && !precedes(m.TrailEntry))
			}
			if precedes(e.TrailEntry) && !slices.ContainsFunc(mentions, repeats) {
				ids = append(ids, e.ID)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Covers reports whether an erasure was meant for the version of a label that an entry of a log added.
func (x *TrailIndex) Covers(log string, label []byte, entry kt.Position, added func() time.Time) bool {
	return slices.ContainsFunc(x.naming(label), func(e mention) bool { return e.covers(log, entry, kt.Timestamp(added().UnixMilli())) })
}

// Attempts returns the IDs of the erasures that cover such a version, and whether one is known to have reached it,
// because it completed or that log took it. The operator was told to repeat the others, and may have thought better of it.
func (x *TrailIndex) Attempts(log string, label []byte, entry kt.Position, added time.Time) (ids []string, reached bool) {
	for _, e := range x.naming(label) {
		if e.covers(log, entry, kt.Timestamp(added.UnixMilli())) {
			ids, reached = append(ids, e.ID), reached || e.Complete || e.takenBy(log, 0)
		}
	}
	return ids, reached
}

// takenBy reports whether a log took the erasure after it had reached a size.
func (e *TrailEntry) takenBy(log string, size kt.Size) bool {
	return slices.ContainsFunc(e.Logs, func(l move.LogErasure) bool { return l.Log == log && l.Size > size })
}

// covers holds for whatever was added before the erasure, and for nothing added after it, since positions
// do not compare between the branches of a fork. A log that took the erasure says when that was. For any other it is
// the earliest time on any clock, so that one which ran ahead destroys no later value.
func (e mention) covers(log string, entry kt.Position, added kt.Timestamp) bool {
	var own move.LogErasure
	began := kt.Timestamp(e.Started.UnixMilli())
	for _, l := range e.Logs {
		if began = min(began, cmp.Or(l.Time, began)); l.Log == log {
			own = l
		}
	}
	for _, part := range e.Sooner {
		if _, found := slices.BinarySearch(part.Labels, e.place); found && part.Log == log {
			own.Size, own.Time = part.Size, part.Time
		}
	}
	return added < cmp.Or(own.Time, began) || entry.Size() <= own.Size && (own.Time == 0 || added == own.Time)
}
