package pipeline

import (
	"cmp"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

func TestTopsAreFetchedOnceForAllReplicasAndDroppedWhenUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, kept := kttest.New(kt.Ed25519, 1, time.Hour), newTops(1<<30)
		log.Advance(3, time.Second)
		source, _ := log.Readers(nil)
		names := kt.TopNamesAt(source.Log, 3)
		var depths []int
		for i := range 4 * firstFetch {
			for _, q := range kept.use(fmt.Sprint("replica", i%3), names) {
				encoded, _ := new(kt.Prover).Top(nil, source, q.request(), kt.NewTopCache(8))
				kept.keep(q, &api.Reply{Body: encoded})
				depths = append(depths, int(q.Depth))
			}
		}
		if fmt.Sprint(depths) != "[8 8 10 10]" || len(kept.at("replica0").held) != 2 || len(kept.at("another").held) != 0 {
			t.Fatalf("fetched depths %v, and offers %d", depths, len(kept.at("replica0").held))
		}
		for head := range byte(3) {
			time.Sleep(sweepPeriod)
			kept.use("replica0", []kt.TopName{names[0], {head}})
		}
		if kept.byName[names[1]] != nil || len(kept.at("replica0").held) != 1 || len(kept.frontiers) != 1 {
			t.Errorf("%d tops and %d frontiers are left", len(kept.byName), len(kept.frontiers))
		}
	})
}

func TestANewTopIsFetchedAtOnceAsDeepAsItWillLast(t *testing.T) {
	const usesAHead = 1000
	kept, depths := newTops(1<<30), map[kt.TopName]uint8{}
	for size := byte(1); size <= 32; size++ {
		var names []kt.TopName
		for level := 7; level >= 0; level-- {
			if size>>level&1 == 1 {
				names = append(names, kt.TopName{byte(level), size >> level})
			}
		}
		for _, q := range kept.use("replica", names) {
			if q.Depth != min(q.Span-1, kt.BranchLevels) {
				t.Errorf("a new top was asked for whole as %+v", q.TopShape)
			}
			depths[q.name] = q.Span - 1 // which is all that it is worth, however it comes
		}
		for range usesAHead - 1 {
			kept.use("replica", names)
		}
	}
	for level := range byte(6) {
		if got := depths[kt.TopName{level, 31>>level | 1}]; got != 10+level {
			t.Errorf("a top that lasts %d heads was judged worth depth %d", 1<<level, got)
		}
	}
}

// fullTree is a log of one entry, whose prefix tree has every node down to some depth.
type fullTree []kt.Hash

func newFullTree(depth int) fullTree {
	tree := make(fullTree, 2<<depth)
	for i := len(tree) - 1; i > 0; i-- {
		if tree[i] = (kt.Hash{1, byte(i), byte(i >> 8), byte(i >> 16)}); 2*i < len(tree) {
			tree[i] = kt.PrefixParent(&tree[2*i], &tree[2*i+1])
		}
	}
	return tree
}

func (f fullTree) Entry(kt.Position) kt.LogEntry             { return kt.LogEntry{Timestamp: 1, PrefixRoot: f[1]} }
func (f fullTree) Subtree(int, uint64) kt.Hash               { return f.Entry(0).Value() }
func (f fullTree) ReadPaths([]kt.PathQuery, []kt.Path) error { return kt.ErrNotFound }

func (f fullTree) ReadLevel(_ kt.Position, under int, nodes []kt.Hash) bool {
	return copy(nodes, f[min(under*len(nodes), len(f)):]) > 0
}

