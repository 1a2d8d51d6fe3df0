package kt

import (
	"math/rand/v2"
	"testing"
)

// The tampered responses of the other tests also meet a cache, which their honest twins have filled.
func TestCachedParentsAreTheTrueHashes(t *testing.T) {
	cache, random := new(parentCache), rand.NewChaCha8([32]byte{1})
	check := func(left, right Hash) {
		for range 2 {
			if cache.parent(&left, &right) != PrefixParent(&left, &right) {
				t.Fatalf("a wrong parent for %x and %x", left, right)
			}
		}
	}
	var left, right Hash // at first, what an unused slot holds
	for range 20 {
		for bit := range 8 * len(left) { // most of these share the slot of the true pair
			forged := [2]Hash{left, right}
			for side := range forged {
				forged[side][bit/8] ^= 1 << (bit % 8)
			}
			for _, pair := range [][2]Hash{{forged[0], right}, {left, forged[1]}, forged, {right, left}} {
				check(left, right)
				check(pair[0], pair[1])
			}
		}
		random.Read(left[:])
		random.Read(right[:])
	}
}
