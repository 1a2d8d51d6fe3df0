package logfile

import (
	"bytes"
	"sync"
	"testing"

	"keyferry.example/keyferry/kt"
)

// counter is a kt.LogReader that counts the heads which its cache fails to keep.
type counter struct {
	kt.LogReader
	heads        cache
	reads, loads int
}

func (c *counter) Subtree(level int, index uint64) kt.Hash {
	c.reads++
	return c.heads.get(item{level, index}, nil, func() (kt.LogEntry, error) { c.loads++; return kt.LogEntry{}, nil }).PrefixRoot
}

func TestTheHeadsOfAFirstViewStayCached(t *testing.T) {
	var reads, loads int
	for size := kt.Size(47_304_000); size < 47_304_100; size++ {
		var frontier []kt.Position
		for bit := kt.Size(1 << 32); bit > 0; bit >>= 1 {
			if size&bit != 0 {
				frontier = append(frontier, (size &^ (bit - 1)).Last())
			}
		}
		c := new(counter)
		kt.ProveLog(nil, c, 0, size, frontier)
		c.reads, c.loads = 0, 0
		kt.ProveLog(nil, c, 0, size, frontier)
		reads, loads = reads+c.reads, loads+c.loads
	}
	if loads > reads/20 {
		t.Errorf("repeated proofs loaded %d of their %d heads again", loads, reads)
	}
}

func TestItemsThatFightOverOneSlotAreNeverMixed(t *testing.T) {
	c, rivals := new(cache), []item{{entryLevel, 0}}
	for index := uint64(1); len(rivals) < 3; index++ {
		if next := (item{entryLevel, index}); next.slot() == rivals[0].slot() {
			rivals = append(rivals, next)
		}
	}
	var readers sync.WaitGroup
	for i := range 2 * len(rivals) {
		n := i % len(rivals)
		want := kt.LogEntry{Timestamp: kt.Timestamp(n), PrefixRoot: kt.Hash(bytes.Repeat([]byte{byte(n)}, len(kt.Hash{})))}
		readers.Go(func() {
			for range 200_000 {
				if got := c.get(rivals[n], nil, func() (kt.LogEntry, error) { return want, nil }); got != want {
					t.Errorf("item %d was read as %v", n, got)
					return
				}
			}
		})
	}
	readers.Wait()
}
