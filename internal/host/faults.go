package host

import (
	"math/rand/v2"
	"runtime/metrics"
	"sync/atomic"
	"unsafe"
)

// The Go runtime knows nothing of a thread that waits in a page fault. The thread keeps its processor, and the next
// garbage collection stops all other tasks until the disk answers. So no part of a mapped file is read before Resident or
// Touch has brought it in. They take their faults in the state of a system call, which the runtime does not wait for,
// but enter the kernel only while pages are missing. See journal/a-disks-wait-holds-no-processor.md.

// Resident returns part of a mapped file that is about to be read, once that is in memory.
// If the disk cannot read it, Resident panics as a fault does under debug.SetPanicOnFault.
func Resident(mapped []byte) []byte {
	if len(mapped) == 0 {
		return mapped
	}
	if fetch := standIn.Load(); fetch != nil {
		(*fetch)(mapped)
		return mapped
	}
	waits := !Cached(mapped)
	if waits {
		Prefetch(mapped) // in one read, where faults would make one for each page
	}
	var pages [8]*byte
	for at, count := 0, 0; at < len(mapped); {
		pages[count] = &mapped[at]
		at += pageSize - int(addressOf(mapped[at:]))&(pageSize-1)
		if count++; count == len(pages) || at >= len(mapped) {
			touch(pages[:count], waits)
			count = 0
		}
	}
	if waits {
		markPresent(mapped)
	} else if evicting.Load() && rand.N(piecesPerSample) == 0 {
		markUsed(mapped)
	}
	return mapped
}

// Touch reads some bytes, so that the processor's cache has them. Those in mapped files are expected to be Cached.
// It panics as Resident does.
func Touch(bytes []*byte) {
	if fetch := standIn.Load(); fetch != nil {
		for _, b := range bytes {
			(*fetch)(unsafe.Slice(b, 1))
		}
	} else if len(bytes) > 0 {
		if touch(bytes, false); evicting.Load() {
			for i := rand.N(bytesPerSample); i < len(bytes); i += bytesPerSample {
				markUsed(unsafe.Slice(bytes[i], 1))
			}
		}
	}
}

// Blocked returns how many tasks are in Resident, Touch or a system call. Each holds a thread.
func Blocked() int64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines/not-in-go:goroutines"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// unreadablePage has the method by which the runtime marks a panic that a fault has caused.
type unreadablePage struct{}

func (unreadablePage) Error() string { return "a mapped page cannot be read" }
func (unreadablePage) Addr() uintptr { return 0 }

func addressOf(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

var standIn atomic.Pointer[func([]byte)]

// StandInForDisk is for tests. It has Resident and Touch call fetch, and read nothing themselves, until undo is called.
func StandInForDisk(fetch func([]byte)) (undo func()) {
	standIn.Store(&fetch)
	return func() { standIn.Store(nil) }
}
