package present

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
)

func TestAPoolLendsNoCellTwiceAndShrinksAgain(t *testing.T) {
	var (
		p      pool
		lent   []block
		random = rand.New(rand.NewPCG(1, 1))
	)
	for turn := 0; turn < 4000 || len(lent) > 0; turn++ {
		if turn < 4000 && (len(lent) == 0 || random.IntN(3) > 0) {
			b := p.take(1 << random.IntN(9))
			for i := range b.cells {
				b.cells[i].link = uint32(turn)
			}
			lent = append(lent, b)
			continue
		}
		i := random.IntN(len(lent))
		if cells := lent[i].cells; slices.ContainsFunc(cells, func(c cell) bool { return c != cells[0] }) {
			t.Fatalf("at turn %d, a block has been written by another's holder", turn)
		}
		p.giveBack(lent[i])
		lent = slices.Delete(lent, i, i+1)
	}
	held := int64(0)
	for _, s := range p.slabs {
		held += sliceBytes(s.cells)
	}
	if len(p.slabs) > 1 || held != p.idle.Load() {
		t.Errorf("with nothing lent it has %d slabs of %d bytes, and counts %d as idle", len(p.slabs), held, p.idle.Load())
	}
}

func TestAHorizonReadsJustTheKeptEntries(t *testing.T) {
	s, log := &Store{config: Config{Window: 24 * time.Second}}, newLogTail(new(logEdge))
	for size := kt.Size(1); size < 140; size++ {
		log.append(kt.LogEntry{Timestamp: kt.Timestamp(1e12 + 1000*size)})
		for floor := size - min(size, lag) + 1; floor <= size; floor++ {
			kept := s.keptAt(&log, floor)
			for until := range stamp(size) + 1 {
				for from := range until {
					want := slices.ContainsFunc(kept, func(entry stamp) bool { return from <= entry && entry < until })
					if horizonOf(kept).reads(from, until) != want {
						t.Fatalf("of %v, whether any is from %d up to %d is %t", kept, from, until, want)
					}
				}
			}
		}
	}
}

// Whatever cells held before, a shard has the values of its leaves at each kept entry, and still when it is packed.
func TestAShardMayBeGivenUsedCells(t *testing.T) {
	var p pool
	used := p.take(1 << 14)
	p.take(1)
	for i := range used.cells {
		used.cells[i] = cell{kt.Hash{1}, math.MaxUint32}
	}
	p.giveBack(used)
	random, sorted, kept := rand.NewChaCha8([32]byte{}), make([]leaf, 300), []stamp{63, 95, 97, 98}
	for i := range sorted {
		random.Read(sorted[i].Key[:])
		sorted[i].Added = 60 + stamp(random.Uint64()%39)
	}
	slices.SortFunc(sorted, func(a, b leaf) int { return compareLeaves(&a, &b) })
	var s shard
	s.replace(newSubtree(&p, 0, smallBuckets, sorted, kept))
	for ; len(kept) > 0; kept = kept[1:] {
		s.pack(horizonOf(kept))
		for _, entry := range kept {
			for node := 1; node < len(s.nodes); node++ {
				want := s.appendLeaves(nil, node, entry).Root(bits.Len(uint(node)) - 1).Hash
				if *s.hashAt(node, entry) != want {
					t.Fatalf("keeping %v, node %d is wrong at entry %d", kept, node, entry)
				}
			}
		}
	}
}
