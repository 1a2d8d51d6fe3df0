package status

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// Room needs attention at the levels of the alerts in deploy/alerts.yml, and a lookup server's a little earlier.
const (
	leastDisk                   = 2 << 30
	leastDiskDays, leastLogDays = 14, 60
	mostHeldPercent             = 80
	// A node whose live data is this much of its memory spends most of its time collecting garbage.
	mostLivePercent = 85
)

// endsSoon judges a forecast. One from under an hour may have seen only an import, so it counts only if it gives under a day.
func endsSoon(days *float64, least float64, watched time.Duration) bool {
	return days != nil && (*days < 1 || *days < least && watched >= time.Hour)
}

// lackOfDisk and lackOfMemory each read on from "it is", or are empty.
func (n *Node) lackOfDisk(now time.Time) string {
	switch u, room := n.Usage, n.Memory; {
	case u == nil:
		return ""
	case room != nil && room.Full:
		return "out of disk, and no longer following the log"
	case room != nil && room.Held > room.Budget/100*mostHeldPercent:
		return fmt.Sprintf("over %d%% full", mostHeldPercent)
	case u.DiskFree < leastDisk:
		return "left with under " + DescribeBytes(leastDisk) + " of disk"
	case endsSoon(u.DiskDays, leastDiskDays, now.Sub(u.Started)):
		return "running out of disk"
	}
	return ""
}

// explainDisks adds the soonest of some nodes' forecasts.
func explainDisks(t *Trouble, nodes []*Node) {
	days := func(n *Node) float64 { return *cmp.Or(n.Usage.DiskDays, new(math.Inf(1))) }
	first := slices.MinFunc(nodes, func(a, b *Node) int { return cmp.Compare(days(a), days(b)) })
	if days(first) < leastDiskDays {
		t.Text += fmt.Sprintf(" At the recent rate, the %s that %s has free will last %s.", DescribeBytes(first.Usage.DiskFree), first.process(), DescribeDays(first.Usage.DiskDays))
	}
	t.Cost = "None yet. With a full disk, a lookup server passes its requests on, and any other node exits. Updates stop if most cells or most sequencers do."
	t.Remedy = fmt.Sprintf("See what is filling the disk that holds %s. Stop or delete that if it is not the node's own data, and otherwise enlarge the disk or add servers.", first.Usage.Data)
	if slices.ContainsFunc(nodes, func(n *Node) bool { return n.Memory != nil && n.Memory.Full }) {
		t.Harm, t.Cost = PhonesWait, "Its lookups are passed on to other servers, and so take longer."
	}
}

func (n *Node) lackOfMemory() string {
	return onlyIf(n.MemoryPercent() > mostLivePercent, fmt.Sprintf("short of memory, with over %d%% in use", mostLivePercent))
}

// MemoryPercent returns the part of a node's memory that its live data takes, or zero if it has not told.
func (n *Node) MemoryPercent() float64 {
	if n.Usage == nil || n.Usage.Memory == 0 {
		return 0
	}
	return 100 * float64(n.Usage.LiveHeap) / float64(n.Usage.Memory)
}

// DescribeMemory gives MemoryPercent with the node's memory, or a dash.
func (n *Node) DescribeMemory() string {
	if n.Usage == nil || n.Usage.Memory == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f%% of %s", n.MemoryPercent(), DescribeBytes(uint64(n.Usage.Memory)))
}

// DescribeBytes writes the size of a disk or a memory.
func DescribeBytes(bytes uint64) string {
	if bytes < 1<<30 {
		return fmt.Sprintf("%d MiB", bytes>>20)
	}
	return fmt.Sprintf("%.1f GiB", float64(bytes)/(1<<30))
}

// DescribeDays writes a forecast, which is nil for something that is not filling.
func DescribeDays(days *float64) string {
	switch {
	case days == nil:
		return "-"
	case *days >= 1000:
		return "years"
	case *days < 1.0/24:
		return fmt.Sprintf("%.0f minutes", *days*24*60)
	case *days < 2:
		return fmt.Sprintf("%.1f hours", *days*24)
	}
	return fmt.Sprintf("%.1f days", *days)
}
