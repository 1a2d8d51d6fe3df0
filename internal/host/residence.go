package host

import (
	"math/bits"
	"os"
	"sync/atomic"
)

var (
	pageSize  = os.Getpagesize()
	pageShift = uint(bits.TrailingZeros(uint(pageSize)))
)

// absent has a bit for each page of the address space, which is set if that was last seen not to be in memory.
// Addresses that are a terabyte apart share a bit, and the system backs only the part that mapped files use.
//
// The bits only save time. One that is wrongly set costs a system call, which corrects it.
// One that is wrongly clear costs a wait that overlaps no other, until watchEvictions corrects it.
var absent [1 << 22]atomic.Uint64

func absentBit(page uintptr) (word *atomic.Uint64, bit uint64) {
	return &absent[page/64%uintptr(len(absent))], 1 << (page % 64)
}

func isAbsent(page uintptr) bool {
	word, bit := absentBit(page)
	return word.Load()&bit != 0
}

func setAbsent(page uintptr, is bool) {
	switch word, bit := absentBit(page); {
	case isAbsent(page) == is: // a write would take the line from other processors' caches
	case is:
		word.Or(bit)
	default:
		word.And(^bit)
	}
}

// pagesOf returns the numbers of the first page that some bytes lie in, and of the one after the last.
func pagesOf(b []byte) (first, end uintptr) {
	if first = addressOf(b) >> (pageShift % 64); len(b) == 0 {
		return first, first
	}
	return first, (addressOf(b)+uintptr(len(b))-1)>>(pageShift%64) + 1
}

// absentPages narrows some pages to those from the first that is absent to the last.
func absentPages(first, end uintptr) (_, _ uintptr) {
	for first < end && !isAbsent(first) {
		first++
	}
	for first < end && !isAbsent(end-1) {
		end--
	}
	return first, end
}

// Cached reports whether part of a mapped file is expected to be in memory. It makes no system call if that was so when last seen.
func Cached(mapped []byte) bool {
	first, end := pagesOf(mapped)
	if word, _ := absentBit(first); first%64+end-first <= 64 && word.Load()>>(first%64)&(1<<(end-first)-1) == 0 {
		return true // the usual case, with one load
	}
	if first, end = absentPages(first, end); first < end {
		survey(first, end)
		first, end = absentPages(first, end)
	}
	return first == end
}

// evicting is set while the process waits in faults.
var evicting atomic.Bool

// Linux counts no read through a view as use, so it would evict the busiest pages as soon as any others.
// While it evicts, it is therefore told of one piece in piecesPerSample, and of one touched byte in bytesPerSample.
const piecesPerSample, bytesPerSample = 16, 64

func markPresent(mapped []byte) {
	for page, end := pagesOf(mapped); page < end; page++ {
		setAbsent(page, false)
	}
}
