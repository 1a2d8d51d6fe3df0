package drill

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// The collector would start so late that every goroutine which allocates has to help it finish, and lookups
// would be sent late meanwhile. So a generator starts it early itself, and leaves it as much room again.

const collectPeriod = 50 * time.Millisecond

// garbageShare bounds a process's garbage to a part of the machine's memory. Most of a large generator's heap is
// caches of several gigabytes, and the collector's percentage of those would not fit.
const garbageShare = 6

// collectEarly runs until ctx ends. It goes by the setting that the collector had before.
func collectEarly(ctx context.Context) {
	percent := debug.SetGCPercent(-1)
	defer debug.SetGCPercent(percent)
	debug.SetGCPercent(2 * percent)
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for percent > 0 && host.Sleep(ctx, host.OS{}, collectPeriod) == nil {
		metrics.Read(heap)
		if live, held := heap[0].Value.Uint64(), heap[1].Value.Uint64(); held > live+min(live/100*uint64(percent), uint64(host.Memory())/garbageShare) {
			runtime.GC()
		}
	}
}
