package trail

import (
	"encoding/binary"
	"fmt"
	"testing"

	"keyferry.example/keyferry/internal/serve/top"
)

// Keys that share 64 bits share a trail, and those that share nearly as many have paths at the limit of what is kept.
func TestKeysThatShareALongStartGetTheirOwnPaths(t *testing.T) {
	var hits uint64
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, 8<<10<<(seed%8), 30, 4)
			for len(w.keys) < 40 {
				key, shared := w.keys[w.IntN(len(w.keys))], []int{w.IntN(64), 26 + w.IntN(3), 61 + w.IntN(3), 64}[w.IntN(4)]
				binary.BigEndian.PutUint64(key[:], top.Start(&key)^(w.Uint64()|1<<63)>>shared)
				binary.BigEndian.PutUint64(key[8:], w.Uint64())
				w.keys = append(w.keys, key)
			}
			for range 30 {
				w.fetchAhead(w.follow(w.grow(w.IntN(3), w.IntN(3))))
				for _, key := range w.keys {
					w.search(&w.work, key)
					w.read(&w.work, key, w.size-1)
				}
			}
			w.checkAccounts()
			hits += w.cache.Stats().Hits
		})
	}
	if hits < 10_000 {
		t.Errorf("only %d reads came from the cache", hits)
	}
}
