package store

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// importing fills an empty shelf with new labels, under a fixed budget.
type importing struct {
	shelf
	loads   []*workload
	written *atomic.Int64
	size    kt.Size
	labels  int
}

func newImporting(t testing.TB, disk host.Disk, partitions int, budget int64) *importing {
	im := &importing{written: new(atomic.Int64)}
	im.host, im.disk = host.OS{}, meter{disk, im.written}
	im.config = Config{Bits: benchBits, Range: epoch.Range{End: epoch.Partition(partitions)}, Budget: budget}.withDefaults()
	must(t, im.openPartitions(nil))
	t.Cleanup(im.closePartitions)
	for p := range partitions {
		w := newWorkload()
		w.suite, w.partition = kt.Ed25519, byte(p)
		im.loads = append(im.loads, w)
	}
	return im
}

// step applies an epoch that gives each partition so many labels, and sweeps what is due.
func (im *importing) step(labels int) error {
	e := &epoch.Epoch{Header: epoch.Header{Position: kt.Position(im.size)}, Range: im.config.Range, Slices: make([]epoch.Slice, len(im.loads))}
	for p, w := range im.loads {
		for range labels {
			w.add(&e.Slices[p], w.newLabel(), e.Position)
		}
	}
	im.size, im.labels = im.size+1, im.labels+labels*len(im.loads)
	return errors.Join(im.applySlices(e), im.settle(im.size), im.saveNow(im.size, im.due))
}

// BenchmarkImport shows how the cost of each label grows with their number. It leaves out the journal.
func BenchmarkImport(b *testing.B) {
	im := newImporting(b, host.Dir(b.TempDir()), *benchPartitions, int64(*benchPartitions)**benchBudget<<20)
	start := time.Now()
	for _, goal := range []int{benchVersions() / 100, benchVersions() / 10, benchVersions()} {
		for im.labels < goal**benchPartitions {
			must(b, im.step(100))
		}
		labels := float64(im.labels)
		report(b, "labels", map[string]float64{
			"labels": labels, "ns/label": float64(time.Since(start)) / labels,
			"written-B/label": float64(im.written.Load()) / labels, "disk-B/label": float64(im.fileBytes()) / labels,
		})
	}
}
