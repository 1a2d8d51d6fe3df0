package host

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Favour tells the system that the cached pages of a whole mapped file are in use, so that it evicts other pages first.
// Reads through a view do not count as use, because views are mapped for random access. Favour reads nothing from the disk.
// Its effect wears off, and it does nothing before Linux 5.14.
func Favour(view []byte) {
	var cached [512]byte
	page := unix.Getpagesize()
	for stretch := range slices.Chunk(view, len(cached)*page) {
		start, pages := unsafe.Pointer(unsafe.SliceData(stretch)), (len(stretch)+page-1)/page
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(start), uintptr(len(stretch)), uintptr(unsafe.Pointer(&cached))); errno != 0 {
			return
		}
		for first := 0; first < pages; {
			end := first
			for end < pages && cached[end]&1 != 0 {
				end++
			}
			for use := 0; use < 2 && first < end; use++ { // the second use puts a page on the active list
				_ = unix.Madvise(stretch[first*page:min(end*page, len(stretch))], unix.MADV_POPULATE_READ) // only advice
			}
			first = end + 1
		}
	}
}
