package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// keepCollectorsRoom holds the runtime to a limit, except that the heap's room beyond what is alive is always between least and most.
//
// Under a fixed limit, a heap that comes close to it is collected without a pause, and the process does little else.
// Budgets should prevent that, but each is an estimate. So the limit is set again after every collection.
// It never passes the ceiling, beyond which a container would be killed. A later call replaces an earlier one.
func keepCollectorsRoom(limit, least, most, ceiling int64) {
	set := func() { debug.SetMemoryLimit(min(max(limit, limitWithRoom(least)), limitWithRoom(most), ceiling)) }
	setLimit.Store(&set)
	keepSetting(&set)
}

// setLimit is the function of the latest call to keepCollectorsRoom.
var setLimit atomic.Pointer[func()]

func keepSetting(set *func()) {
	if setLimit.Load() == set {
		(*set)()
		runtime.AddCleanup(new([32]byte), keepSetting, set)
	}
}

// limitWithRoom returns the least limit under which the heap's goal is some room above what was last alive.
func limitWithRoom(room int64) int64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	read := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	overhead := read(1) - read(2) - read(3) - read(4)
	// The runtime keeps its goal 3% below what the limit would allow.
	return overhead + (read(0)+room)*100/97
}
