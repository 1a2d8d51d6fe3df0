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

// pageSet has a bit for each page of the address space. Addresses that are a terabyte apart share a bit,
// and the system backs only the part that mapped files use.
type pageSet [1 << 22]atomic.Uint64

func (s *pageSet) bit(page uintptr) (word *atomic.Uint64, bit uint64) {
	return &s[page/64%uintptr(len(s))], 1 << (page % 64)
}

func (s *pageSet) has(page uintptr) bool {
	word, bit := s.bit(page)
	return word.Load()&bit != 0
}

func (s *pageSet) set(page uintptr, is bool) {
	switch word, bit := s.bit(page); {
	case s.has(page) == is: // a write would take the line from other processors' caches
	case is:
		word.Or(bit)
	default:
		word.And(^bit)
	}
}

func (s *pageSet) setAll(b []byte, is bool) {
	for page, end := pagesOf(b); page < end; page++ {
		s.set(page, is)
	}
}

// absent has the pages that were last seen not to be in memory. One that is wrongly in it costs a system call,
// which corrects that. One that is wrongly left out costs a fault, until watchEvictions corrects that.
var absent pageSet

// pagesOf returns the numbers of the first page that some bytes lie in, and of the one after the last.
func pagesOf(b []byte) (first, end uintptr) {
	if first = addressOf(b) >> (pageShift % 64); len(b) == 0 {
		return first, first
	}
	return first, (addressOf(b)+uintptr(len(b))-1)>>(pageShift%64) + 1
}

// absentPages narrows some pages to those from the first that is absent to the last.
func absentPages(first, end uintptr) (_, _ uintptr) {
	for first < end && !absent.has(first) {
		first++
	}
	for first < end && !absent.has(end-1) {
		end--
	}
	return first, end
}

// Cached reports whether part of a mapped file is expected to be in memory. It makes no system call if that was so when last seen.
func Cached(mapped []byte) bool {
	first, end := pagesOf(mapped)
	if word, _ := absent.bit(first); first%64+end-first <= 64 && word.Load()>>(first%64)&(1<<(end-first)-1) == 0 {
		return true // the usual case, with one load
	}
	if first, end = absentPages(first, end); first < end {
		survey(first, end)
		first, end = absentPages(first, end)
	}
	return first == end
}

// evicting is set while the surveys find pages that the system has evicted. A fault alone does not show that, since the
// first use of some part of the program is one too.
var evicting atomic.Bool

// misses counts the reads of the disk in this round of watchEvictions. Once a round has had manyMisses, missing counts
// down from missingRounds, which last five seconds or more.
var misses, missing atomic.Int32

const manyMisses, missingRounds = 16, 50

func noteMisses(count int32) {
	if misses.Add(count) >= manyMisses {
		missing.Store(missingRounds)
	}
}

// ageMisses ends a round.
func ageMisses() {
	misses.Store(0)
	if rounds := missing.Load(); rounds > 0 {
		missing.CompareAndSwap(rounds, rounds-1)
	}
}

// Missing reports whether the process has lately needed many mapped pages that were not cached. Until it has, working out
// what to Prefetch costs more than it saves.
func Missing() bool { return missing.Load() > 0 }

// isShort reports whether the system evicts pages that the process then needs. A full cache alone is no shortage.
func isShort() bool { return evicting.Load() && Missing() }

// onDisk has the pages that the system may evict. Those are in the open views, but not in those of files on tmpfs.
var onDisk pageSet

// Linux counts no read through a view as use, so it would evict the busiest pages as soon as any others.
// While the cache is short, it is therefore told of one piece in piecesPerSample.
const piecesPerSample = 16
