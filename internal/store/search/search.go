// Package search finds a place in a sorted array whose keys are spread smoothly, in a few
// reads where bisecting takes twenty. In a large mapped file each read misses a cache.
package search

import "sort"

const (
	parts = 64
	// rounds of interpolation. Among random keys each leaves the square root of the error.
	rounds = 3
)

// Quantiles has the keys that cut an array into equal parts, from its first key to its last.
type Quantiles [parts + 1]uint32

// Sample returns the quantiles of n keys, which must be at least one.
func Sample(n int, key func(i int) uint32) *Quantiles {
	q := new(Quantiles)
	for i := range q {
		q[i] = key((n - 1) * i / parts)
	}
	return q
}

// Estimate returns an index at which the key is about target, in an array of n keys that are spread as
// these were, and the number of elements there for each unit of key.
func (q *Quantiles) Estimate(n int, target uint32) (i int, perKey float64) {
	part := sort.Search(parts-1, func(i int) bool { return target < q[i+1] })
	perPart := float64(n) / parts
	perKey = perPart / max(float64(q[part+1])-float64(q[part]), 1)
	return clamp(float64(part)*perPart+(float64(target)-float64(q[part]))*perKey, n), perKey
}

func clamp(i float64, n int) int { return int(min(max(i, 0), float64(n-1))) }

// Guess improves on Estimate by reading a few keys.
func (q *Quantiles) Guess(n int, target uint32, key func(i int) uint32) int {
	i, perKey := q.Estimate(n, target)
	for range rounds {
		step := (float64(target) - float64(key(i))) * perKey
		i = clamp(float64(i)+step, n)
		if -4 < step && step < 4 {
			break
		}
	}
	return i
}

// Near is sort.Search, but takes time in the logarithm of the answer's distance from a guess.
func Near(n, guess int, reaches func(i int) bool) int {
	low, high := guess, guess
	for stride := 1; low > 0 && reaches(low-1); stride *= 2 {
		low, high = max(low-stride, 0), low-1
	}
	for stride := 1; high < n && !reaches(high); stride *= 2 {
		low, high = high+1, min(high+stride, n)
	}
	return low + sort.Search(high-low, func(i int) bool { return reaches(low + i) })
}
