package kt

import (
	"bytes"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"testing"
)

// randomPrefixProof returns a proof that some keys are in a tree, each at the depth 12.
func randomPrefixProof(r *rand.ChaCha8, keys int) ([]byte, []PrefixLookup) {
	searches, lookups := make([]KeyPath, keys), make([]PrefixLookup, keys)
	for i := range searches {
		path := &Path{Siblings: make([]Hash, 12), HasLeaf: true}
		for d := range path.Siblings {
			_, _ = r.Read(path.Siblings[d][:])
		}
		_, _ = r.Read(path.Leaf.Key[:])
		_, _ = r.Read(path.Leaf.Commitment[:])
		path.Leaf.Key[0] = byte(i * 37)
		searches[i], lookups[i] = KeyPath{path.Leaf.Key, path}, PrefixLookup{path.Leaf, true}
	}
	return ProvePrefix(nil, searches), lookups
}

func TestACachedPrefixProofServesNoOther(t *testing.T) {
	r := rand.NewChaCha8([32]byte{1})
	for keys := 1; keys <= 4; keys++ {
		honest, lookups := randomPrefixProof(r, keys)
		check := func(encoded []byte, claimed []PrefixLookup) {
			t.Helper()
			cache := newHashCaches(1).borrow() // which has one slot
			proof, _, _ := ReadPrefixProof(honest)
			for range 2 {
				if _, err := cache.prefixRoot(proof, lookups); err != nil {
					t.Fatal(err)
				}
			}
			if !slices.Equal(cache.proofs[0].lookups, lookups) {
				t.Fatal("a proof that returned was not kept")
			}
			other, _, err := ReadPrefixProof(encoded)
			if err != nil {
				return
			}
			cache.proofs[0].fingerprint = maphash.Bytes(cache.seed, other.elements) // as if the two collided
			want, wantErr := other.Root(claimed)
			for range 3 {
				if got, err := cache.prefixRoot(other, claimed); got != want || (err == nil) != (wantErr == nil) {
					t.Fatalf("%d keys: the cache gives %x, %v, and hashing gives %x, %v", keys, got, err, want, wantErr)
				}
			}
		}
		check(honest, lookups)
		check(honest, lookups[1:])
		for i := range honest {
			changed := bytes.Clone(honest)
			changed[i] ^= 2
			check(changed, lookups)
		}
		for _, change := range []func(*PrefixLookup){
			func(l *PrefixLookup) { l.Key[31]++ }, func(l *PrefixLookup) { l.Commitment[0]++ }, func(l *PrefixLookup) { l.Included = false },
		} {
			changed := slices.Clone(lookups)
			change(&changed[keys-1])
			check(honest, changed)
		}
	}
}

func TestACachedLogNodeServesNoOther(t *testing.T) {
	r, cache := rand.New(rand.NewPCG(1, 2)), &hashCache{nodes: make([]cachedNode, 1)}
	for range 1000 {
		s, left, right := subtree{level: 1 + r.IntN(2)}, Hash{31: byte(r.IntN(2))}, Hash{31: byte(r.IntN(2))}
		if cache.logParent(s, &left, &right) != LogParent(s.level-1, &left, &right) {
			t.Fatalf("wrong head at level %d over %x and %x", s.level, left, right)
		}
	}
}
