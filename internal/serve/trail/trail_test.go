package trail

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// world is a log, and a cache that follows it. The reference tree stands in for the top and for the keepers.
type world struct {
	testing.TB
	*rand.Rand
	trees        kttest.Trees
	size         kt.Size
	depth, reach int
	cache        *Cache
	work         Workspace
	kept         Kept
	keys         []kt.SearchKey // those that are read, whether or not they have leaves
	added        map[kt.SearchKey]kt.Position
}

func newWorld(t testing.TB, seed uint64, budget int64, leaves, keys int) *world {
	w := &world{TB: t, Rand: rand.New(rand.NewPCG(seed, 1)), depth: 3, reach: 27, cache: New(budget), added: map[kt.SearchKey]kt.Position{}}
	for range keys {
		w.keys = append(w.keys, kt.SearchKey(w.hash()))
	}
	w.grow(leaves, keys/2)
	return w
}

func (w *world) require(ok bool, fault string) {
	if w.Helper(); !ok {
		w.Fatalf("at size %d, %s: %+v", w.size, fault, w.cache.Stats())
	}
}

func (w *world) hash() (h kt.Hash) {
	for i := range h {
		h[i] = byte(w.Uint32())
	}
	return h
}

func (w *world) path(key kt.SearchKey, entry kt.Position) kt.Path {
	paths := make([]kt.Path, 1)
	w.trees.ReadPaths([]kt.PathQuery{{Key: key, Entry: entry}}, paths)
	return paths[0]
}

// nodeOn returns the node at some depth on a path.
func nodeOn(key kt.SearchKey, path kt.Path, depth int) (sum kt.Hash) {
	if path.HasLeaf {
		sum = path.Leaf.Value()
	}
	for d := len(path.Siblings) - 1; d >= depth; d-- {
		if key.Bit(d) == 0 {
			sum = kt.PrefixParent(&sum, &path.Siblings[d])
		} else {
			sum = kt.PrefixParent(&path.Siblings[d], &sum)
		}
	}
	return sum
}

