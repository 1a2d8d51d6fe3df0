package host

import (
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"unsafe"
)

// The Go runtime knows nothing of a thread that waits in a page fault. The thread keeps its processor, and the next
// garbage collection stops all other tasks until the disk answers. So no part of a mapped file is read before Resident or
// AllResident has seen it. They wait for a missing page in a system call, which the runtime does not wait for. A page that
// counts as cached costs no call, unless its disk is guarded. See journal/a-disks-wait-holds-no-processor.md.

// Resident returns part of a mapped file that is about to be read, once that is in memory.
// If the disk cannot read it, the read that follows faults.
func Resident(mapped []byte) []byte {
	if len(mapped) == 0 {
		return mapped
	}
	if fetch := standIn.Load(); fetch != nil {
		(*fetch)(mapped)
		return mapped
	}
	if first, _ := pagesOf(mapped); !Cached(mapped) {
		pageWaits.Add(1)
		Prefetch(mapped) // in one read, where faults would make one for each page
		awaitPages(mapped)
		pageWaits.Add(-1)
		absent.setAll(mapped, false)
	} else if isGuarded(first) || isShort() && rand.N(piecesPerSample) == 0 && onDisk.has(first) {
		populate(mapped)
	}
	return mapped
}

var pageWaits atomic.Int64

// PageWaits returns how many tasks wait in Resident for pages that are known to be missing. Unlike Blocked, it costs one load.
func PageWaits() int64 { return pageWaits.Load() }

// AllResident is Resident for some pieces that were Cached just now. On a guarded disk they share their system calls.
func AllResident(pieces [][]byte) {
	switch fetch := standIn.Load(); {
	case fetch != nil:
		for _, piece := range pieces {
			(*fetch)(piece)
		}
		return
	case guarding.Load():
		populateGuarded(pieces)
	}
	if isShort() {
		for i := rand.N(piecesPerSample); i < len(pieces); i += piecesPerSample {
			if first, _ := pagesOf(pieces[i]); onDisk.has(first) {
				populate(pieces[i])
			}
		}
	}
}

// Touch reads some bytes, so that the processor's cache has them. It makes nothing of them, so it may race with a writer.
//
//go:norace
func Touch(bytes []*byte) {
	var sum byte
	for _, b := range bytes {
		sum += *b
	}
	runtime.KeepAlive(sum)
}

// Blocked returns how many tasks are in a system call, as those are that wait for a page. Each holds a thread.
func Blocked() int64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines/not-in-go:goroutines"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

func addressOf(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

var standIn atomic.Pointer[func([]byte)]

// StandInForDisk lets a test replace the disk. Until undo is called, Resident and AllResident call fetch in its place.
func StandInForDisk(fetch func([]byte)) (undo func()) {
	standIn.Store(&fetch)
	return func() { standIn.Store(nil) }
}
