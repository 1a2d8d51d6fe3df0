package node

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
)

var garbage []byte

// ranInChild runs a test in a process of its own, since the limit lasts. It returns false in that process.
func ranInChild(t *testing.T) bool {
	if os.Getenv("KEYFERRY_TEST_CHILD") != "" {
		return false
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "KEYFERRY_TEST_CHILD=1")
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return true
}

func TestALaterLimitReplacesTheEarlierForGood(t *testing.T) {
	if ranInChild(t) {
		return
	}
	const earlier, later, room = 1 << 30, 2 << 30, 16 << 20
	keepCollectorsRoom(earlier, room, later, later)
	keepCollectorsRoom(later, room, later, later)
	for range 50 {
		runtime.GC()
		runtime.Gosched()
		if limit := debug.SetMemoryLimit(-1); limit != later {
			t.Fatalf("after a collection the limit is %d, not %d", limit, later)
		}
	}
}

func TestAFullHeapIsNotCollectedWithoutAPause(t *testing.T) {
	if ranInChild(t) {
		return
	}
	const limit, room, piece = 128 << 20, 16 << 20, 64 << 10
	debug.SetGCPercent(400)
	keepCollectorsRoom(limit, room, limit, 2*limit)
	alive := make([]byte, limit)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 20 * room / piece {
		garbage = make([]byte, piece)
		runtime.Gosched()
	}
	runtime.ReadMemStats(&after)
	// A fixed limit gives thousands.
	if collections := after.NumGC - before.NumGC; collections > 100 {
		t.Errorf("garbage of 20 times the room took %d collections", collections)
	}
	// On a busy machine one collection can outlast all that garbage, so their number cannot show that the room is bounded.
	runtime.GC()
	(*setLimit.Load())()
	if got := debug.SetMemoryLimit(-1); got > limit+4*room {
		t.Errorf("the limit rose to %d MiB", got>>20)
	}
	runtime.KeepAlive(alive)
}

func TestTheHeapsLimitStaysWithinTheNodesMemory(t *testing.T) {
	if ranInChild(t) {
		return
	}
	const memory = 256 << 20
	plan := memoryPlan{Memory: memory}
	keepCollectorsRoom(plan.heapLimit(), plan.collectorsRoom(), memory, plan.heapCeiling())
	alive := make([]byte, memory/10*9)
	for range 20 {
		runtime.GC()
		(*setLimit.Load())()
		if limit := debug.SetMemoryLimit(-1); limit >= memory {
			t.Fatalf("with nine tenths alive, the limit is %d MiB of %d", limit>>20, memory>>20)
		}
	}
	runtime.KeepAlive(alive)
}

func TestAFullLookupServerHasRoomUnderItsCeiling(t *testing.T) {
	for memory := int64(64 << 20); memory <= 1<<40; memory *= 2 {
		plan := memoryPlan{Memory: memory}
		alive := plan.lookupBudget() + plan.gateway() + plan.tokens()
		if room := plan.heapCeiling()/100*97 - alive; room < plan.collectorsRoom()/4 {
			t.Errorf("%d MiB leave the collector %d MiB", memory>>20, room>>20)
		}
	}
}

func TestAModelServerDividesItsMemoryAsTheRealOneDoes(t *testing.T) {
	const factor = 32
	full, model := memoryPlan{Memory: 32 << 30}, memoryPlan{Memory: 1 << 30, Reserves: 1.0 / factor}
	for name, part := range map[string]func(memoryPlan) int64{
		"data": memoryPlan.lookupBudget, "cache": memoryPlan.lookupCache, "phones": memoryPlan.gateway,
		"tokens": memoryPlan.tokens, "garbage": memoryPlan.collectorsRoom, "heap": memoryPlan.heapLimit,
	} {
		if got, want := part(model)>>20, part(full)/factor>>20; got != want {
			t.Errorf("%s: %d MiB, want %d", name, got, want)
		}
	}
}

// The figures are those of a lookup server of 0.6.1 at full size, which had 7 GB of heap with two logs.
func TestALookupServerForeseesItsHeap(t *testing.T) {
	plan := memoryPlan{Memory: 11 << 30}
	if got := plan.mostLookupHeap(2) + 2*plan.collectorsRoom(); got < 6.8e9 || got > 7.3e9 {
		t.Errorf("with 0.6.1's room for garbage, it foresees %d MB", got/1e6)
	}
}

func TestALookupServersGarbageLeavesItsMemoryToTheCache(t *testing.T) {
	if ranInChild(t) {
		return
	}
	resources := deploy.Resources{Memory: 11 << 30}
	limitHeap(layout.Lookup, resources)
	if limit, room := debug.SetMemoryLimit(-1), memoryPlan(resources).collectorsRoom(); limit > room*3/2 {
		t.Errorf("an empty heap may grow to %d MiB, where the collector needs %d", limit>>20, room>>20)
	}
}