func TestATopGrowsByBranchesAsFarAsTheTreeAndTheMemoryAllow(t *testing.T) {
	tree := newFullTree(17)
	source := &kt.Source{Head: kt.TreeHead{Size: 1}, Window: 1, Log: tree, Prefix: tree}
	names := kt.TopNamesAt(tree, 1)
	for memory, want := range map[int64]uint8{4 << 30: 17, 64 << 20: 16} {
		kept, branches := newTops(memory), 0
		for range 1 << 19 {
			for _, q := range kept.use("replica", names) {
				var encoded []byte
				asked, err := kt.ParseTopRequest(q.request().Encode())
				if asked.Branch > 0 {
					encoded, err = new(kt.Prover).Top(nil, source, asked, kt.NewTopCache(0))
					if branches++; branches%5 == 0 { // a wrong branch is asked for again
						encoded[branches]++
					}
				} else {
					encoded = tree.whole(int(asked.Depth))
				}
				if err != nil {
					t.Fatal(err)
				}
				kept.keep(q, &api.Reply{Body: encoded})
			}
		}
		if held := kept.at("replica").held; len(held) != 1 || held[0].Shape().Depth != want || branches > 21 {
			t.Errorf("with %d bytes, it holds %v after %d branches", memory, kept.at("replica").list, branches)
		}
	}
}

func TestTopsThatFallDueTogetherTakeTurns(t *testing.T) {
	const answers = 100 * branchUses
	kept, names := newTops(4<<30), []kt.TopName{{1}, {2}, {3}}
	kept.use("replica", names)
	top, err := kt.ParseTop(newFullTree(kt.WholeTopDepth).whole(kt.WholeTopDepth))
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range kept.byName {
		n.top, n.uses = top, 1<<17
	}
	fetched := map[kt.TopName]int{}
	for range answers {
		for _, q := range kept.use("replica", names) {
			fetched[q.name]++
			kept.keep(q, nil)
		}
	}
	if len(fetched) != 1 || fetched[names[2]] != answers/branchUses {
		t.Errorf("the branches fetched were %v", fetched)
	}
}

func (f fullTree) whole(depth int) []byte {
	encoded := []byte{byte(depth), 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}
	for _, node := range f[1<<depth : 2<<depth] {
		encoded = append(encoded, node[:]...)
	}
	return encoded
}

// A name is the server's own word, so it bounds nothing.
func TestATopThatIsLargerThanWasAskedForIsNotKept(t *testing.T) {
	tree := newFullTree(kt.LandmarkDepth + 1)
	names, reply := kt.TopNamesAt(tree, 1), &api.Reply{Body: tree.whole(kt.LandmarkDepth + 1)}
	kept, marks := newTops(1<<30), &landmarks{most: mostLandmarks}
	marks.offer()
	for range 2 * max(firstFetch, landmarkUses) {
		for _, q := range kept.use("replica", names) {
			kept.keep(q, reply)
		}
		for _, n := range marks.use(names) {
			marks.keep(n, reply)
		}
	}
	if tops, landmarks := kept.at("replica").held, marks.offer().held; len(tops)+len(landmarks) > 0 {
		t.Errorf("it keeps %d tops and %d landmarks", len(tops), len(landmarks))
	}
}

func TestLandmarksCountTowardsMemory(t *testing.T) {
	const memory = 8 << 20
	edge := New(Options{Memory: memory})
	defer edge.Close()
	edge.landmarks.offer()
	var names []kt.TopName
	for i := range mostLandmarks {
		names = append(names, kt.TopName{byte(i)})
	}
	fetched := map[kt.TopName]bool{}
	for range 10 * landmarkUses {
		for _, n := range edge.landmarks.use(names) {
			fetched[n.name] = true
			edge.landmarks.keep(n, nil)
		}
	}
	if most := int64(len(fetched)) * landmarkBytes; most == 0 || most > memory/4 || most > edge.tops.held() {
		t.Errorf("it fetched %d bytes of landmarks, and counts %d", most, edge.tops.held())
	}
}

