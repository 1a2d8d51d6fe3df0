package host

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Fetch reads some short parts of mapped files side by side, and lets other tasks have the reader's processor meanwhile.
// A task that waits in a fault keeps its processor. The zero value is ready for use, and nothing here affects a result.
type Fetch struct {
	misses int    // the parts that the disk seems to be reading
	last   []byte // of those
}

const (
	// cachedAsk is longer than it takes to ask for a short part that is cached, and shorter than it takes to start a read.
	cachedAsk = 5 * time.Microsecond
	// mostFetchers bounds the threads that wait when the disk cannot keep up. Further readers wait in their faults.
	mostFetchers = 64
)

var (
	started  = time.Now()
	fetchers atomic.Int32
)

// Ask is Prefetch.
func (f *Fetch) Ask(mapped []byte) {
	began := time.Since(started)
	if Prefetch(mapped); time.Since(started)-began > cachedAsk {
		f.misses, f.last = f.misses+1, mapped
	}
}

// Wait returns once the disk has read the last part that it lacked, and so probably the others. It does not wait for
// a single part, since an interrupt can pass for one miss, and changing threads is dear to a server that has few.
func (f *Fetch) Wait() {
	if f.misses < 2 {
		return
	}
	start := uintptr(unsafe.Pointer(unsafe.SliceData(f.last)))
	from := start &^ uintptr(os.Getpagesize()-1)
	if fetchers.Add(1) <= mostFetchers {
		populate(from, start+uintptr(len(f.last))-from)
	}
	fetchers.Add(-1)
}

// populate maps some pages, and hands its processor on at once. In syscall.Syscall, the runtime takes up to 10 ms to
// notice a wait. Nothing between its first call and its last may grow the stack.
//
//go:nosplit
//go:noinline
//go:norace
func populate(from, length uintptr) {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall(unix.SYS_MADVISE, from, length, unix.MADV_POPULATE_READ) // the read meets any failure again
	exitsyscall()
}

// The runtime keeps these two for other packages: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
