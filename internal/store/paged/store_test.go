package paged

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/kt"
)

func TestProofsAreAReplicasByteForByte(t *testing.T) {
	for seed, c := range []struct {
		bits         epoch.Bits
		before, most int
	}{{0, 1, 2}, {1, 1, 60}, {2, 37, 30}, {1, 64, 4}, {0, 100, 50}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			m := newModel(t, byte(seed), c.bits).grow(c.before, c.most)
			s := must(m.load(m.config()))
			loaded := m.frontier.Size
			for range 90 {
				size := m.frontier.Size
				e, head := m.commit(m.writes(c.most)...)
				must(0, s.Apply(new(s.config.Share.Of(*e))))
				m.compare(s, size, 8) // while the epoch awaits its head
				m.compare(s, max(loaded, size-min(size, lag-1)), 4)
				must(0, s.Confirm(head))
			}
			m.compare(s, m.frontier.Size, 200)
		})
	}
}

func TestAHeadThatIsNoLongerKeptIsRefused(t *testing.T) {
	m := newModel(t, 1, 1).grow(5, 20)
	s := must(m.load(m.config()))
	if _, err := m.prove(s, 0, 4, 0); !errors.Is(err, ErrPassed) {
		t.Errorf("a size before the load gave %v", err)
	}
	for range lag {
		e, head := m.commit(m.writes(20)...)
		must(0, m.follow(s, e, head))
	}
	must(0, s.changed.Until(t.Context(), m.host, time.Minute, func() bool { return s.tree.Settled() > 5 }))
	if _, err := m.prove(s, 0, 5, 0); !errors.Is(err, ErrPassed) {
		t.Errorf("a size %d heads ago gave %v", lag, err)
	}
}

func TestReadersRunBesideTheWriter(t *testing.T) {
	m := newModel(t, 2, 1).grow(3, 40)
	s := must(m.load(m.config()))
	var readers sync.WaitGroup
	for range 60 {
		size := m.frontier.Size
		var wants [3][]byte
		for label := range wants {
			wants[label] = must(m.prove(s, label, size, 0))
		}
		e, head := m.commit(m.writes(80)...)
		for i := range 2 * len(wants) {
			readers.Go(func() {
				for range 4 {
					if got, err := prove(s, i/2, kt.Step{}, size, 0); err != nil || !slices.Equal(got, wants[i/2]) {
						t.Errorf("a proof at size %d changed: %v", size, err)
					}
				}
			})
		}
		must(0, m.follow(s, e, head))
		readers.Wait()
	}
}

func TestAWrongEpochIsNeverServed(t *testing.T) {
	for fault, spoil := range map[string]func(*epoch.Slice){
		"a changed commitment": func(s *epoch.Slice) { s.Leaves[0].Commitment[3]++ },
		"a changed key":        func(s *epoch.Slice) { s.Leaves[0].Key[31]++ },
		"a missing leaf":       func(s *epoch.Slice) { s.Leaves = s.Leaves[1:] },
		"a repeated leaf":      func(s *epoch.Slice) { s.Leaves = append(s.Leaves, s.Leaves[0]) },
		"a skipped version":    func(s *epoch.Slice) { s.Writes[0].First++ },
	} {
		m := newModel(t, 3, 0).grow(9, 20)
		s := must(m.load(m.config()))
		e, head := m.commit(m.write(0, epoch.Value, 2))
		spoil(&e.Slices[0])
		if err := m.follow(s, e, head); !errors.Is(err, store.ErrDiverged) || s.Head().Size() != 9 || s.Err() == nil {
			t.Errorf("%s gave %v, at size %d", fault, err, s.Head().Size())
		}
	}
}

// No root covers a record, so these get as far as a lookup.
func TestAWrongRecordGivesNoProof(t *testing.T) {
	for fault, spoil := range map[string]func(*epoch.Slice){
		"a missing write": func(s *epoch.Slice) { s.Writes = nil },
		"a changed value": func(s *epoch.Slice) { s.Writes[0].Values[0].Value[0]++ },
		"a value and a commitment that the tree lacks": func(s *epoch.Slice) {
			w := &s.Writes[0]
			w.Values[0].Value[0]++
			w.Leaves[0].Commitment = kt.Commit(w.Values[0].Opening, w.Label, w.First, w.Values[0].Value)
		},
	} {
		m := newModel(t, 4, 0).grow(9, 20)
		s := must(m.load(m.config()))
		e, head := m.commit(m.write(0, epoch.Value, 1))
		spoil(&e.Slices[0])
		must(0, m.follow(s, e, head))
		if proof, err := m.prove(s, 0, 10, 0); err == nil {
			t.Errorf("%s gave a proof of %d bytes", fault, len(proof))
		}
	}
}

