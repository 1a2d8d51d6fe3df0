package cell

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
)

func TestOldTopsDoNotEvictThoseOfTheLastHour(t *testing.T) {
	const last, hour = 1_000_000, 3600
	cache, tops := newTopCache(mostTops*topBytesPerPartition, 1), map[kt.Position]*epoch.Top{}
	cache.remember(last, new(epoch.Top))
	for _, first := range []kt.Position{last - hour, 0} {
		for entry := first; entry < first+hour; entry++ {
			tops[entry] = new(epoch.Top)
			cache.add(entry, tops[entry])
		}
	}
	for entry, want := range tops {
		if got := cache.get(entry); got != want && (got != nil || entry >= last-hour) {
			t.Fatalf("entry %d has the top %p, not %p", entry, got, want)
		}
	}
}

func TestTheCacheOfTopsKeepsToItsBudget(t *testing.T) {
	const budget, last = 32 << 20, 40_000
	for _, partitions := range []int{2, 256, 1024} {
		cache, top, kept := newTopCache(budget, partitions), new(epoch.Top), 0
		for entry := range kt.Position(last) {
			cache.remember(entry, top)
			cache.add(entry, top)
		}
		for entry := range kt.Position(last) {
			if cache.get(entry) != nil {
				kept++
			}
		}
		if bytes := kept * partitions * 2 * (len(kt.Hash{}) + 1); bytes > budget || cache.get(last-1) == nil {
			t.Errorf("with %d partitions, %d tops take %d bytes", partitions, kept, bytes)
		}
	}
}

func FuzzRoots(f *testing.F) {
	f.Add(wire.Append(nil, &rootsRequest{[]kt.Position{3, 1 << 40}, epoch.Range{First: 1, End: 2}, []epoch.Partition{1}}))
	f.Add(wire.Append(nil, &rootsAnswer{{{1, epoch.Root{Population: 1}}, {}}, {{2, epoch.Root{Population: 2}}}}))
	f.Fuzz(func(t *testing.T, in []byte) {
		var q rootsRequest
		if wire.Parse(in, &q) == nil && (len(q.entries) == 0 || len(q.entries) > gatherLimit) {
			t.Errorf("a request for %d entries was accepted", len(q.entries))
		}
		wire.Parse(in, new(rootsAnswer))
	})
}

func TestOnlyTopsThatAreLikelyToBeWantedAgainAreAdmitted(t *testing.T) {
	const last, old, high = 10_000_000, 1_000_000, 5<<highLevel - 1
	cache := newTopCache(mostTops*topBytesPerPartition, 1)
	cache.remember(last, new(epoch.Top))
	if cache.admit(old) || !cache.admit(old) || !cache.admit(last-100) || !cache.admit(high) {
		t.Error("an old entry must be admitted the second time, and a recent or high one the first")
	}
	for entry := kt.Position(high); entry < last; entry += 1 << highLevel {
		cache.add(entry, new(epoch.Top))
	}
	if cache.get(high) == nil {
		t.Error("high entries evict each other")
	}
}

// pastRoots is the roots of all partitions, by entry.
type pastRoots struct {
	Holdings
	roots [][]epoch.Root
}

func (h pastRoots) Roots(p epoch.Partition, entries []kt.Position, visit func(int, epoch.Root)) error {
	for i, entry := range entries {
		if i == 0 || h.roots[entry][p] != h.roots[entries[i-1]][p] {
			visit(i, h.roots[entry][p])
		}
	}
	return nil
}

// growRoots starts from an empty tree, so that lone leaves rise into the top.
func growRoots(r *rand.Rand, partitions, entries int) (h pastRoots) {
	roots := make([]epoch.Root, partitions)
	for range entries {
		h.roots = append(h.roots, slices.Clone(roots))
		root := &roots[r.IntN(partitions)]
		if *root = (epoch.Root{Population: min(root.Population+1, 2), Hash: kt.Hash{1, byte(len(h.roots))}}); root.Population == 1 {
			root.Lone.Commitment = root.Hash
		}
	}
	return h
}

func TestSharesGiveThePathsOfWholeTops(t *testing.T) {
	const bits = epoch.Bits(5)
	r, all := rand.New(rand.NewPCG(1, 2)), bits.All()
	peer, asker := new(joiner), new(joiner)
	for range 300 {
		held, key, holders := growRoots(r, all.Len(), 100), kt.SearchKey{byte(r.Uint32())}, 1+r.IntN(8)
		q := rootsRequest{searched: []epoch.Partition{bits.OfKey(&key)}[:r.IntN(2)]}
		for entry := r.IntN(10); entry < len(held.roots); entry += 1 + r.IntN(10) {
			q.entries = append(q.entries, kt.Position(entry))
		}
		shares := make([]rootsAnswer, holders)
		for i := range shares {
			q.partitions = all.Cut(i, holders)
			shares[i], _ = peer.answer(&q, held, all)
		}
		if holders == 1 && len(q.searched) == 1 && len(shares[0][0]) != int(bits)+1 {
			t.Fatalf("one path took %d nodes", len(shares[0][0]))
		}
		asker.reset(all)
		for i, entry := range q.entries {
			for _, share := range shares {
				asker.apply(share[i])
			}
			expectSameSearch(t, asker.top, epoch.NewTop(held.roots[entry]), &key)
		}
	}
}

func expectSameSearch(t *testing.T, got, want *epoch.Top, key *kt.SearchKey) {
	t.Helper()
	var gotPath, wantPath kt.Path
	if got.Root() != want.Root() || got.Descend(key, &gotPath) != want.Descend(key, &wantPath) || !reflect.DeepEqual(gotPath, wantPath) {
		t.Fatalf("the path is %v, not %v", gotPath, wantPath)
	}
}
