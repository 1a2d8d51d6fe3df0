package drill

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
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
		live, held, room := heap[0].Value.Uint64(), heap[1].Value.Uint64(), uint64(host.Memory())/garbageShare
		if !deferred.Load() {
			room = min(room, live/100*uint64(percent))
		}
		if held > live+room {
			runtime.GC()
		}
	}
}

// deferred is set while collections wait until garbage has its whole share of the machine's memory.
var deferred atomic.Bool

// DeferCollection collects garbage now, and as seldom as it can until resume is called. With thousands of devices
// waiting, one collection makes lookups 100 ms late, which a short measurement would blame on the servers.
// Only a scenario's Play may call it.
func (*Drill) DeferCollection() (resume func()) {
	deferred.Store(true)
	percent := debug.SetGCPercent(-1)
	runtime.GC()
	return func() {
		debug.SetGCPercent(percent)
		deferred.Store(false)
	}
}
