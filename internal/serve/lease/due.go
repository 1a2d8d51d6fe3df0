package lease

import (
	"slices"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// A lease says nothing of updates, and a server whose disk hangs or whose feed is cut can still renew it.
// But each renewal names the log's size, and the server has one lease to get there.

const (
	// leastGrace, in periods and at least as many seconds, keeps a short lease from turning a busy
	// cluster's lag into an outage.
	leastGrace = 10
	// duesApart bounds the sizes that are remembered, however often the lease is renewed.
	duesApart = time.Second
)

// dues are the sizes that the leader has named, in order. Only the first may be past its time for long.
type dues struct {
	list   []due
	latest time.Duration // the uptime by which the next size to be named falls due
	// owed is due whatever the uptime says, which stands still while a virtual machine is frozen.
	owed kt.Size
}

type due struct {
	size kt.Size
	at   time.Duration // an uptime
}

func grace(lease, period time.Duration) time.Duration {
	return max(lease, leastGrace*max(period, time.Second))
}

// lateness is the longest that a size may wait to be named.
func lateness(lease time.Duration) time.Duration { return max(lease/renewals, duesApart) }

// count takes the log's heads for a clock, at one a period. They come faster only before the seal, when every label is frozen.
func (d *dues) count(size kt.Size, fence epoch.Rank, lease, period time.Duration) {
	if allowed := kt.Size((grace(lease, period)+lateness(lease))/period) + 1; size > allowed && fence < epoch.EndRank {
		d.owed = max(d.owed, size-allowed)
	}
}

func (d *dues) add(promise *protocol.Promise, now, period time.Duration) {
	d.count(promise.Size, promise.Fenced, promise.Duration, period)
	list, next := d.list, due{promise.Size, now + grace(promise.Duration, period)}
	// The log may have had this size ever since the last renewal, so being late with this one earns no time.
	latest := d.latest
	if d.latest = next.at + lateness(promise.Duration); latest > 0 {
		next.at = min(next.at, latest)
	}
	for len(list) > 1 && list[1].at <= now {
		list = list[1:]
	}
	for len(list) > 0 && list[len(list)-1].at > next.at && list[len(list)-1].size <= next.size { // leases have got shorter
		list = list[:len(list)-1]
	}
	if n := len(list); n == 0 || next.size > list[n-1].size && next.at-list[n-1].at >= duesApart {
		list = append(slices.Clip(list), next)
	}
	d.list = list
}

// at returns the size that the log is known to have had a lease before some uptime. No value is current at a smaller one.
func (d *dues) at(now time.Duration) (size kt.Size) {
	for _, named := range d.list {
		if named.at > now {
			break
		}
		size = named.size
	}
	return max(size, d.owed)
}
