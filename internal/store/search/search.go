// Package search finds a place in a sorted array, starting from a guess.
package search

import "sort"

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
