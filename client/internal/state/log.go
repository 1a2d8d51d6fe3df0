package state

import (
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Log is one device's knowledge of one log. After a change to Proven or Progress, call [State.TouchLog].
type Log struct {
	*Identity
	Proven
	Progress
	Contacts map[string]Contact // by label
	Cache    Cache
}

// Proven is what the logs have signed. It is stored, and only ever grows.
type Proven struct {
	View      *kt.View       // nil until the first answer; each view extends the one before
	Final     *kt.SignedRoot // set once the seal is proven
	Heir      kt.Hash        // the successor that the seal names
	Announced bool           // a distinguished entry holds the successor record
	Recorded  *kt.SignedRoot // the final head as a later log records it, which Final must equal
	// RecordedBy is the least size of the successor that is known to hold that record, or zero.
	RecordedBy kt.Size
}

// Progress is how far the device has got with its duties in a log. It is stored.
type Progress struct {
	// Since is the last distinguished entry when the log was first seen, and Lived says
	// that it was not yet sealed then. Reserved labels are monitored from there only if no log so far has Lived.
	Since kt.Optional[kt.Position]
	Lived bool

	History History
	Retired bool // the archive stands in for the log
	// CopyUnchecked says that an owned label took its copy in the successor before the log came back and
	// showed its tombstone. It is too late to tell whether others were shown an absence in between.
	CopyUnchecked bool

	// Compared is the size up to which the view is known to be what a stranger is shown.
	Compared kt.Size
	// Strangers are the answers to anonymous requests whose heads have yet to be linked to the view. Replace it to change it.
	Strangers []Stranger
	// WasAudited is Identity.Audited as it was when the record was stored. It outlasts the log's configuration.
	WasAudited bool
	// A pass is one check of all the contacts, by one call to Monitor or several to MonitorWithin. LatestPass
	// is the last to have checked any, and PausedPass the one that MonitorWithin has yet to finish, or zero.
	LatestPass, PausedPass uint64
	// OutOfTime, of the first log, says that MonitorWithin has run out of time since it last finished.
	OutOfTime bool
	// Inherited, of the first log, has the earlier logs that were lost whole, and that the app has been told of.
	Inherited []kt.Hash
	// SealExamined says that the log or its archive has shown the successor record at the final head.
	SealExamined bool
	// AwaitsIndex says that the last call to ask whether the log has an archive did not wait for the answer.
	AwaitsIndex bool
	// CutShort says that a long reply about an owned label has broken off, since monitoring last finished with the log.
	CutShort bool
	Judged   Judged
}

// Stranger is a verified response to a client with no view.
type Stranger struct {
	Op       api.Op
	Response []byte
}

// History says how much of a log's history a device has checked.
type History uint8

// The states, which package client explains. Their numbers are stored.
const (
	Open History = iota
	Closed
	Unverified
)

// Judged has the matters on which the device has made up its mind, and raised any caveat.
type Judged struct{ Seal, Receipt, Order bool }

// Cache spares requests. It is not stored, so it holds no duty, and only what the device can learn again.
type Cache struct {
	Unsealed    kt.Size          // the greatest size at which the log is proven to have no seal
	ComparedIn  int              // the latest log whose copy of the record of the final head has been read
	Replayed    bool             // a closing auditor has signed the final head
	Unsupported error            // why the device cannot follow the successor
	Uncompared  error            // why a comparison is still owed
	Guesses     kt.Optional[int] // how many searches ahead in the successor may yet be wasted

	recent []Point // some heads that the view is known to extend
}

// recentHeads is how many of its earlier heads a device remembers for each log.
const recentHeads = 32

// Head returns the latest head that the device holds. Its size is zero if there is none.
func (l *Log) Head() kt.SignedRoot {
	switch {
	case l.Final != nil:
		return *l.Final
	case l.View == nil:
		return kt.SignedRoot{}
	}
	return l.View.Head()
}

// Timestamp returns that of Head, or zero if that head came from an archive.
func (l *Log) Timestamp() kt.Timestamp {
	if l.View == nil || l.View.Size() != l.Head().Size {
		return 0
	}
	return l.View.Timestamp()
}

// Time is Timestamp as a time.
func (l *Log) Time() time.Time { return time.UnixMilli(int64(l.Timestamp())) }

// Knows reports whether the view is known to be at head, or to extend it.
func (l *Log) Knows(head kt.SignedRoot) bool {
	return l.View != nil && PointOf(l.View.Head()) == PointOf(head) || slices.Contains(l.Cache.recent, PointOf(head))
}

// Remember notes a head that the view is proven to extend.
func (l *Log) Remember(head kt.SignedRoot) {
	if len(l.Cache.recent) == recentHeads {
		l.Cache.recent = slices.Delete(l.Cache.recent, 0, 1)
	}
	l.Cache.recent = append(l.Cache.recent, PointOf(head))
}

// Advance takes a view that extends the log's.
func (s *State) Advance(l *Log, view *kt.View) {
	if l.View != nil {
		l.Remember(l.View.Head())
	} else if !l.Lived { // or it has inherited an earlier start
		l.Since, l.Lived = l.Verifier.RightmostDistinguished(view), l.Final == nil
	}
	l.View = view
	s.TouchLog(l)
}

// Used reports whether the device has been shown anything in the log, or in forgotten ones before it.
func (l *Log) Used() bool { return l.View != nil || l.Lived }

// Stands reports whether the log is sealed, and a later log records the same final head.
func (l *Log) Stands() bool { return l.Final != nil && l.Recorded != nil }

// Unconfirmed reports a seal that other phones may never have had cause to notice.
func (l *Log) Unconfirmed() bool { return l.Final != nil && !l.Announced && l.Pin != PointOf(*l.Final) }

// OffPin is the detail of the alarm for a log that defies its pin.
const OffPin = "its final head is not the one that the app ships"

// Defies reports whether the device holds another end to the log than a pin, or a head past it.
func (l *Log) Defies(pin Point) bool {
	other := func(head *kt.SignedRoot) bool { return head != nil && PointOf(*head) != pin }
	return pin.Size > 0 && (other(l.Final) || other(l.Recorded) || l.View.Size() >= pin.Size && other(new(l.View.Head())))
}

// ExpectedFinal returns the size at which the app or a later log says that this log ends, or zero.
func (l *Log) ExpectedFinal() kt.Size {
	if l.Pin.Size == 0 && l.Recorded != nil {
		return l.Recorded.Size
	}
	return l.Pin.Size
}

// ToCompare returns the size of the view's last distinguished head. None follows a final head, so that counts as one.
func (l *Log) ToCompare() kt.Size {
	if l.Final != nil {
		return l.View.Size()
	}
	if last := l.Verifier.RightmostDistinguished(l.View); last.Set {
		return last.Value.Size()
	}
	return 0
}

// OwesComparison reports whether the view has a head that has yet to be compared. Closing the log does not
// end that duty. An audited log has none, since its auditor signs only one branch.
func (l *Log) OwesComparison() bool {
	return !l.Audited && l.View != nil && (l.Compared < l.ToCompare() || len(l.Strangers) > 0)
}

// Unfinished reports whether the device has yet to finish with some user's label in a log.
func (s *State) Unfinished(l *Log) bool {
	for label, known := range l.Contacts {
		if !chain.IsReserved([]byte(label)) && (known.Watch != nil || known.Moved()) {
			return true
		}
	}
	return s.AnyAccount(func(a *Account) bool { return !a.Reserved() && a.Track(l.Index) != nil })
}

// VerifyHeads checks the signature of each head that the device holds. A damaged one would have it accuse an honest log.
func (s *State) VerifyHeads() error {
	for _, l := range s.Logs {
		if l.View != nil && l.Config.VerifyHead(l.View.Head()) != nil || l.Final != nil && l.Config.VerifyHead(*l.Final) != nil {
			return fmt.Errorf("the head of log %d is damaged", l.Index)
		}
	}
	return nil
}
