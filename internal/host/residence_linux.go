package host

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// surveyPages is the most that one system call is asked about.
const surveyPages = 512

// survey asks the system which of some pages are in memory, and records that. It waits for no disk.
// It reports whether any that counted as cached is not.
func survey(first, end uintptr) (lost bool) {
	for ; first < end; first += surveyPages {
		var present [surveyPages]byte
		count := min(end-first, surveyPages)
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, first<<pageShift, count<<pageShift, uintptr(unsafe.Pointer(&present)))
		for i := range count {
			gone := errno == 0 && present[i]&1 == 0 // it fails if the file has been closed
			lost = lost || gone && !absent.has(first+i)
			absent.set(first+i, gone)
		}
	}
	return lost
}

// views has the end of each open view, by its start. Both are numbers of pages.
var views sync.Map

// follow keeps Cached informed of a new view of a file on a disk, until unfollow.
func follow(view []byte) {
	first, end := pagesOf(view)
	onDisk.setAll(view, true)
	survey(first, end)
	views.Store(first, end)
	startWatching()
}

func unfollow(view []byte) {
	first, _ := pagesOf(view)
	views.Delete(first)
	absent.setAll(view, false)
	onDisk.setAll(view, false)
}

// watchEvictions works for surveyStep at a time, and then rests.
const surveyStep, surveyRest = 250 * time.Microsecond, 10 * time.Millisecond

// manyBlocked tasks suggest a disk that hangs. Its faults are counted only once they end.
const manyBlocked = 100

// quietRounds is the least gap between two surveys, while faults are few. Those cost less than a survey would.
const quietRounds = 30

// idleRounds is the most gap. Linux does not count a slow fault that the runtime's signal to yield has interrupted.
const idleRounds = 100

// onlyAfterFaults lifts that limit, so that a test can tell what caused a survey.
var onlyAfterFaults atomic.Bool

// watchEvictions surveys all views again whenever the process has waited in a fault, and now and then besides,
// since the system tells nobody what it evicts.
func watchEvictions() {
	var seen, surveyed int64 // counts of faults
	for rested := quietRounds; ; rested++ {
		var used unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &used) // only a bad argument fails
		faults := int64(used.Majflt)                //nolint:unconvert // it is narrower on some processors
		noteMisses(int32(min(faults-seen, manyMisses)))
		seen = faults
		if faults != surveyed && (Missing() || rested >= quietRounds) || rested >= idleRounds && !onlyAfterFaults.Load() || Blocked() > manyBlocked {
			surveyed, rested = faults, 0
			evicting.Store(surveyViews())
		} else {
			evicting.Store(false)
		}
		ageMisses()
		time.Sleep(10 * surveyRest)
	}
}

// populate returns once some pages are in memory, and has the system count them as used. It needs Linux 5.14.
// An error is left for the read that follows to meet.
func populate(mapped []byte) {
	first, end := pagesOf(mapped)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, first<<pageShift, (end-first)<<pageShift, unix.MADV_POPULATE_READ)
}

var (
	processID = uintptr(unix.Getpid())
	copied    [pagesPerCall]byte // nobody reads it
)

// populateEach is populate for the pages of up to pagesPerCall bytes, in one system call. The system copies the bytes
// within the process, and waits for the disk as it does. It stops at one that cannot be read.
func populateEach(bytes []*byte) {
	var from [pagesPerCall]unix.Iovec
	for i, b := range bytes {
		from[i] = unix.Iovec{Base: b, Len: 1}
	}
	to := unix.Iovec{Base: &copied[0], Len: pagesPerCall}
	done, _, errno := unix.Syscall6(unix.SYS_PROCESS_VM_WRITEV, processID, uintptr(unsafe.Pointer(&from)), uintptr(len(bytes)), uintptr(unsafe.Pointer(&to)), 1, 0)
	if errno != 0 {
		done = 0
	}
	for _, b := range bytes[done:] {
		populate(unsafe.Slice(b, 1))
	}
}

// awaitPages is populate for pages that are known to be missing. It hands the caller's processor to another task at once,
// whereas the runtime may take 10 ms to notice an ordinary system call's wait.
func awaitPages(mapped []byte) {
	first, end := pagesOf(mapped)
	blockInPopulate(first<<pageShift, (end-first)<<pageShift)
}

//go:nosplit
//go:norace
func blockInPopulate(start, length uintptr) {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(unix.SYS_MADVISE, start, length, unix.MADV_POPULATE_READ, 0, 0, 0)
	exitsyscall()
}

// The runtime has promised to keep these two for use by linkname: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// surveyViews reports whether it found evicted pages. It may take many seconds, so it sets evicting at the first.
func surveyViews() (lost bool) {
	rested := time.Now()
	for start, limit := range views.Range {
		for page, limit := start.(uintptr), limit.(uintptr); page < limit; page += surveyPages {
			if first, end := page, min(page+surveyPages, limit); anyPresent(first, end) && survey(first, end) {
				lost = true
				evicting.Store(true)
			}
			if time.Since(rested) > surveyStep {
				time.Sleep(surveyRest)
				rested = time.Now()
			}
		}
	}
	return lost
}

func anyPresent(first, end uintptr) bool {
	for first < end && absent.has(first) {
		first++
	}
	return first < end
}

// firstView wakes the watcher. That task is older than any test, so that no bubble of package synctest waits for it.
var firstView = make(chan struct{})

var startWatching = sync.OnceFunc(func() { close(firstView) })

func init() {
	go func() {
		<-firstView
		watchEvictions()
	}()
}
