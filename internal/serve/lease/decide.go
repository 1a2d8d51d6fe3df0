// Package lease keeps promise P3: a lookup of a label that has moved never returns the old value as current.
//
// [Decide] is the whole rule, as a pure function of one [Snapshot]. A [Keeper] renews the leases from which
// snapshots are taken, and asks other nodes the questions that Decide calls for.
package lease

import (
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// Snapshot is what a server knows of its lease at one instant. It never changes.
type Snapshot struct {
	now    instant
	lease  lease
	fenced epoch.Rank // the furthest that the fence is known to have come
	due    kt.Size    // the size that the log is known to have had one lease ago
	link   link
}

// lease is the leader's promise that no rank at or above the horizon gets a tombstone until this server has acknowledged
// a higher one. It also ends with time, since a server that is cut off hears of no update, and may be a clone.
type lease struct {
	horizon epoch.Rank // never falls
	expires instant
	// ends is by the log's timestamps. A phone's time is held to it, since this machine's may have been fast when it asked.
	ends time.Time
}

// link is how the requests for a lease have been going.
type link uint8

const (
	linked     link = iota // the last request succeeded, or none has ended yet
	leaderless             // the last request failed
	halted                 // the log was found to have halted, and no lease has come since
)

// instant is a time by both of a machine's clocks. The uptime stands still while a virtual machine
// is frozen, and the wall clock can be set back, so a lease lasts only while both say that it does.
type instant struct {
	uptime time.Duration
	wall   time.Time
}

func readClocks(h host.Host) instant { return instant{h.Uptime(), h.Now()} }

func (i instant) add(d time.Duration) instant { return instant{i.uptime + d, i.wall.Add(d)} }

func (i instant) before(other instant) bool {
	return i.uptime < other.uptime && i.wall.Before(other.wall)
}

// Lookup is a request for a label's current value.
type Lookup struct {
	Rank epoch.Rank
	Sent time.Time // by the phone's clock in whole seconds, or zero if it gave none
	Size kt.Size   // of the head at which the server means to answer
	Left bool      // whether that head shows that the label lives in the next log
	Heard
}

// Heard is what other nodes have said since a lookup arrived. It therefore depends on no clock.
type Heard struct {
	// Fence may come from most voting cells. They cannot say that the log has halted, or that they have been replaced,
	// so it counts only while a lease runs by all three clocks.
	Fence protocol.Fence
	// Covered says that a lease was running by this server's clocks when it asked for the fence. It may have ended during the wait.
	Covered bool
	Index   Index
}

// Index is a read index. If the label had left when the lookup arrived, its rank is below Fenced, and the
// head of size Size shows that it has left.
type Index struct {
	Known  bool
	Size   kt.Size
	Fenced epoch.Rank
}

// IndexAt returns the Index of a head that shows every label which had left.
func IndexAt(size kt.Size) Index { return Index{Known: true, Size: size, Fenced: epoch.EndRank} }

// Step is what a server must do next with a lookup.
type Step uint8

// The steps.
const (
	Answer    Step = iota // at the lookup's size
	Refuse                // because the server is over a lease behind the log
	AskFence              // and decide again
	AskLeader             // for an Index, and decide again
	Recheck               // the label at a head of the verdict's size or later, and answer at that head if the label has left
	Advance               // to a head of the verdict's size or later, and answer at that head
)

// Verdict is a Step, with the size that Recheck and Advance need.
type Verdict struct {
	Step  Step
	Least kt.Size
}

// Decide returns Answer only if answering cannot pass off as current a label that had left the log before the lookup arrived.
func Decide(s Snapshot, l Lookup) Verdict {
	due := max(s.due, l.Fence.Due)
	var least kt.Size
	switch {
	case l.Left:
		return Verdict{Step: Answer}
	case l.Size < due && l.Heard == Heard{}:
		return Verdict{Step: Refuse}
	case !l.Sent.IsZero() && s.covers(l.Rank, l.Sent):
	case l.Fence.Known && l.Rank >= max(l.Fence.Rank, s.fenced) && (l.Covered || s.leaseRuns()) && s.lease.runsAt(l.Sent):
	case l.Index.Known:
		if l.Rank < l.Index.Fenced {
			least = l.Index.Size
		}
	case !l.Fence.Known && l.Rank >= s.fenced && s.leaseRuns() && s.lease.runsAt(l.Sent):
		return Verdict{Step: AskFence}
	default:
		return Verdict{Step: AskLeader}
	}
	switch {
	case l.Size < due: // the server may only now have heard how far behind it is
		return Verdict{Advance, max(due, least)}
	case l.Size < least:
		return Verdict{Recheck, least}
	}
	return Verdict{Step: Answer}
}

// covers reports whether the lease covers a rank by both of this machine's clocks, and by a phone's.
func (s Snapshot) covers(rank epoch.Rank, sent time.Time) bool {
	latest := sent.Add(time.Second) // the phone gives whole seconds
	return rank >= s.lease.horizon && s.leaseRuns() && latest.Before(s.lease.expires.wall) && latest.Before(s.lease.ends)
}

// runsAt is false if a phone's time says that the lease is over. A phone that gave none has no say. It allows a second for the
// age of the server's head, and the phone's time is rounded down, so the lease may be over by up to protocol.LeaseGrace.
func (l lease) runsAt(sent time.Time) bool {
	return sent.IsZero() || sent.Before(l.expires.wall) && sent.Before(l.ends.Add(protocol.LeaseGrace-time.Second))
}

// Disputed reports whether a phone's time ends a lease that still runs by this machine's clocks. The machine may have been
// frozen together with most voters, and all of them replaced, so only the leader's word then counts.
func (s Snapshot) Disputed(sent time.Time) bool { return s.leaseRuns() && !s.lease.runsAt(sent) }

// leaseRuns goes by this machine's clocks alone, which may both have stood still.
func (s Snapshot) leaseRuns() bool { return s.now.before(s.lease.expires) }

// allowsStandIns reports whether other nodes may give an Index in the leader's place. They may not once the
// log has halted, since it may have signed a head that no cell holds.
func (s Snapshot) allowsStandIns(sent time.Time) bool {
	return s.link != halted && s.leaseRuns() && s.lease.runsAt(sent)
}
