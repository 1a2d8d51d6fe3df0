package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/dump"
	"keyferry.example/keyferry/kt"
)

// exported is the layers of each partition, and the balance of them all.
type exported struct {
	layers  [2][][]*dump.Chunk
	balance dump.Sum
	pages   int
}

// add exports a layer of each partition, and returns the sum of the erasures.
func (e *exported) add(t *testing.T, s *Store, since, size kt.Size) (erasures dump.Sum) {
	for p := range s.Range().End {
		var layer []*dump.Chunk
		for q, more := (&ExportRequest{Partition: p, Since: since, Size: size}), true; more; e.pages++ {
			sent, err := s.Export(q)
			must(t, err)
			page := new(ExportPage)
			must(t, wire.Parse(wire.Append(nil, sent), page))
			erasures.Merge(page.Erasures)
			e.balance.Merge(page.Balance())
			layer, more = append(layer, &page.Chunk), q.Advance(page)
		}
		e.layers[p] = append(e.layers[p], layer)
	}
	return erasures
}

// build makes a store of the layers, checks it, and returns its states.
func (e *exported) build(t *testing.T, m *model, size kt.Size) []epoch.State {
	disk, head := sim.NewDisk(1), *m.heads[size.Last()]
	head.States = slices.Clone(head.States)
	for p, signed := range head.States {
		var layers dump.Layers
		for _, layer := range e.layers[p] {
			layers = append(layers, &dump.Layer{Next: oneByOne(layer)})
		}
		state, err := WritePartition(disk, m.bits, epoch.Partition(p), PartitionSource{Size: size, NextLeaf: layers.NextLeaf, NextLabel: (&dump.Labels{Layers: layers, Scratch: sim.NewDisk(1)}).Next})
		if must(t, err); state.Root != signed.Root || state.Census != signed.Census || e.balance != (dump.Sum{}) {
			t.Fatalf("partition %d at size %d has %+v and the balance %x, want %+v", p, size, state, e.balance, signed)
		}
		head.States[p] = state
	}
	log, err := NewLogBuilder(disk)
	for _, entry := range m.entries[:size] {
		err = errors.Join(err, log.Append(entry))
	}
	must(t, errors.Join(err, second(log.Finish()), FinishBuild(disk, m.config(0), &head), second(Check(host.OS{}, disk, 1))))
	return head.States
}

func TestExportedLayersAddUpToEachHead(t *testing.T) {
	for seed := range uint64(6) {
		m, ahead := newModel(seed, 1).grow(90, 12), kt.Size(seed%2*20)
		s, e := open(t, sim.NewDisk(1), m.config(32<<10)), new(exported)
		for since, size := kt.Size(0), kt.Size(10); size+ahead <= m.size(); since, size = size, size+1+kt.Size(m.rand.IntN(30)) {
			must(t, m.feed(s, size+ahead))
			if m.rand.IntN(2) == 0 {
				must(t, tend(s))
			}
			// Only the digest may differ, and only if the store has gone on.
			if e.add(t, s, since, size); !slices.Equal(e.build(t, m, size), m.heads[size.Last()].States) && ahead == 0 {
				t.Fatalf("seed %d: the layers up to size %d differ from that head", seed, size)
			}
		}
	}
}

func TestALabelIsExportedAcrossPagesAndWithItsLastPublication(t *testing.T) {
	m := newModel(1, 0).grow(5, 20)
	l := m.newLabel()
	for range 12 {
		m.commit(m.write(l, epoch.Value, 200))
	}
	revision := m.write(l, epoch.Value, 0)
	revision.Published = epoch.Publication{Next: 7, Versions: kt.Version(len(l.versions))}
	m.commit(revision)
	s, e := open(t, sim.NewDisk(1), m.config(0)), new(exported)
	must(t, m.feed(s, m.size()-1))
	if e.add(t, s, 0, m.size()-1); e.pages < 2 {
		t.Fatal("the label fits in one page")
	}
	must(t, m.feed(s, m.size()))
	if e.add(t, s, m.size()-1, m.size()); !slices.Equal(e.build(t, m, m.size()), s.States()) {
		t.Error("the layers differ from the store")
	}
}