// A leaf's hash does not cover its stamp, so the latest root alone would pass this copy.
func TestALoadChecksStampsAtEveryKeptEntry(t *testing.T) {
	m := newModel(t, 5, 0).grow(23, 20)
	m.tamper = func(method string, answer []byte) {
		var copies shardCopies
		if method == shardsCall.Name && wire.Parse(answer, &copies) == nil {
			for leaves := copies[5].leaves; len(leaves) > 0; leaves = leaves[leafSize:] {
				le.PutUint32(leaves[64:], min(le.Uint32(leaves[64:]), 15))
			}
		}
	}
	if _, err := m.load(m.config()); err == nil {
		t.Error("leaves were taken for older than they are")
	}
}

func TestAnErasureShowsAtEverySize(t *testing.T) {
	m := newModel(t, 6, 0).grow(4, 9)
	s := must(m.load(m.config()))
	secret := m.write(0, epoch.Value, 1)
	for _, w := range []epoch.Write{secret, m.write(0, epoch.Erase, 1)} {
		e, head := m.commit(w)
		must(0, m.follow(s, e, head))
	}
	if _, err := m.prove(s, 0, 5, 0); !errors.Is(err, ErrPassed) {
		t.Errorf("the head before the erasure gave %v", err)
	}
	m.compare(s, 6, 50)
}

func TestALogTailProvesWhatTheWholeLogDoes(t *testing.T) {
	var whole logTree
	whole.file = &whole
	for size := range kt.Size(70) {
		whole.append(kt.LogEntry{Timestamp: kt.Timestamp(size), PrefixRoot: kt.Hash{byte(size)}})
		for span := range size + 2 {
			tail := whole.from(span)
			for last := range size + 2 {
				prove := func(log kt.LogReader) []byte {
					source := &kt.Source{Head: kt.TreeHead{Size: size + 1}, Window: window, Log: log}
					return must(new(kt.Prover).Head(nil, source, kt.HeadRequest{Last: last}))
				}
				if !slices.Equal(prove(&tail), prove(&whole)) {
					t.Fatalf("the entries from %d of %d prove otherwise from size %d", span, size+1, last)
				}
			}
		}
	}
}

// The peer moves on while it is copied, so each shard's records are of another size.
func TestACopyFromAPeerCatchesUpWithIt(t *testing.T) {
	m := newModel(t, 8, 1).grow(30, 40)
	peer, config := must(m.load(m.config())), m.config()
	config.Loaders, config.Share.Partitions = 0, []epoch.Partition{0, 1} // the peer lacks the second
	ServePeers(&m.peer, admission.New(host.OS{}, 2, admission.Unlimited), func() *Store { return peer }, func(context.Context, kt.Size) {})
	var feed epoch.Feed
	m.tamper = func(method string, _ []byte) {
		for i := 0; i < 3 && method != headCall.Name; i++ {
			e, head := m.commit(m.writes(40)...)
			feed.Epochs, feed.Heads = append(feed.Epochs, *e), append(feed.Heads, *head)
			must(0, m.follow(peer, e, head))
		}
	}
	s := must(m.load(config))
	if _, err := m.prove(s, 0, 30, 0); s.recordsFrom <= 30 || !errors.Is(err, ErrPassed) {
		t.Fatalf("the records are of size %d, and a read at the leaves' size gave %v", s.recordsFrom, err)
	}
	for i := range feed.Epochs {
		must(0, m.follow(s, &feed.Epochs[i], &feed.Heads[i]))
	}
	m.compare(s, m.frontier.Size, 500)
}