func TestARefusedTopIsAskedForAgainSoon(t *testing.T) {
	kept := newTops(1 << 30)
	var asked []int
	for use := 1; use <= 100_000; use++ {
		for _, q := range kept.use("replica", []kt.TopName{{1}}) {
			kept.keep(q, nil)
			asked = append(asked, use)
		}
	}
	asked = append(asked, 100_000)
	for i := 1; i < len(asked); i++ {
		if gap := asked[i] - asked[i-1]; gap > min(asked[i-1]+firstFetch, 10_000) || len(asked) > 25 {
			t.Fatalf("it was asked for after %v answers", asked)
		}
	}
}

// countedTree counts the levels that are read from it.
type countedTree struct {
	fullTree
	reads *int
}

func (c countedTree) ReadLevel(entry kt.Position, under int, nodes []kt.Hash) bool {
	found := c.fullTree.ReadLevel(entry, under, nodes)
	if found {
		*c.reads++
	}
	return found
}

func TestEachBranchIsReadOnceHoweverManyEdgesDeepenATop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // its clock stands still, as if the heads kept coming
		const replicas = 5
		tree, reads, asked := newFullTree(17), 0, map[string]int{}
		source := &kt.Source{Head: kt.TreeHead{Size: 1}, Window: 1, Log: tree, Prefix: countedTree{tree, &reads}}
		names, caches := kt.TopNamesAt(tree, 1), map[string]*kt.TopCache{}
		for i := range replicas {
			caches[fmt.Sprint(i)] = kt.NewTopCache(kt.WholeTopDepth)
		}
		var first int
		for edge := range 3 {
			kept := newTops(4 << 30)
			for i := range 1<<17 + 20*branchUses {
				for _, q := range kept.use(fmt.Sprint((i+edge)%replicas), names) {
					request, reply := q.request(), new(api.Reply)
					if request.Branch == 0 {
						reply.Body = tree.whole(int(request.Depth))
					} else {
						reply.Body, _ = new(kt.Prover).Top(nil, source, request, caches[q.from])
						asked[q.from]++
					}
					kept.keep(q, reply)
				}
			}
			if first = cmp.Or(first, reads); first == 0 || reads != first || len(asked) < 3 {
				t.Fatalf("after %d edges, %d branches were read, and %d for the first; the replicas were asked %v", edge+1, reads, first, asked)
			}
		}
	})
}

func TestATopThatVotersKeptShallowGrowsOnceLookupServersAreBack(t *testing.T) {
	const deep, usesASecond = 17, 4000
	tree := newFullTree(deep)
	for _, shallow := range []int{9, kt.WholeTopDepth} { // the first ends in a short top, and the second in a missing branch
		synctest.Test(t, func(t *testing.T) {
			kept, name, fetches := newTops(4<<30), kt.TopNamesAt(tree, 1)[0], 0
			serve := func(levels int, period time.Duration) int {
				served := tree[:2<<levels]
				source := &kt.Source{Head: kt.TreeHead{Size: 1}, Window: 1, Log: served, Prefix: served}
				for second := range period / time.Second {
					time.Sleep(time.Second)
					kept.use("another", []kt.TopName{{byte(second)}}) // a new head
					for range usesASecond {
						for _, q := range kept.use("replica", []kt.TopName{name}) {
							asked, err := kt.ParseTopRequest(q.request().Encode())
							encoded := tree.whole(min(int(asked.Depth), levels))
							if fetches++; asked.Branch > 0 {
								encoded, err = new(kt.Prover).Top(nil, source, asked, kt.NewTopCache(0))
							}
							if err != nil {
								t.Fatal(err)
							}
							kept.keep(q, &api.Reply{Body: encoded})
						}
					}
				}
				return int(kept.at("replica").held[0].Shape().Depth)
			}
			if depth := serve(shallow, 3*time.Minute); depth != shallow || fetches > 100 {
				t.Fatalf("in the outage it fetched %d times, and has depth %d", fetches, depth)
			}
			if depth := serve(deep, 2*sweepPeriod); depth != deep {
				t.Errorf("after an outage with %d levels, the top has %d of %d", shallow, depth, deep)
			}
		})
	}
}