// grow adds an entry with some leaves of strangers, and up to some of the keys that are read. It returns the feed.
func (w *world) grow(strangers, own int) *Epoch {
	var leaves []kt.Leaf
	for range strangers {
		leaves = append(leaves, kt.Leaf{Key: kt.SearchKey(w.hash()), Commitment: w.hash()})
	}
	for range own {
		key := w.keys[w.IntN(len(w.keys))]
		if _, ok := w.added[key]; !ok {
			leaves, w.added[key] = append(leaves, kt.Leaf{Key: key, Commitment: w.hash()}), kt.Position(w.size)
		}
	}
	slices.SortFunc(leaves, func(a, b kt.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	w.trees.Append(leaves...)
	w.size++
	w.kept = Kept{Entries: slices.Compact(slices.Sorted(slices.Values(append(kt.Frontier(w.size-1), kt.Frontier(w.size)...))))}
	w.kept.Starts = slices.Index(w.kept.Entries, kt.Frontier(w.size)[0]) + 1
	e := &Epoch{Entry: w.size.Last(), Depth: w.depth, Kept: &w.kept}
	for _, leaf := range leaves {
		change, path := top.Change{Start: top.Start(&leaf.Key)}, w.path(leaf.Key, e.Entry)
		for d := w.depth; d == w.depth || d <= min(w.reach, len(path.Siblings)); d++ {
			change.Hashes = append(change.Hashes, nodeOn(leaf.Key, path, d))
		}
		e.Changes = append(e.Changes, change)
	}
	return e
}

func (w *world) follow(e *Epoch) []Want { return w.cache.Follow(&w.work, e, func() {}) }

// entriesOf returns those at which a search reads a key: the frontier, up to the first that has it.
func (w *world) entriesOf(key kt.SearchKey, size kt.Size) []kt.Position {
	frontier := kt.Frontier(size)
	if added, ok := w.added[key]; ok && added < kt.Position(size) {
		return frontier[:1+slices.IndexFunc(frontier, func(e kt.Position) bool { return e >= added })]
	}
	return frontier
}

// read requires every path that the cache gives to be the tree's, and returns the entries of the others.
func (w *world) read(work *Workspace, key kt.SearchKey, size kt.Size) (missed []kt.Position) {
	var (
		queries     []kt.PathQuery
		nodes       []kt.Hash
		paths, want []kt.Path
	)
	for _, entry := range w.entriesOf(key, size) {
		if path := w.path(key, entry); len(path.Siblings) > w.depth {
			queries, nodes = append(queries, kt.PathQuery{Key: key, Entry: entry}), append(nodes, nodeOn(key, path, w.depth))
			paths, want = append(paths, kt.Path{Siblings: slices.Clone(path.Siblings[:w.depth])}), append(want, path)
		}
	}
	for _, i := range w.cache.Read(work, w.depth, queries, nodes, paths) {
		missed, paths[i] = append(missed, queries[i].Entry), want[i]
	}
	w.require(reflect.DeepEqual(want, paths), "the cache gave a wrong path")
	return missed
}

func (w *world) fetch(key kt.SearchKey, entries []kt.Position) (paths []kt.Path) {
	for _, entry := range entries {
		paths = append(paths, w.path(key, entry))
	}
	return paths
}

// search reads a key as a server does, and reports whether the cache had all of it.
func (w *world) search(work *Workspace, key kt.SearchKey) (hit bool) {
	missed := w.read(work, key, w.size)
	if len(missed) > 0 {
		missed = slices.Compact(append(missed, w.size.Last()))
		w.cache.Put(work, w.depth, &w.kept, &key, missed, w.fetch(key, missed), true)
	}
	return len(missed) == 0
}

func (w *world) fetchAhead(wants []Want) {
	for _, want := range wants {
		key, entries := want.Key(), w.kept.AppendEntries(nil, &want)
		w.cache.Put(&w.work, w.depth, &w.kept, &key, entries, w.fetch(key, entries), false)
	}
}

func (w *world) checkAccounts() {
	var bytes, trails int64
	for i := range w.cache.shards {
		bytes, trails = bytes+int64(w.cache.shards[i].bytes()), trails+int64(len(w.cache.shards[i].slots))
	}
	stats := w.cache.Stats()
	w.require(bytes == stats.Bytes && trails == stats.Trails, "the cache has miscounted")
	w.require(bytes <= stats.Budget+stats.Budget/32+int64(len(w.cache.shards)*slotSize), "the cache is over its budget")
}

func TestATrailThatIsFollowedAndFetchedAheadNeverMisses(t *testing.T) {
	for _, reach := range []int{27, 5} {
		w := newWorld(t, 1, 2<<20, 500, 60)
		w.reach = reach
		for _, key := range w.keys {
			w.require(!w.search(&w.work, key), "an empty cache had a trail")
		}
		for range 70 {
			w.fetchAhead(w.follow(w.grow(w.IntN(12), w.IntN(2))))
			for _, key := range w.keys {
				w.require(w.read(&w.work, key, w.size) == nil, "a miss at the last head")
				w.require(w.read(&w.work, key, w.size-1) == nil, "a miss at the head before")
			}
		}
		stats := w.cache.Stats()
		w.require(stats.Patched > stats.Outdated && stats.Outdated > 0, "most changes should be patched, and not all")
		for i := range w.cache.shards {
			for _, slot := range w.cache.shards[i].slots {
				w.require(slot.size < 2000, "states that no search reads were not pruned")
			}
		}
	}
}

// The reads compare every path that the cache gives with the tree's.
func TestNoFaultOfTheFeedOrTheKeepersGivesAWrongPath(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, 4<<10<<(seed%9), 10<<(seed%6), 40)
			late := func() {}
			for range 60 {
				switch w.IntN(12) {
				case 0:
					w.depth = 1 + w.IntN(6)
				case 1:
					w.cache.SetBudget(w.Int64N(2 * w.cache.most))
				}
				e := w.grow(w.IntN(6), w.IntN(2))
				if len(e.Changes) > 0 && w.IntN(6) == 0 {
					hashes := e.Changes[0].Hashes
					hashes[w.IntN(len(hashes))][w.IntN(32)]++
				}
				if w.IntN(8) > 0 { // or else the epoch is missed
					w.fetchAhead(w.follow(e))
				}
				late()
				key, entries := w.keys[w.IntN(len(w.keys))], kt.Frontier(w.size)
				paths, depth := w.fetch(key, entries), w.depth
				switch spoilt := &paths[w.IntN(len(paths))]; w.IntN(6) {
				case 0:
					spoilt.Siblings = append(spoilt.Siblings, w.hash())
				case 1:
					spoilt.Siblings = spoilt.Siblings[:len(spoilt.Siblings)/2]
				case 2:
					spoilt.Leaf, spoilt.HasLeaf = kt.Leaf{Key: key, Commitment: w.hash()}, true
				}
				late = func() { w.cache.Put(&w.work, depth, &w.kept, &key, entries, paths, true) }
				for range 20 {
					w.search(&w.work, w.keys[w.IntN(1+w.IntN(len(w.keys)))])
				}
				w.checkAccounts()
			}
			w.require(w.cache.Stats().Hits > 0, "nothing was compared")
		})
	}
}

