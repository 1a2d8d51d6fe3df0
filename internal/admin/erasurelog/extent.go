package erasurelog

import (
	"cmp"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// All attempts at one request for erasure share one extent: the versions before its first mark on the label, or before
// its first attempt's start while no log has taken it. Only the logs' own heads bound that. judge says where a version lies,
// and every question in this file goes through it.

// verdict says where a version lies with respect to one attempt.
type verdict uint8

const (
	outside verdict = iota
	// No head dates the attempt in the version's log. The operator's clock then chooses which question is asked, and decides nothing.
	perhapsOutside
	perhapsInside
	inside
)

// version is the version of a label that an entry of a log added.
type version struct {
	log   string
	entry kt.Position
	added kt.Timestamp // by that log's clock
}

func versionAt(log string, entry kt.Position, added time.Time) version {
	return version{log, entry, kt.Timestamp(added.UnixMilli())}
}

// isBy reports whether the version's log had it by some head. The log's timestamps decide, if the head has one, since positions
// do not compare between the branches of a fork.
func (v version) isBy(head protocol.Moment) bool {
	return v.added < head.Time || v.entry.Size() <= head.Size && (head.Time == 0 || v.added == head.Time)
}

// judge takes one of a label's mentions, and all of them.
func (x *Index) judge(e mention, all []mention, v version) verdict {
	end := e.endIn(v.log)
	start, listed := e.startIn(v.log)
	guess := perhapsOutside
	if v.added < e.guessedStart() {
		guess = perhapsInside
	}
	switch {
	case v.isBy(end):
		return inside
	case x.isRedundant(e, all):
		return outside
	case end == beforeEverything && !e.Complete:
		return x.judgeRepeat(e, all, v)
	case end.Time > 0:
		return outside
	case v.isBy(start.Moment), !listed && x.listsLogAfter(e.Entry, v.log):
		return inside
	case start.Latest, !listed && (e.Complete || e.hasLatestStart()): // a log that it does not list was added later
		return outside
	case guess == perhapsOutside && (end.Size > 0 || !listed && len(e.Logs)+len(e.Sizes) > 0):
		return outside
	}
	return guess
}

// judgeRepeat is judge for a repeat that the version's log has not taken. It shares the extent of the attempts that it repeats,
// even if those are withdrawn. If their records are lost, it may be meant for any version up to its own start.
func (x *Index) judgeRepeat(e mention, all []mention, v version) verdict {
	firsts := x.repeatedBy(e, all)
	switch start, _ := e.startIn(v.log); {
	case start.Latest && !v.isBy(start.Moment):
	case len(firsts) == 0:
		return perhapsInside
	case slices.ContainsFunc(firsts, func(m mention) bool { return x.judge(m, all, v) == inside }):
		return inside
	}
	return outside
}

// repeatedBy returns the attempts from which an incomplete repeat has its extent.
func (x *Index) repeatedBy(e mention, all []mention) []mention {
	return slices.DeleteFunc(slices.Clone(all), func(m mention) bool {
		return m.isRepeat() && !m.Complete || !m.isRepeatedBy(e.IncludingLater, e.Reference) || x.isAfter(m.Entry, e.Entry)
	})
}

// isRedundant reports whether another attempt has set the extent of an incomplete one's request. An attempt that completed has,
// if it was made for that request or after some attempt at it. So has any first attempt at the request, if this one could not read the record.
// But an attempt has not, if this one also repeats a later erasure. Release 0.6.1 recorded no sizes, and meant each erasure for every value.
func (x *Index) isRedundant(e mention, all []mention) bool {
	shares := func(m mention) bool { return m.isRepeatedBy(e.IncludingLater, e.Reference) }
	if e.Complete || e.Sizes == nil {
		return false
	}
	var firsts []mention
	if e.isRepeat() {
		firsts = slices.DeleteFunc(x.repeatedBy(e, all), func(first mention) bool { return x.isRedundant(first, all) })
	}
	return slices.ContainsFunc(all, func(m mention) bool {
		switch {
		case m.suspect, x.withdrawn[m.ID] != stillWanted && (!m.Complete || !e.Unsure):
			return false
		case slices.ContainsFunc(firsts, func(first mention) bool { return x.isAfter(first.Entry, m.Entry) }):
			return false
		case !m.Complete:
			return e.Unsure && !m.Unsure && shares(m) && !m.isRepeat()
		}
		return shares(m) || m.Starts != nil && slices.ContainsFunc(all, func(first mention) bool {
			return (first.ID == e.ID || e.Unsure && shares(first)) && x.isAfter(m.Entry, first.Entry)
		})
	})
}

// isRepeat reports whether an attempt took its extent from earlier ones. A record of release 0.7.0 shows that only until its logs have taken it.
func (e mention) isRepeat() bool {
	return slices.ContainsFunc(e.Sooner, func(part Part) bool { return e.endIn(part.Log) == beforeEverything })
}

// endIn returns the head at which a log had erased the label, or zero if it did not take the erasure.
func (e mention) endIn(log string) (end protocol.Moment) {
	for _, l := range e.Logs {
		if l.Log == log {
			end = protocol.Moment{Size: l.Size, Time: l.Time}
		}
	}
	for _, part := range e.Sooner {
		if _, found := slices.BinarySearch(part.Labels, e.place); found && part.Log == log {
			end = part.Moment
		}
	}
	return end
}

// startIn returns a head that a log had when the attempt began, and whether the attempt was meant for that log.
func (e *Entry) startIn(log string) (_ operator.Start, listed bool) {
	if start, found := e.Starts[log]; found {
		return start, true
	}
	size, listed := e.Sizes[log]
	listed = listed || slices.ContainsFunc(e.Logs, func(l operator.LogErasure) bool { return l.Log == log })
	return operator.Start{Moment: protocol.Moment{Size: size}, Latest: size > 0}, listed
}

func (e *Entry) hasLatestStart() bool {
	for _, size := range e.Sizes {
		if size > 0 {
			return true
		}
	}
	return false
}

// listsLogAfter reports whether an attempt was meant for a log after some other.
func (x *Index) listsLogAfter(e *Entry, log string) bool {
	i := slices.Index(x.logs, log)
	return i >= 0 && slices.ContainsFunc(x.logs[i+1:], func(later string) bool { _, listed := e.startIn(later); return listed })
}

// guessedStart returns the earliest time that any clock gives the attempt.
func (e *Entry) guessedStart() kt.Timestamp {
	began := kt.Timestamp(e.Started.UnixMilli())
	for _, l := range e.Logs {
		began = min(began, cmp.Or(l.Time, began))
	}
	return began
}

// takenBy reports whether a log took the erasure after it had reached a size.
func (e *Entry) takenBy(log string, size kt.Size) bool {
	return slices.ContainsFunc(e.Logs, func(l operator.LogErasure) bool { return l.Log == log && l.Size > size })
}

// isAfter reports whether an attempt is known to have begun after another. Operators' clocks order only the records of earlier releases.
func (x *Index) isAfter(e, other *Entry) bool {
	if e.Starts == nil || other.Sizes == nil {
		return e.Started.After(other.Started)
	}
	for log, start := range e.Starts {
		if before, _ := other.startIn(log); before.Latest && start.Size > before.Size {
			return true
		}
	}
	for log := range other.Sizes {
		if _, listed := e.Starts[log]; !listed && x.listsLogAfter(e, log) { // that log has left the cluster between the two
			return true
		}
	}
	return slices.Contains(e.Follows, other.ID)
}

// reaching returns the mentions of a label whose verdict on a version is at least some other.
func (x *Index) reaching(label []byte, v version, least verdict) []mention {
	all := x.mentions(label)
	return slices.DeleteFunc(slices.Clone(all), func(e mention) bool { return x.judge(e, all, v) < least })
}

// wanted leaves out the erasures that this folder has withdrawn.
func (x *Index) wanted(mentions []mention) []mention {
	return slices.DeleteFunc(mentions, func(e mention) bool { return x.withdrawn[e.ID] == withdrawnHere })
}

// GivesUp implements recovery.ErasureLog.
func (x *Index) GivesUp(log string, label []byte, entry kt.Position, added time.Time) bool {
	return len(x.reaching(label, versionAt(log, entry, added), inside)) > 0
}

// Explains implements recovery.ErasureLog.
func (x *Index) Explains(log string, label []byte, entry kt.Position, added time.Time) bool {
	return len(x.reaching(label, versionAt(log, entry, added), perhapsInside)) > 0
}

// Covers implements recovery.ErasureLog.
func (x *Index) Covers(log string, label []byte, entry kt.Position, added func() time.Time) bool {
	return x.Names(label) && len(x.wanted(x.reaching(label, versionAt(log, entry, added()), perhapsInside))) > 0
}

// Attempts implements recovery.ErasureLog. An attempt has reached a version if it completed, or if that log took it.
// The operator was told to repeat the others, and may have thought better of it.
func (x *Index) Attempts(log string, label []byte, entry kt.Position, added time.Time) (ids []string, reached bool) {
	for _, e := range x.wanted(x.reaching(label, versionAt(log, entry, added), perhapsInside)) {
		undisputed := !e.suspect && x.withdrawn[e.ID] == stillWanted
		ids, reached = append(ids, e.ID), reached || undisputed && (e.Complete || e.takenBy(log, 0))
	}
	return ids, reached
}

// Undated implements recovery.ErasureLog.
func (x *Index) Undated(log string, label []byte, entry kt.Position, added time.Time) (ids []string) {
	v, all, open := versionAt(log, entry, added), x.mentions(label), x.Incomplete(label)
	if _, reached := x.Attempts(log, label, entry, added); reached {
		return nil
	}
	for _, e := range x.wanted(x.reaching(label, v, perhapsOutside)) {
		if slices.Contains(open, e.ID) && x.judge(e, all, v) != inside {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// Incomplete implements recovery.ErasureLog.
func (x *Index) Incomplete(label []byte) (ids []string) {
	all, naming := x.mentions(label), x.naming(label)
	for _, e := range naming {
		settles := func(m mention) bool { return m.Complete && !m.suspect && (m.ID == e.ID || x.isAfter(m.Entry, e.Entry)) }
		if !x.isRedundant(e, all) && !slices.ContainsFunc(naming, settles) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// FailedBefore implements recovery.ErasureLog. A log that took the erasure may have handed a value on while the command ran,
// so the next log must have taken it too, even if the command had never heard of that one.
func (x *Index) FailedBefore(id, log string) bool {
	e, earlier := x.byID[id], x.logs[:max(slices.Index(x.logs, log), 0)]
	isListed := func(log string) bool {
		_, listed := e.startIn(log)
		return listed || len(e.Logs)+len(e.Sizes) == 0
	}
	failedIn := func(log string) bool { return isListed(log) && !e.takenBy(log, 0) }
	mayLeadOut := func(l operator.LogErasure) bool { return !l.NoUnknownSuccessor && slices.Contains(earlier, l.Log) }
	return !e.Complete && (slices.ContainsFunc(earlier, failedIn) || failedIn(log) && slices.ContainsFunc(earlier, isListed) ||
		!isListed(log) && slices.ContainsFunc(e.Logs, mayLeadOut))
}
