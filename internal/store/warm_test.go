package store

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/checked"
)

// countingDisk has files that count the reads of each byte since it was last evicted.
type countingDisk struct{ host.Disk }

type countingFile struct {
	host.File
	reads map[int64]int
}

func (d countingDisk) Open(name string) (host.File, error) {
	f, err := d.Disk.Open(name)
	return countingFile{f, map[int64]int{}}, err
}

func (f countingFile) ReadAt(b []byte, offset int64) (int, error) {
	for i := range int64(len(b)) {
		f.reads[offset+i]++
	}
	return f.File.ReadAt(b, offset)
}

func (f countingFile) Evict(offset, length int64) {
	for i := range length {
		f.reads[offset+i] = evicted
	}
}

const evicted = -1

func wantReads(t *testing.T, s *Store, cachedParts, forLookups, others int) {
	t.Helper()
	b := s.partitions[0].content.Load().top()
	for part, at := range b.parts {
		if part == deepHistories { // the tree is too small to have any
			continue
		}
		want := others
		if part < cachedParts {
			want = forLookups
		}
		if reads := b.file.(countingFile).reads; at.from == at.to || reads[at.from] != want || reads[at.to-1] != want {
			t.Errorf("part %d, at %v, was read %d and %d times, want %d", part, at, reads[at.from], reads[at.to-1], want)
		}
	}
}

func TestOnlyWhatLookupsReadIsCachedIfAllWouldNotFit(t *testing.T) {
	for name, c := range map[string]struct {
		room, cachedParts        int // the parts that fit, and those that are favoured
		merged, warmed, scrubbed int
	}{
		"plenty":             {allParts + 1, busyParts, 0, 1, 2},
		"scarce":             {busyParts, busyParts, evicted, 0, evicted},
		"no room for fronts": {1, labelFronts, evicted, 0, evicted},
	} {
		t.Run(name, func(t *testing.T) {
			m, disk := newModel(17, 0).grow(20, 8), countingDisk{sim.NewDisk(1)}
			config := m.config(0)
			if c.room <= allParts {
				sample := open(t, sim.NewDisk(1), config)
				must(t, errors.Join(m.feed(sample, 20), mergeAt(sample, 0)))
				config.Cache = sample.bytesUpTo(c.room - 1)
			}
			s := open(t, disk, config)
			must(t, errors.Join(m.feed(s, 20), mergeAt(s, 0), mergeAt(s, 0))) // a merge goes by the files from before it
			wantReads(t, s, c.cachedParts, 2, c.merged)
			s = open(t, disk, config)
			must(t, s.warm(t.Context()))
			wantReads(t, s, c.cachedParts, 2, c.warmed)
			must(t, s.scrub(checked.Unpaced))
			wantReads(t, s, c.cachedParts, 3, c.scrubbed)
		})
	}
}

// Lookup servers answer the phones that return, and ask a replica only for labels' versions.
func TestASealLeavesTheLabelsInTheCache(t *testing.T) {
	m := newModel(17, 0).grow(21, 8)
	m.epochs[20].Final, m.heads[20].Final = true, true
	config := m.config(0)
	sample := open(t, sim.NewDisk(1), config)
	must(t, errors.Join(m.feed(sample, 21), mergeAt(sample, 0)))
	config.Cache = sample.bytesUpTo(labelFronts)
	s := open(t, countingDisk{sim.NewDisk(1)}, config)
	must(t, errors.Join(m.feed(s, 21), mergeAt(s, 0), mergeAt(s, 0)))
	wantReads(t, s, busyParts, 2, evicted)
}
