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

// roomyWarmUp has time for touchRoom in its first quarter, while there is little load.
const roomyWarmUp = time.Minute

// touchRoom makes garbage until the collector's room is full, or ctx ends. Some virtual machines stall for long
// on the first touch of each page, and lookups would otherwise pay for that until the first collection.
func touchRoom(ctx context.Context, percent int) {
	const chunk, page = 1 << 20, 4 << 10
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	var touched [][]byte
	for range garbageRoom(live[0].Value.Uint64(), percent) * 5 / 4 / chunk { // what is live grows too
		if ctx.Err() != nil {
			break
		}
		bytes := make([]byte, chunk)
		for i := 0; i < chunk; i += page {
			bytes[i] = 1
		}
		touched = append(touched, bytes)
		runtime.Gosched()
	}
	runtime.KeepAlive(touched)
}

func garbageRoom(live uint64, percent int) uint64 {
	room := uint64(host.Memory()) / garbageShare
	if deferred.Load() {
		return room
	}
	return min(room, live/100*uint64(percent))
}

// collectEarly runs until ctx ends. It goes by the setting that the collector had before.
func collectEarly(ctx context.Context, warmUp time.Duration) {
	percent := debug.SetGCPercent(-1)
	defer debug.SetGCPercent(percent)
	if percent > 0 && warmUp >= roomyWarmUp {
		early, cancel := context.WithTimeout(ctx, warmUp/4)
		touchRoom(early, percent)
		cancel()
		runtime.GC()
	}
	debug.SetGCPercent(2 * percent)
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for percent > 0 && host.Sleep(ctx, host.OS{}, collectPeriod) == nil {
		metrics.Read(heap)
		if live, held := heap[0].Value.Uint64(), heap[1].Value.Uint64(); held > live+garbageRoom(live, percent) {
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
