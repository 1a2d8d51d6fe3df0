package present

import (
	"unsafe"

	"keyferry.example/keyferry/internal/host"
)

// allocate returns a slice in huge pages. With small ones, finding a page costs a lookup as much as reading it.
func allocate[T any](length, capacity int) []T {
	s := make([]T, length, capacity)
	host.PreferHugePages(unsafe.Pointer(unsafe.SliceData(s)), sliceBytes(s))
	return s
}

// leastGrowth is in elements. A short slice doubles, since its spare room costs less than copying it often.
const leastGrowth = 1024

// grow lengthens a slice. It leaves less room to spare than append does, since these fill the machine.
func grow[T any](s []T, more int) []T {
	length := len(s) + more
	if length <= cap(s) {
		return s[:length]
	}
	// It is soon replaced, and a huge page would keep the system from taking the hole back.
	longer := make([]T, length, length+max(length/8, min(length, leastGrowth)))
	copy(longer, s)
	return longer
}
