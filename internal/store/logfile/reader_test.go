package logfile

import (
	"testing"

	"keyferry.example/keyferry/kt"
)

// counter is a kt.LogReader that counts the heads which its cache fails to keep.
type counter struct {
	kt.LogReader
	heads        cache[kt.Hash]
	reads, loads int
}

func (c *counter) Subtree(level int, index uint64) kt.Hash {
	c.reads++
	return c.heads.get(item{level, index}, nil, func() (kt.Hash, error) { c.loads++; return kt.Hash{}, nil })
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
