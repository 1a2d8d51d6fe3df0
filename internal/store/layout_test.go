package store

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// readForLookup reads what a lookup needs: the last value, and what its ladder sends.
func readForLookup(s *Store, hash epoch.LabelHash, r *Record) (rungs int, err error) {
	if err := s.Label(hash, s.Cursor().Heads, r); err != nil {
		return 0, err
	}
	defer r.Release()
	last := kt.Version(r.Count() - 1)
	r.Value(last)
	ladder := kt.AppendLadder(make([]kt.Version, 0, 64), last)
	for _, v := range ladder {
		if _, ok := r.StoredStep(v); !ok {
			return 0, errors.Join(s.Err(), errors.New("a step is missing"))
		}
		if v <= last {
			r.Position(v)
		}
		if v < last {
			r.Commitment(v)
		}
	}
	return len(ladder), s.Err()
}

// Old versions are kept apart so that they need not be cached. Reading one here would meet damage.
func TestALookupReadsNoPastEvenAfterNewVersions(t *testing.T) {
	m, disk := newModel(15, 0).grow(60, 10), sim.NewDisk(1)
	s := open(t, disk, m.config(0))
	must(t, errors.Join(m.feed(s, 40), saveWith(s, tree.SweepAll), m.feed(s, 60)))
	files := disk.Snapshot()
	for name, at := fileOf(files, 0, "KFFRVER"), 0; at < len(files[name]); at += 7 {
		disk.FlipBit(name, 8*at)
	}
	for _, l := range m.labels {
		must(t, second(readForLookup(s, l.hash, new(Record))))
	}
	want(t, m.compare(t, s, 0), ErrDamaged)
}

func TestBytesOfALabelWithOneVersion(t *testing.T) {
	const labels = 2 * moveEpochs
	for suite, most := range map[kt.Suite]int64{kt.P256: 242, kt.Ed25519: 304} {
		w, disk := newWorkload(), sim.NewDisk(1)
		w.suite = suite
		must(t, second(WritePartition(disk, benchBits, 0, sourceOf(moveEpochs, w.move(0, labels)))))
		if each := openIn(t, disk, 0).tree.Extent().FrontBytes/labels - benchValue; each > most {
			t.Errorf("suite %v: a record takes %d bytes beyond its value", suite, each)
		}
	}
}

func TestAStepWithNoPlaceIsDropped(t *testing.T) {
	m, disk := newModel(16, 0), sim.NewDisk(1)
	l := m.newLabel()
	w := m.write(l, epoch.Value, 1)
	w.Steps = append(w.Steps, m.step(l, 2))
	m.commit(w)
	s := open(t, disk, m.config(0))
	must(t, errors.Join(m.feed(s, 1), m.compare(t, s, 0), saveWith(s, tree.SweepAll), m.compare(t, s, 0), s.verify()))
}