func TestAnExportShowsEveryErasure(t *testing.T) {
	m := newModel(3, 0)
	live, moved, withheld := m.newLabel(), m.newLabel(), m.newLabel()
	m.commit(m.write(live, epoch.Value, 2), m.write(moved, epoch.Value, 2), m.write(withheld, epoch.Value, 2))
	m.commit(m.write(moved, epoch.Tombstone, 1), m.write(withheld, epoch.Tombstone, 1))
	s, before := open(t, sim.NewDisk(1), m.config(0)), dump.Sum{}
	for i, erase := range []func(){
		func() { m.commit(m.write(live, epoch.Erase, 1)) },
		func() { m.commit(m.write(moved, epoch.Erase, 0)) },
		func() { hashes := m.seal(); must(t, errors.Join(m.feed(s, m.size()), s.Withhold(t.Context(), hashes))) },
	} {
		since := m.size()
		erase()
		must(t, m.feed(s, m.size()))
		whole := new(exported)
		after := whole.add(t, s, 0, m.size())
		if after == before || after != new(exported).add(t, s, since, m.size()) {
			t.Errorf("a layer's sum does not show erasure %d as a whole copy's does", i)
		}
		for j, l := range m.labels {
			if held := bytes.Contains(wire.Append(nil, whole.layers[0][0][0]), l.versions[1].Value); held != (j > i) {
				t.Errorf("after erasure %d, label %d has its value: %v", i, j, held)
			}
		}
		if before = after; !slices.Equal(whole.build(t, m, m.size()), s.States()) {
			t.Errorf("after erasure %d, the copy differs from the store", i)
		}
	}
}

func TestAnExportIsRefusedWithoutHarm(t *testing.T) {
	m := newModel(1, 1)
	l := m.newLabel()
	blank := m.write(l, epoch.Value, 1)
	blank.Values[0] = epoch.OpenedValue{} // as a journal has it after a later erasure
	m.commit(blank)
	s, p := open(t, sim.NewDisk(1), m.config(0)), m.bits.OfLabel(l.hash)
	must(t, m.feed(s, 1))
	if _, err := s.Export(&ExportRequest{Partition: p, Size: 1}); !api.Is(err, api.Behind) {
		t.Errorf("a version with no value and no erasure: %v", err)
	}
	for _, q := range []ExportRequest{{Partition: 2, Size: 1}, {Size: 2}, {Partition: 1 - p, Size: 1, from: bookmark{inLabels: true, hash: l.hash}}} {
		if _, err := s.Export(&q); err == nil || s.Err() != nil {
			t.Errorf("%+v: %v, and the store has %v", q, err, s.Err())
		}
	}
}

// The backup turns to a replica that lacks an erasure, between two pages of the erased label.
func TestAnExportThatHoldsErasedValuesDoesNotClaimTheirErasure(t *testing.T) {
	m := newModel(1, 0)
	l := m.newLabel()
	for range 14 {
		m.commit(m.write(l, epoch.Value, 200))
	}
	size := m.size()
	m.commit(m.write(l, epoch.Erase, 1))
	ahead, behind := open(t, sim.NewDisk(1), m.config(0)), open(t, sim.NewDisk(2), m.config(0))
	must(t, errors.Join(m.feed(ahead, m.size()), m.feed(behind, size)))
	var mixed dump.Sum
	for s, q, more := ahead, (&ExportRequest{Size: size}), true; more; s = behind {
		page, err := s.Export(q)
		must(t, err)
		mixed.Merge(page.Erasures)
		more = q.Advance(page)
	}
	next := new(exported).add(t, ahead, size, m.size())
	if mixed == next {
		t.Error("the next backup would keep a copy that has erased values")
	}
	if new(exported).add(t, ahead, 0, size) != next {
		t.Error("the next backup would replace a copy that has none")
	}
}
