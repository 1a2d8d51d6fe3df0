package kt_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

// fetchTops returns some of the frontier's tops, in shapes drawn at random.
func fetchTops(t testing.TB, r *rand.Rand, log *kttest.Log, cache *kt.TopCache) (tops []*kt.Top) {
	source, _ := log.Readers(nil)
	for _, name := range kt.TopNamesAt(source.Log, log.Size()) {
		q := kt.TopRequest{Name: name, TopShape: kt.TopShape{Depth: uint8(r.IntN(11)), Span: uint8(r.IntN(8))}}
		top := must(kt.ParseTop(must(new(kt.Prover).Top(nil, source, must(kt.ParseTopRequest(q.Encode())), cache))))
		if top.Name() != name {
			t.Fatalf("at size %d, %+v gave another top", log.Size(), q)
		}
		if r.IntN(4) > 0 {
			tops = append(tops, top)
		}
	}
	return tops
}

func grow(r *rand.Rand, log *kttest.Log, labels int) {
	for range r.IntN(8) {
		log.Put(fmt.Append(nil, r.IntN(1+r.IntN(labels))), []byte("value"))
	}
	log.Commit(window / 20)
}

func shortSearch(prover *kt.Prover, cache *kt.ProofCache, log *kttest.Log, q kt.SearchRequest, held kt.HeldTops) []byte {
	source, label := log.Readers(q.Label)
	source.Cache = cache
	short, _, err := prover.SearchShort([]byte("before"), source, q, label, held)
	return bytes.TrimPrefix(must(short, err), []byte("before"))
}

// The tops are of this head, an earlier one or a fork, and one prover and one cache serve every form.
func TestShortSearchExpandsToTheDraftsBytes(t *testing.T) {
	r, log, prover := rand.New(rand.NewPCG(1, 2)), newLog(), new(kt.Prover)
	proofs, topCache := kt.NewProofCache(0), kt.NewTopCache(10)
	var tops []*kt.Top
	var plainBytes, shortBytes, toppedBytes int
	for range 150 {
		fork := log.Fork()
		grow(r, log, 200)
		grow(r, fork, 200)
		tops = [][]*kt.Top{tops, fetchTops(t, r, fork, topCache), fetchTops(t, r, log, topCache)}[min(r.IntN(6), 2)]
		for range 20 {
			q := kt.SearchRequest{Label: fmt.Append(nil, r.IntN(1+r.IntN(2)*300)), Last: kt.Size(r.IntN(int(log.Size()) + 1))}
			if count := log.Count(q.Label); count > 0 && r.IntN(4) == 0 {
				q.Version = kt.Some(kt.Version(r.IntN(count)))
			}
			source, label := log.Readers(q.Label)
			source.Cache = proofs
			plain, _, err := prover.Search(nil, source, q, label)
			check(t, err)
			short, topped := shortSearch(prover, proofs, log, q, nil), shortSearch(prover, proofs, log, q, kt.ListTops(tops))
			for _, response := range [][]byte{short, topped, shortSearch(prover, proofs, log, q, kt.ListTops(tops))} {
				if got, err := kt.ExpandSearch(response, tops, len(plain)); !bytes.Equal(got, plain) {
					t.Fatalf("at size %d, %+v expanded to other bytes: %v", log.Size(), q, err)
				}
				if got, err := kt.RestoreTops(nil, response, tops, len(short)); !bytes.Equal(got, short) || kt.UnverifiedShortSize(response) != kt.UnverifiedSize(plain) {
					t.Fatalf("at size %d, %+v was restored to other bytes: %v", log.Size(), q, err)
				}
			}
			if _, err := kt.ExpandSearch(short, nil, len(plain)-1); !errors.Is(err, kt.ErrMalformed) {
				t.Fatalf("past the limit: %v", err)
			}
			plainBytes, shortBytes, toppedBytes = plainBytes+len(plain), shortBytes+len(short), toppedBytes+len(topped)
		}
	}
	if shortBytes >= plainBytes || toppedBytes >= shortBytes {
		t.Errorf("%d bytes became %d, and %d with tops", plainBytes, shortBytes, toppedBytes)
	}
}

