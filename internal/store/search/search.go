// Package search finds a place in a sorted array whose keys are spread about evenly, in a few
// reads where bisecting takes twenty. In a large mapped file each read misses a cache.
package search

import "sort"

// rounds of interpolation. Among random keys each leaves the square root of the error.
const rounds = 3

// Guess returns an index below n, which must be positive, at which the key is probably near target.
// perKey is the number of elements for each unit of key. It starts from the first guess given.
func Guess(n int, first, perKey float64, target uint64, key func(i int) uint64) int {
	clamp := func(i float64) int { return int(min(max(i, 0), float64(n-1))) }
	i := clamp(first)
	for range rounds {
		step := (float64(target) - float64(key(i))) * perKey
		i = clamp(float64(i) + step)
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
