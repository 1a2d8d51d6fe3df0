package relay

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
)

const (
	// demandHalfLife is the time after which a lookup counts half.
	demandHalfLife = 10 * time.Second
	// A label's share is unknown until it has a count of leastDemand.
	leastDemand = 8
	// A label that is spread gives each of its servers one part in partsOfAServer of the mean load. With smaller parts, more of its
	// lookups would wait for a loan. It is spread only if that takes leastWidening times as many servers as it has holders.
	partsOfAServer, leastWidening = 32, 4
)

// demand estimates the shares of the labels that are looked up most. Its zero value is ready for concurrent use.
// Of two lookups that are noted at once, one may be lost.
type demand struct {
	// A slot has a mark of one label in its upper half, and in the lower that label's count, less the lookups of the slot's other labels.
	slots  [4096]atomic.Uint64
	total  atomic.Uint64
	halved atomic.Int64 // an uptime
}

// note counts a lookup, and returns its label's share of the recent ones, or zero if it has had few.
func (d *demand) note(hash *epoch.LabelHash, now time.Duration) float64 {
	if last := d.halved.Load(); now-time.Duration(last) >= demandHalfLife && d.halved.CompareAndSwap(last, int64(now)) {
		d.halve(uint64((now - time.Duration(last)) / demandHalfLife))
	}
	mark := binary.BigEndian.Uint32(hash[len(hash)-4:])
	slot, total := &d.slots[mark%uint32(len(d.slots))], d.total.Add(1)
	switch held := slot.Load(); {
	case uint32(held) == 0:
		slot.Store(uint64(mark)<<32 | 1)
	case uint32(held>>32) != mark:
		slot.Store(held - 1)
	default:
		if slot.Store(held + 1); uint32(held) >= leastDemand {
			return float64(uint32(held)) / float64(total)
		}
	}
	return 0
}

func (d *demand) halve(times uint64) {
	for i := range d.slots {
		held := d.slots[i].Load()
		d.slots[i].Store(held>>32<<32 | uint64(uint32(held)>>times))
	}
	d.total.Store(d.total.Load() >> times)
}

// widthFor returns how many servers should answer a label that has some share of all lookups, or zero if its holders will do.
func widthFor(share float64, servers, holders int) int {
	wide := int(min(share, 1) * float64(servers) * partsOfAServer)
	if wide < leastWidening*holders || servers <= holders {
		return 0
	}
	return min(wide, servers)
}
