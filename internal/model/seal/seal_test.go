package seal_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/seal"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
)

func sealedLog(size int) (*kttest.Log, *kt.Source, kt.LabelReader) {
	return sealedLogOf(kt.Ed25519, size)
}

func sealedLogOf(suite kt.Suite, size int) (*kttest.Log, *kt.Source, kt.LabelReader) {
	log := kttest.New(suite, 1, 10*time.Second)
	for i := range size - 1 {
		if i < 8 {
			log.Put(fmt.Append(nil, i), []byte("value"))
		}
		log.Commit(time.Second)
	}
	label := chain.TopicSealed.Label(log.Config.Hash())
	log.Put(label, chain.Value{Kind: chain.KindRecord, Bytes: make([]byte, 32)}.Encode())
	log.Commit(time.Second)
	source, reader := log.Readers(label)
	return log, source, reader
}

// differs returns the first size for which the two give other bytes.
func differs(kept *seal.Source, source *kt.Source, label kt.LabelReader) (last kt.Size, found bool) {
	for last := range source.Head.Size + 1 {
		if !kept.Covers(last) {
			continue
		}
		plain, _, _ := new(kt.Prover).Search(nil, source, kt.SearchRequest{Last: last}, label)
		short, _, _ := new(kt.Prover).SearchShort(nil, source, kt.SearchRequest{Last: last}, label, nil)
		gotPlain, _ := kept.Prove(last, false)
		gotShort, _ := kept.Prove(last, true)
		if len(plain) == 0 || !bytes.Equal(gotPlain, plain) || !bytes.Equal(gotShort, short) {
			return last, true
		}
	}
	return 0, false
}

func TestASourceGivesTheServersBytesForEveryHeadThatItCovers(t *testing.T) {
	for size := 1; size <= 36; size++ {
		log, source, label := sealedLog(size)
		for first := range kt.Size(size) {
			encoded, err := seal.Append(nil, source, kt.SearchRequest{Last: first}, label)
			if err != nil {
				t.Fatal(err)
			}
			kept, err := seal.Parse(log.Config, encoded)
			if err != nil {
				t.Fatalf("size %d from %d: %v", size, first, err)
			}
			if !kept.Covers(first) || first > 1 && kept.Covers(first-1) || kept.Covers(kt.Size(size)+1) {
				t.Fatalf("size %d from %d covers other heads", size, first)
			}
			if last, found := differs(kept, source, label); found {
				t.Fatalf("size %d from %d differs for a phone at %d", size, first, last)
			}
		}
	}
}

func TestADamagedSourceIsRefusedOrHarmless(t *testing.T) {
	log, source, label := sealedLog(27)
	encoded, _ := seal.Append(nil, source, kt.SearchRequest{Last: 21}, label)
	for i := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[i] ^= 1 << (i % 8)
		if kept, err := seal.Parse(log.Config, damaged); err == nil {
			if last, found := differs(kept, source, label); found {
				t.Fatalf("byte %d passed, and spoils the proof for a phone at %d", i, last)
			}
		}
	}
}

func TestALiveLogGivesNoSource(t *testing.T) {
	log := kttest.New(kt.Ed25519, 1, time.Minute)
	log.Advance(3, time.Second)
	q := seal.Request(log.Config.Hash(), log.Size())
	source, label := log.Readers(q.Label)
	if _, err := seal.Append(nil, source, q, label); !errors.Is(err, kt.ErrBehind) {
		t.Errorf("got %v", err)
	}
}

// BenchmarkProve answers phones that hold any of the heads of a whole Span.
func BenchmarkProve(b *testing.B) {
	size := seal.Span + 21845
	if testing.Short() {
		size = 1000
	}
	log, source, label := sealedLog(size)
	q := seal.Request(log.Config.Hash(), log.Size())
	encoded, _ := seal.Append(nil, source, q, label)
	kept, err := seal.Parse(log.Config, encoded)
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		kept.Prove(q.Last+rand.N(log.Size()-q.Last), true)
	}
	b.ReportMetric(float64(len(encoded)), "source-bytes")
}

func TestASourceHoldsAHybridHead(t *testing.T) {
	log, source, label := sealedLogOf(kt.Ed25519MLDSA44, 9)
	encoded, err := seal.Append(nil, source, kt.SearchRequest{Last: 3}, label)
	if err != nil {
		t.Fatal(err)
	}
	kept, err := seal.Parse(log.Config, encoded)
	if err != nil {
		t.Fatal(err)
	}
	if last, found := differs(kept, source, label); found {
		t.Errorf("other bytes for a phone at size %d", last)
	}
}
