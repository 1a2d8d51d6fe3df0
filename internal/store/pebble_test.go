package store

import (
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/kt"
)

var benchNodes = flag.Bool("nodes", false, "have BenchmarkPebbleMove read and write the nodes on each new leaf's path")

// A partition's tree has about as many nodes, and bytes, as a full one of this depth.
const pebbleDepth, pebbleForkBytes, pebbleBucketBytes = 17, 150, 420

func nodeKey(partition byte, level int, place uint32) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{'n', partition}, place<<(pebbleDepth-level)), byte(level))
}

func (p *pebbled) setNode(batch *pebble.Batch, key []byte) {
	size := pebbleForkBytes
	if key[len(key)-1] == pebbleDepth {
		size = pebbleBucketBytes
	}
	if err := batch.Set(key, p.noise(size), nil); err != nil {
		p.Fatal(err)
	}
}

func (p *pebbled) addTree(partition byte) {
	batch := p.db.NewBatch()
	for level := range pebbleDepth + 1 {
		for place := range uint32(1) << level {
			p.setNode(batch, nodeKey(partition, level, place))
		}
	}
	must(p, batch.Commit(pebble.NoSync))
}

// updatePaths reads and writes each node above a slice's leaves once.
func (p *pebbled) updatePaths(batch *pebble.Batch, s *epoch.Slice) {
	done := map[string]bool{}
	for _, leaf := range s.Leaves {
		for level := range pebbleDepth + 1 {
			key := nodeKey(leaf.Key[0], level, binary.BigEndian.Uint32(leaf.Key[1:])>>(32-level))
			if done[string(key)] {
				continue
			}
			done[string(key)] = true
			p.get(key)
			p.setNode(batch, key)
		}
	}
}

// pebbled keeps a replica's data in Pebble. It flatters that library: it hashes nothing, keeps no
// journal, and stores two spans for each leaf. Without -nodes it has no other part of the tree.
type pebbled struct {
	*testing.B
	db     *pebble.DB
	random *rand.ChaCha8
}

func (p *pebbled) noise(n int) []byte {
	b := make([]byte, n)
	p.random.Read(b)
	return b
}

func (p *pebbled) get(key []byte) {
	_, closer, err := p.db.Get(key)
	if err != nil {
		p.Fatal(err)
	}
	closer.Close()
}

func pebbleKey(kind byte, name []byte, part byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(append(append([]byte{kind}, name...), part), number)
}

func (p *pebbled) add(batch *pebble.Batch, entry kt.Position, s *epoch.Slice, read bool) {
	set := func(key, value []byte) {
		if err := batch.Set(key, value, nil); err != nil {
			p.Fatal(err)
		}
	}
	if read && *benchNodes {
		p.updatePaths(batch, s)
	}
	for i := range s.Writes {
		w, key := &s.Writes[i], &s.Leaves[i].Key
		summary := pebbleKey('l', w.Hash[:], 0, 0)
		if read {
			p.get(summary)
		}
		set(summary, binary.BigEndian.AppendUint32(w.Label, uint32(w.First)))
		set(pebbleKey('l', w.Hash[:], 1, uint32(w.First)), p.noise(4+16+benchValue))
		for _, step := range w.Steps {
			set(pebbleKey('l', w.Hash[:], 2, uint32(step.Version)), p.noise(len(step.Proof)))
		}
		if !*benchNodes {
			set(append([]byte{'t'}, key[:]...), p.noise(36))
		}
		set(pebbleKey('h', key[:2], 0, uint32(entry)), p.noise(32))
		set(pebbleKey('h', key[:2], 1+key[2]>>4, uint32(entry)), p.noise(32))
	}
}

func (p *pebbled) written() float64 {
	total := p.db.Metrics().Total()
	return float64(total.TableBytesFlushed + total.TableBytesCompacted)
}

// BenchmarkPebbleMove is BenchmarkReplica's move, with the same flags and the same budget.
func BenchmarkPebbleMove(b *testing.B) {
	budget := uint64(*benchPartitions) * uint64(*benchBudget) << 20
	options := &pebble.Options{CacheSize: 1 << 30, MemTableSize: budget / 2, DisableWAL: true}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(b.TempDir(), options)
	must(b, err)
	defer db.Close()
	p, loads := &pebbled{b, db, rand.NewChaCha8([32]byte{1})}, make([]*workload, *benchPartitions)
	for i := range loads {
		loads[i] = newWorkload()
		loads[i].partition = byte(i)
		if *benchNodes {
			p.addTree(byte(i))
		}
		batch := db.NewBatch()
		for entry, slice := range loads[i].past(*benchVersions) {
			if p.add(batch, entry, slice, false); batch.Len() > 1<<20 {
				must(b, batch.Commit(pebble.NoSync))
				batch = db.NewBatch()
			}
		}
		must(b, batch.Commit(pebble.NoSync))
	}
	must(b, errors.Join(db.Flush(), db.Compact(b.Context(), []byte{0}, []byte{0xff}, true)))
	written, files, start := p.written(), float64(db.Metrics().Total().TablesSize), processorTime(b)
	peak, ticker := files, time.NewTicker(*benchPeriod)
	for entry := range kt.Position(moveEpochs) {
		<-ticker.C
		batch := db.NewBatch()
		for _, w := range loads {
			p.add(batch, kt.Position(benchSize)+entry, w.moveEpoch(benchSize, kt.Position(benchSize)+entry), true)
		}
		must(b, batch.Commit(pebble.NoSync))
		peak = max(peak, float64(db.Metrics().Total().TablesSize))
	}
	writes := float64(len(loads) * len(loads[0].labels))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((p.written()-written)/writes, "written-B/write")
	b.ReportMetric(float64(processorTime(b)-start)/writes, "cpu-ns/write")
	b.ReportMetric(peak/files, "peak-files/before")
	b.ReportMetric(files/float64(len(loads)**benchVersions)-benchValue, "disk-B/version")
}
