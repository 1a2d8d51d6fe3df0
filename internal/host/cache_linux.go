package host

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Memory returns the machine's memory, in bytes.
func Memory() int64 {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		panic(err) // only a bad pointer fails
	}
	return int64(uint64(info.Totalram) * uint64(info.Unit)) //nolint:unconvert // it is narrower on some processors
}

func (f *osFile) Evict(offset, length int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	start := offset &^ int64(os.Getpagesize()-1)
	for _, view := range f.views { // the system keeps whatever is mapped
		end := min(offset+length, int64(len(view)))
		_ = unix.Madvise(view[min(start, end):end], unix.MADV_DONTNEED)
	}
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_DONTNEED)
}

const hugePage = 2 << 20

// PreferHugePages advises the system to back some of the heap with huge pages. The memory must be
// all zeros. The advice extends to whole huge pages, which the heap is made of.
func PreferHugePages(start unsafe.Pointer, length int64) {
	from, to := uintptr(start)&^(hugePage-1), (uintptr(start)+uintptr(length)+hugePage-1)&^(hugePage-1)
	if length >= hugePage/32 {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_HUGEPAGE) // only advice
	}
	if to-from > 2*hugePage { // small pages that the heap has used before would stay small
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, from+hugePage, to-from-2*hugePage, unix.MADV_DONTNEED)
	}
}

// Prefetch advises the system to start reading part of a mapped file, and does not wait for it.
// For a short part the caller keeps its processor, or it would queue for one again after each of thousands of calls.
// A long part may fill the disk's queue, so other tasks can run meanwhile.
func Prefetch(mapped []byte) {
	const most = 128 << 10 // Linux ignores what is beyond a disk's readahead, and this is the usual one
	start := uintptr(unsafe.Pointer(unsafe.SliceData(mapped)))
	end, call := start+uintptr(len(mapped)), unix.RawSyscall
	if len(mapped) > 8*most || AvoidsFaults() {
		call = unix.Syscall
	}
	for from := start &^ uintptr(os.Getpagesize()-1); start < end && from < end; from += most {
		_, _, _ = call(unix.SYS_MADVISE, from, min(end-from, most), unix.MADV_WILLNEED) // only advice
	}
}

// InMemory reports whether the folder is on tmpfs, so that no read of its files waits for a disk.
func (d Dir) InMemory() bool {
	var info unix.Statfs_t
	return unix.Statfs(string(d), &info) == nil && info.Type == unix.TMPFS_MAGIC
}

// Fetch returns once part of a mapped file is in memory, if the kernel is 5.14 or later. Unlike a fault, its wait
// holds up no other task. An error is left for the read that follows to meet.
func Fetch(mapped []byte) {
	if len(mapped) > 0 {
		start := uintptr(unsafe.Pointer(unsafe.SliceData(mapped)))
		from := start &^ uintptr(os.Getpagesize()-1)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, start-from+uintptr(len(mapped)), unix.MADV_POPULATE_READ)
	}
}

// ReadThrough reads a long part of a mapped file into memory, in as few reads as the disk allows, and waits for the last.
func ReadThrough(mapped []byte) {
	for size := 1 << 20; size >= 128<<10; size /= 2 { // Linux ignores what is beyond the disk's longest read, and skips what it has
		for piece := range slices.Chunk(mapped, size) {
			_ = unix.Madvise(piece, unix.MADV_WILLNEED) // only advice
		}
	}
	Fetch(mapped[max(len(mapped)-1, 0):])
}
