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

// want does to the cache what a proof does, and reports whether it had the top.
func (t *topCache) want(entry kt.Position) (hit bool) {
	if hit = t.get(entry) != nil; !hit && t.admit(entry) {
		t.add(entry, new(epoch.Top))
		t.get(entry)
	}
	return hit
}

func TestTheTopsOfAMoveStayCachedHoweverLongAgoItWas(t *testing.T) {
	const last, hour = 10_000_000, 3600
	for _, first := range []kt.Position{last - hour, last - 7*24*hour} {
		cache := newTopCache(mostTops*topBytesPerPartition, 1)
		cache.remember(last, new(epoch.Top))
		for i := range kt.Position(2 * hour) {
			cache.want(first + i%hour)
		}
		for entry := range kt.Position(10 * mostTops) { // which are each wanted once
			cache.want(entry)
		}
		for entry := first; entry < first+hour; entry++ {
			if !cache.want(entry) {
				t.Fatalf("the top of entry %d is not cached", entry)
			}
		}
	}
}

func TestACachedTopIsItsOwnEntrys(t *testing.T) {
	cache, tops := newTopCache(0, 1), make([]epoch.Top, 10*fewestTops)
	for entry := range tops {
		cache.add(kt.Position(entry), &tops[entry])
	}
	for entry := range tops {
		if got := cache.get(kt.Position(entry)); got != nil && got != &tops[entry] {
			t.Fatalf("entry %d has another's top", entry)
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
	const highLevel = 12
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

func TestSmallRequestsForRootsShareAJob(t *testing.T) {
	for _, c := range []struct{ roots, bounds []int }{
		{nil, []int{0}},
		{[]int{1, 2, 1}, []int{0, 3}},
		{[]int{rootsPerJob, 1}, []int{0, 1, 2}},
		{[]int{1, rootsPerJob - 1, 1, rootsPerJob}, []int{0, 2, 4}},
	} {
		var requests []rootsRequest
		for _, n := range c.roots {
			requests = append(requests, rootsRequest{entries: []kt.Position{0}, partitions: epoch.Range{End: epoch.Partition(n)}})
		}
		if got := cutJobs(requests); !slices.Equal(got, c.bounds) {
			t.Errorf("requests for %v roots are cut at %v, not %v", c.roots, got, c.bounds)
		}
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
