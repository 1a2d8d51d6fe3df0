// Package benchsize shrinks benchmarks under -short, so that all of them can be run once in about a minute.
// Such a run shows that each benchmark still works. Its figures mean nothing.
package benchsize

import (
	"cmp"
	"testing"
)

// Of returns a benchmark's full size, or under -short at most the small one.
func Of[T cmp.Ordered](full, small T) T {
	if testing.Short() {
		return min(full, small)
	}
	return full
}
