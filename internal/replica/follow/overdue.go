package follow

import (
	"slices"
	"sync"
	"sync/atomic"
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
	adding sync.Mutex
	list   atomic.Pointer[[]due]
	latest time.Duration // the uptime by which the next size to be named falls due
	// owed is due whatever the uptime says, which stands still while a virtual machine is frozen.
	owed atomic.Uint64
}

type due struct {
	size kt.Size
	at   time.Duration // an uptime
}

func (d *dues) all() []due {
	if list := d.list.Load(); list != nil {
		return *list
	}
	return nil
}

func grace(lease, period time.Duration) time.Duration {
	return max(lease, leastGrace*max(period, time.Second))
}

// lateness is the longest that a size may wait to be named.
func lateness(lease time.Duration) time.Duration { return max(lease/renewals, duesApart) }

// count takes the log's heads for a clock, at one a period. They come faster only before the seal, when every label is frozen.
func (d *dues) count(size kt.Size, fence epoch.Rank, lease, period time.Duration) {
	d.adding.Lock()
	defer d.adding.Unlock()
	if allowed := kt.Size((grace(lease, period)+lateness(lease))/period) + 1; size > allowed && fence < epoch.EndRank {
		d.owed.Store(max(d.owed.Load(), uint64(size-allowed)))
	}
}

func (d *dues) add(promise *protocol.Promise, now, period time.Duration) {
	d.count(promise.Size, promise.Fenced, promise.Duration, period)
	d.adding.Lock()
	defer d.adding.Unlock()
	list, next := d.all(), due{promise.Size, now + grace(promise.Duration, period)}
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
	d.list.Store(&list)
}

// Due returns the size that the log is known to have had a lease ago. It may call no value current at a smaller one.
func (f *Follower) Due() (size kt.Size) {
	now := f.env.Host.Uptime()
	for _, d := range f.dues.all() {
		if d.at > now {
			break
		}
		size = d.size
	}
	return max(size, kt.Size(f.dues.owed.Load()))
}