func TestAMissMendsAWrongTrail(t *testing.T) {
	w := newWorld(t, 2, 1<<20, 500, 20)
	for range 30 {
		w.grow(10, 1) // and the cache is told nothing
		for _, key := range w.keys {
			w.search(&w.work, key)
			w.require(w.search(&w.work, key), "a trail that was just fetched is missing")
		}
	}
}

func TestTheClockKeepsTrailsThatAreRead(t *testing.T) {
	w := newWorld(t, 3, 64<<10, 2000, 20)
	hits := 0
	for range 100 {
		for _, key := range w.keys {
			if w.search(&w.work, key) {
				hits++
			}
			w.search(&w.work, kt.SearchKey(w.hash()))
		}
		w.checkAccounts()
	}
	w.require(hits == 99*len(w.keys), "a trail in demand was evicted")
	w.require(w.cache.Stats().Evicted > 1500, "too few were evicted")

	hottest := w.cache.Hottest(len(w.keys), func() {})
	w.cache = New(64 << 10)
	w.fetchAhead(hottest)
	warm := slices.DeleteFunc(slices.Clone(w.keys), func(key kt.SearchKey) bool { return !w.search(&w.work, key) })
	w.require(len(warm) > len(w.keys)/2, "the list of the hottest did not warm another cache")

	w.cache.SetBudget(0)
	w.require(w.cache.Stats().Trails == 0, "trails outlived their budget")
	w.checkAccounts()
}

func TestATrailThatNobodyReadsStopsCosting(t *testing.T) {
	w := newWorld(t, 4, 1<<20, 5000, 10)
	for _, key := range w.keys {
		w.search(&w.work, key)
	}
	fetched := 0
	for range 700 {
		wants := w.follow(w.grow(16, 0))
		fetched += len(wants)
		w.fetchAhead(wants)
	}
	before := w.cache.Stats()
	w.follow(w.grow(100, 0))
	w.require(before == w.cache.Stats(), "idle trails are still patched")
	w.require(fetched <= len(w.keys), "an idle trail was fetched ahead twice")
}

func TestReadersAndTheFeedShareACache(t *testing.T) {
	w := newWorld(t, 5, 16<<10, 500, 60)
	var epochs []Epoch
	for range 30 {
		e := *w.grow(10, 1)
		e.Kept = new(w.kept)
		epochs = append(epochs, e)
	}
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			var work Workspace
			for _, key := range slices.Repeat(w.keys, 3) {
				w.search(&work, key)
			}
		})
	}
	for i := range epochs {
		w.follow(&epochs[i])
	}
	readers.Wait()
	w.checkAccounts()
}
