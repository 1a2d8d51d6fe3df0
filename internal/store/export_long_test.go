package store

import (
	"runtime"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/dump"
	"keyferry.example/keyferry/kt"
)

// The label's layers bring a late step and an erasure, both of versions that have long been spooled.
func TestALongHistoryIsRebuiltWithoutBeingHeldInMemory(t *testing.T) {
	const valueBytes, late = 60_000, 5
	m := newModel(1, 0).grow(5, 20)
	l, s, e := m.newLabel(), open(t, sim.NewDisk(1), m.config(0)), new(exported)
	addLayer := func(writes ...func() epoch.Write) {
		since := kt.Size(0)
		if len(e.layers[0]) > 0 {
			since = m.size()
		}
		for _, write := range writes {
			m.commit(write())
		}
		must(t, m.feed(s, m.size()))
		if e.add(t, s, since, m.size()); !slices.Equal(e.build(t, m, m.size()), s.States()) {
			t.Fatalf("%d layers differ from the store", len(e.layers[0]))
		}
	}
	m.valueBytes = valueBytes
	values := func() epoch.Write { return m.write(l, epoch.Value, 50) }
	addLayer(func() epoch.Write {
		w := values()
		w.Steps = slices.DeleteFunc(w.Steps, func(s kt.Step) bool { return s.Version == late })
		return w
	}, values, values)
	addLayer(func() epoch.Write {
		w := values()
		w.Steps = append(w.Steps, m.step(l, late))
		return w
	})
	addLayer(func() epoch.Write { return m.write(l, epoch.Erase, 1) })
	addLayer(slices.Repeat([]func() epoch.Write{values}, 10)...)

	var layers dump.Layers
	least, growth := heap(), 0.0
	for _, chunks := range e.layers[0] {
		next := oneByOne(chunks)
		layers = append(layers, &dump.Layer{Next: func() (*dump.Chunk, error) {
			held, err := next()
			if held == nil {
				return nil, err
			}
			chunk := new(dump.Chunk) // a copy, as a backup's would be
			now := heap()
			least, growth = min(least, now), max(growth, now-least)
			return chunk, wire.Parse(wire.Append(nil, held), chunk)
		}})
	}
	scratch := host.Dir(t.TempDir()).NewScratch()
	defer scratch.Close()
	labels := &dump.Labels{Layers: layers, Scratch: scratch}
	defer labels.Close()
	must(t, second(WritePartition(host.Dir(t.TempDir()), m.bits, 0, PartitionSource{Size: m.size(), NextLeaf: layers.NextLeaf, NextLabel: labels.Next})))
	if history := float64(len(l.versions) * valueBytes); growth > history/2 {
		t.Errorf("a history of %.0f bytes took %.0f of the heap", history, growth)
	}
	runtime.KeepAlive(e) // or its collection would hide the growth
}
