package kt_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

type countedReads struct {
	kt.PrefixReader
	reads *int
}

func (c countedReads) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	*c.reads++
	return c.PrefixReader.ReadPaths(queries, paths)
}

func searchWith(cache *kt.ProofCache, reads *int, log *kttest.Log, q kt.SearchRequest) ([]byte, error) {
	source, label := log.Readers(q.Label)
	source.Cache, source.Prefix = cache, countedReads{source.Prefix, reads}
	response, _, err := new(kt.Prover).Search([]byte("before"), source, q, label)
	return response, err
}

// One slot serves several labels, heads and versions, and two logs that have forked.
func TestCachedProofsAreThoseThatWouldBeMade(t *testing.T) {
	r, cache, log := rand.New(rand.NewPCG(1, 1)), kt.NewProofCache(0), newLog()
	label := func() []byte { return fmt.Append(nil, r.IntN(2)*r.IntN(4)) }
	log.Advance(3, time.Second)
	logs := []*kttest.Log{log, log.Fork()}
	var plainReads, cachedReads int
	for round := range 40 {
		for i, l := range logs {
			l.Put(label(), fmt.Append(nil, i, round))
			l.Commit(time.Second)
		}
		for range 40 {
			l, q := logs[r.IntN(2)*r.IntN(2)], kt.SearchRequest{Label: label(), Last: kt.Size(r.IntN(int(log.Size()) + 1))}
			if count := l.Count(q.Label); count > 0 && r.IntN(5) == 0 {
				q.Version = kt.Some(kt.Version(r.IntN(count)))
			}
			if !bytes.Equal(must(searchWith(cache, &cachedReads, l, q)), must(searchWith(nil, &plainReads, l, q))) {
				t.Fatalf("the cache changed the answer to %+v", q)
			}
		}
	}
	if cachedReads > plainReads*9/10 {
		t.Errorf("the cache left %d reads of %d", cachedReads, plainReads)
	}
}

func TestLabelsAskedForOnceDisplaceNothing(t *testing.T) {
	cache, log, reads := kt.NewProofCache(0), newLog(), 0
	log.Put(alice, list("a", "b")...)
	log.Advance(5, time.Second)
	for i := range 50 {
		must(searchWith(cache, new(int), log, kt.SearchRequest{Label: fmt.Append(nil, i)}))
		must(searchWith(cache, &reads, log, kt.SearchRequest{Label: alice}))
	}
	if reads > 25 { // a few strangers rub out its mark
		t.Errorf("a regular's paths were read %d times in 50", reads)
	}
}

func TestLongProofsDoNotTakeACachePastItsBudget(t *testing.T) {
	const budget, labels = 128 << 10, 24
	cache, log := kt.NewProofCache(budget), newLog()
	for i := range labels { // version 255 has a ladder with nine absent keys, and each is proved in all eight entries
		log.Put(fmt.Append(nil, i), slices.Repeat(list("v"), 128)...)
	}
	log.Commit(time.Millisecond)
	for i := range labels {
		log.Put(fmt.Append(nil, i), slices.Repeat(list("v"), 128)...)
	}
	log.Advance(254, time.Millisecond)
	for i := range 3 * labels {
		must(searchWith(cache, new(int), log, kt.SearchRequest{Label: fmt.Append(nil, i/3)}))
	}
	if held := cache.Held(); held > budget || held < budget/2 {
		t.Errorf("it holds %d bytes of %d", held, budget)
	}
}