// The store reads a top as a level, and skips the siblings that a held top has. The replica does neither.
func TestTopsAndShortProofsAreAReplicas(t *testing.T) {
	m := newModel(t, 9, 0).grow(20, 400)
	s := must(m.load(m.config()))
	e, head := m.commit(m.writes(400)...)
	must(0, m.follow(s, e, head))
	var present Reader
	present.OpenTree(s, head.Size())
	replica := &reference{model: m}
	source := func(prefix kt.PrefixReader) *kt.Source {
		return &kt.Source{Head: kt.TreeHead{Size: head.Size()}, Window: window, Log: s.Log(), Prefix: prefix}
	}
	level := make([]kt.Hash, 64)
	if !present.ReadLevel(head.Position, 1, level) {
		t.Fatal("the tree is too small for a level within the shards")
	}
	for under := 2; under < 128; under++ {
		branch := make([]kt.Hash, 128>>bits.Len(uint(under)))
		if !present.ReadLevel(head.Position, under, branch) || !slices.Equal(branch, level[under*len(branch)-64:][:len(branch)]) {
			t.Fatalf("the branch under node %d is not part of the level", under)
		}
	}
	for label := range 60 {
		var tops []*kt.Top
		for _, name := range kt.TopNamesAt(s.Log(), head.Size()) {
			q := kt.TopRequest{Name: name, TopShape: kt.TopShape{Depth: uint8(m.IntN(10))}}
			got := must(new(kt.Prover).Top(nil, source(&present), q, kt.NewTopCache(9)))
			if !bytes.Equal(got, must(new(kt.Prover).Top(nil, source(replica), q, kt.NewTopCache(9)))) {
				t.Fatalf("a top of depth %d is not the replica's", q.Depth)
			}
			tops = append(tops, must(kt.ParseTop(got)))
		}
		var r Reader
		must(0, r.Open(s, hashOf(label), head.Size()))
		must(0, r.Complete(name(label), nil))
		short, _, err := new(kt.Prover).SearchShort(nil, source(&r), kt.SearchRequest{Label: name(label)}, &r, kt.ListTops(tops))
		if got := must(kt.ExpandSearch(must(short, err), tops, 1<<20)); !bytes.Equal(got, must(m.prove(s, label, head.Size(), 0))) {
			t.Fatalf("label %d: the short form does not expand to the whole", label)
		}
	}
}

func TestAStoreRefusesWhatItDoesNotHold(t *testing.T) {
	m := newModel(t, 6, 2).grow(20, 100)
	m.commit(m.write(0, epoch.Tombstone, 1))
	s := must(m.load(m.config()))
	var r Reader
	for label := range m.counts {
		count, tombstoned, outlining := s.Outline(hashOf(label), m.frontier.Size)
		opening := r.Open(s, hashOf(label), m.frontier.Size)
		r.Close()
		if lacks := !s.Holds(hashOf(label)); errors.Is(opening, ErrNotHeld) != lacks || errors.Is(outlining, ErrNotHeld) != lacks {
			t.Fatalf("label %d is lacking: %t, and reads gave %v and %v", label, lacks, opening, outlining)
		} else if !lacks && (count != int(m.counts[label]) || tombstoned != (label == 0)) {
			t.Fatalf("label %d has %d versions, and is tombstoned: %t", label, count, tombstoned)
		}
	}
}

func TestASmallStoreReadsMostOfTheLogTreeFromItsFile(t *testing.T) {
	m := newModel(t, 8, 0).grow(4, 9)
	config := m.config()
	config.Memory = 8 << 20
	s := must(m.load(config))
	m.advance(s, 2*shortestSpan+100, 0)
	if held := len(s.confirmed.Load().log.entries); held >= 2*shortestSpan {
		t.Errorf("its heap has %d entries", held)
	}
	m.compare(s, m.frontier.Size, 100)
}

// A deep top takes tens of milliseconds to read, and lookups must not wait for all of it.
func TestALongLevelIsReadInSteps(t *testing.T) {
	m := newModel(t, 9, 0).grow(20, 4000)
	s := must(m.load(m.config()))
	steps := 0
	r := Reader{Yield: func() { steps++ }}
	r.OpenTree(s, s.Head().Size())
	got, want := make([]kt.Hash, 2*nodesPerStep), make([]kt.Hash, 2*nodesPerStep)
	if !r.tree.ReadLevel(s.Head().Position, 1, want) {
		t.Fatal("the tree is too small for that level")
	}
	if !r.ReadLevel(s.Head().Position, 1, got) || !slices.Equal(got, want) || steps != 2 {
		t.Errorf("the level came in %d steps, or is not the tree's", steps)
	}
}