func TestChangedTopHasAnotherName(t *testing.T) {
	r, log := rand.New(rand.NewPCG(1, 3)), newLog()
	for range 16 {
		grow(r, log, 200)
	}
	source, _ := log.Readers(nil)
	q := kt.TopRequest{Name: kt.TopNamesAt(source.Log, 16)[0], TopShape: kt.TopShape{Depth: 2, Span: 2}}
	response := must(new(kt.Prover).Top(nil, source, q, kt.NewTopCache(2)))
	if shape := must(kt.ParseTop(response)).Shape(); shape.Depth != 2 || shape.Span != 2 {
		t.Fatalf("got %+v", shape)
	}
	for i := range response {
		changed := bytes.Clone(response)
		changed[i] ^= 1
		if top, err := kt.ParseTop(changed); err == nil && top.Name() == q.Name {
			t.Errorf("byte %d is not covered by the name", i)
		}
	}
	log.Advance(16, time.Second)
	source, _ = log.Readers(nil)
	if _, err := new(kt.Prover).Top(nil, source, q, kt.NewTopCache(2)); !errors.Is(err, kt.ErrNotFound) {
		t.Errorf("a top that has left the frontier: %v", err)
	}
}

// FuzzShortForm gives any bytes to the receiver as a response or a top, and to the prover as a list of tops.
func FuzzShortForm(f *testing.F) {
	r, log := rand.New(rand.NewPCG(1, 4)), newLog()
	for range 47 {
		grow(r, log, 50)
	}
	tops := fetchTops(f, r, log, kt.NewTopCache(10))
	f.Add([]byte(kt.ListTops(tops)))
	source, _ := log.Readers(nil)
	f.Add(must(new(kt.Prover).Top(nil, source, kt.TopRequest{Name: tops[0].Name(), TopShape: tops[0].Shape()}, kt.NewTopCache(10))))
	for _, label := range []string{"0", "9", "nobody"} {
		f.Add(shortSearch(new(kt.Prover), nil, log, kt.SearchRequest{Label: []byte(label), Last: 5}, nil))
		f.Add(shortSearch(new(kt.Prover), nil, log, kt.SearchRequest{Label: []byte(label), Last: 5}, kt.ListTops(tops)))
	}
	f.Fuzz(func(t *testing.T, in []byte) {
		const limit = 8 << 10
		if out, err := kt.ExpandSearch(in, tops, limit); len(out) > limit || err != nil && !errors.Is(err, kt.ErrMalformed) {
			t.Fatalf("%d bytes, %v", len(out), err)
		}
		if out, err := kt.RestoreTops(nil, in, tops, limit); len(out) > limit || err != nil && !errors.Is(err, kt.ErrMalformed) {
			t.Fatalf("restored to %d bytes, %v", len(out), err)
		}
		_, _ = kt.ParseTop(in)
		shortSearch(new(kt.Prover), nil, log, kt.SearchRequest{Label: []byte("0"), Last: 5}, in)
	})
}

func TestAShortClosingExpandsToTheDraftsBytes(t *testing.T) {
	r, log, prover, cache := rand.New(rand.NewPCG(3, 4)), newLog(), new(kt.Prover), kt.NewTopCache(6)
	var tops []*kt.Top
	var plainBytes, shortBytes int
	for log.Size() < 700 {
		for range 1 + r.IntN(30) {
			grow(r, log, 300)
		}
		for range 20 {
			q := kt.OwnerCloseRequest{Label: fmt.Append(nil, r.IntN(1+r.IntN(2)*400)), Last: kt.Size(r.IntN(int(log.Size()) + 1))}
			source, label := log.Readers(q.Label)
			source.Closing = true
			plain, refusal := prover.OwnerClose(nil, source, q, label)
			response, short, err := prover.OwnerCloseShort([]byte("before"), source, q, label, kt.ListTops(tops))
			got := bytes.TrimPrefix(response, []byte("before"))
			names := kt.LandmarkNames(nil, got)
			if plainBytes, shortBytes = plainBytes+len(plain), shortBytes+len(got); short {
				got, err = kt.ExpandSearch(got, tops, len(plain))
			}
			if !bytes.Equal(got, plain) || (err == nil) != (refusal == nil) {
				t.Fatalf("at size %d, %+v expanded to other bytes: %v", log.Size(), q, err)
			}
			for _, name := range names {
				if r.IntN(3) > 0 || slices.ContainsFunc(tops, func(top *kt.Top) bool { return top.Name() == name }) {
					continue
				}
				top := must(kt.ParseTop(must(prover.Top(nil, source, kt.TopRequest{Name: name}, cache))))
				if tops = append(tops[max(len(tops)-200, 0):], top); top.Name() != name {
					t.Fatalf("at size %d, a landmark has another's top", log.Size())
				}
			}
		}
	}
	if t.Logf("%d bytes of %d", shortBytes, plainBytes); shortBytes > plainBytes*6/10 {
		t.Error("the landmarks saved little")
	}
}
