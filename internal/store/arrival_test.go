package store

import (
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// arriving fills an empty shelf as a move does.
type arriving struct {
	*importing
	each int // labels of one partition in an epoch
}

// step applies an epoch of copies, and of a twelfth as many updates. It also makes a third of the reads that
// the movers ask for, as one cell of three does.
func (a arriving) step(b *testing.B) {
	e := &epoch.Epoch{Header: epoch.Header{Position: kt.Position(a.size)}, Range: a.config.Range, Slices: make([]epoch.Slice, len(a.loads))}
	for p, w := range a.loads {
		for range a.each {
			w.add(&e.Slices[p], w.newLabel(), e.Position)
		}
		for range a.each * int(a.size) / moveEpochs / 12 {
			w.add(&e.Slices[p], w.pick.IntN(len(w.labels)), e.Position)
		}
	}
	s := &Store{shelf: shelf{config: a.config, partitions: a.partitions}}
	s.publish(a.config.Range, a.config.Range)
	s.tip.Store(&tip{head: &epoch.Head{Header: e.Header}})
	var r Record
	defer r.Release()
	aThird := func(read func(*epoch.Write) error) {
		for i := 0; i < a.each; i += 3 {
			for p := range e.Slices {
				must(b, read(&e.Slices[p].Writes[i]))
			}
		}
	}
	label := func(w *epoch.Write) error { return s.Label(w.Hash, e.Position.Size(), &r) }
	aThird(label)
	aThird(label)
	must(b, a.applySlices(e))
	aThird(label)
	entries, paths := []kt.Position{e.Position}, make([]kt.Path, 1)
	aThird(func(w *epoch.Write) error {
		paths[0].Siblings = paths[0].Siblings[:0]
		return s.Paths(&w.Leaves[0].Key, entries, paths)
	})
	a.size, a.labels = a.size+1, a.labels+a.each*len(a.loads)
	must(b, a.settle(a.size))
	must(b, a.saveNow(a.size, a.due))
}

// BenchmarkArrival shows what a label costs a replica of the new log in each third of a move. It leaves out the journal.
func BenchmarkArrival(b *testing.B) {
	im := newImporting(b, host.Dir(b.TempDir()), *benchPartitions, int64(*benchPartitions)**benchBudget<<20)
	a := arriving{im, benchVersions() / 5 / moveEpochs}
	for range 3 {
		start, written, peak := processorTime(b), a.written.Load(), int64(0)
		for a.labels = 0; a.labels < moveEpochs/3*a.each*len(a.loads); {
			a.step(b)
			peak = max(peak, a.fileBytes())
		}
		labels := float64(a.labels)
		report(b, "third", map[string]float64{
			"cpu-ns/label": float64(processorTime(b)-start) / labels, "written-B/label": float64(a.written.Load()-written) / labels,
			"peak-MB/partition": float64(peak) / 1e6 / float64(len(a.loads)),
		})
	}
	lookups(b, a)
}

// lookups shows what one key's paths through the frontier then cost.
func lookups(b *testing.B, a arriving) {
	s, entries, start := serving(a.partitions[0], a.size), quickEntries(a.size-1), processorTime(b)
	keys, paths := a.loads[0].keys, make([]kt.Path, len(entries))
	for i := range keys {
		for k := range paths {
			paths[k].Siblings = paths[k].Siblings[:0]
		}
		must(b, s.Paths(&keys[i], entries, paths))
	}
	report(b, "lookup", map[string]float64{"cpu-ns/key": float64(processorTime(b)-start) / float64(len(keys)), "entries": float64(len(entries))})
}
