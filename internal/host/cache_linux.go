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
	for _, view := range f.views {
		survey(pagesOf(view[min(start, int64(len(view))):min(offset+length, int64(len(view)))]))
	}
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

// Prefetch has the disk start to read what is not Cached of part of a mapped file, and does not wait for it.
func Prefetch(mapped []byte) {
	most := uintptr(128<<10) >> pageShift // Linux ignores what is beyond a disk's readahead, and this is the usual one
	for page, limit := pagesOf(mapped); page < limit; page += most {
		if first, end := absentPages(page, min(page+most, limit)); first < end {
			noteMisses(1)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, first<<pageShift, (end-first)<<pageShift, unix.MADV_WILLNEED) // only advice
		}
	}
}

// InMemory reports whether the folder is on tmpfs, so that no read of its files waits for a disk.
func (d Dir) InMemory() bool {
	var info unix.Statfs_t
	return unix.Statfs(string(d), &info) == nil && info.Type == unix.TMPFS_MAGIC
}

func (f *osFile) inMemory() bool {
	var info unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &info) == nil && info.Type == unix.TMPFS_MAGIC
}

// ReadThrough reads a long part of a mapped file into memory, in as few reads as the disk allows, and waits for the last.
func ReadThrough(mapped []byte) {
	for size := 1 << 20; size >= 128<<10; size /= 2 { // Linux ignores what is beyond the disk's longest read, and skips what it has
		for piece := range slices.Chunk(mapped, size) {
			_ = unix.Madvise(piece, unix.MADV_WILLNEED) // only advice
		}
	}
	if first, end := pagesOf(mapped); first < end { // unlike Resident, this is safe once the file has been closed
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, (end-1)<<pageShift, uintptr(pageSize), unix.MADV_POPULATE_READ)
		survey(first, end)
	}
}
