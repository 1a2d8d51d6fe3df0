package store

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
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
	must(t, errors.Join(m.feed(s, 40), s.relieve(t.Context(), 0), m.feed(s, 60)))
	pasts := s.partitions[0].content.Load().top().parts[labelPasts]
	for at := pasts.from; at < pasts.to; at += 7 {
		disk.FlipBit(PartitionFile(0), 8*int(at))
	}
	for _, l := range m.labels {
		must(t, second(readForLookup(s, l.hash, new(Record))))
	}
	want(t, m.compare(t, s, 0), ErrDamaged)
}

func TestBytesOfALabelWithOneVersion(t *testing.T) {
	const labels = 2 * moveEpochs
	for suite, most := range map[kt.Suite]int64{kt.P256: 242, kt.Ed25519: 304} {
		w, c := newWorkload(), newContent(benchBits, 0)
		w.suite = suite
		for entry, slice := range w.move(0, labels) {
			must(t, c.apply(entry, slice))
		}
		parts := merged(t, c, moveEpochs).top().parts
		if each := (parts[labelIndex].to-parts[labelPasts].from)/labels - benchValue; each > most {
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
	must(t, errors.Join(m.feed(s, 1), m.compare(t, s, 0), s.relieve(t.Context(), 0), m.compare(t, s, 0), s.verify()))
}

func TestTheDeepHistoriesAreTheLesserPart(t *testing.T) {
	w, c := newWorkload(), newContent(benchBits, 0)
	for entry, slice := range w.move(0, 60_000) {
		must(t, c.apply(entry, slice))
	}
	parts := merged(t, c, moveEpochs).top().parts
	deep, shallow := parts[deepHistories], parts[shallowHistories]
	if shallow.to != deep.from || deep.to-deep.from < (deep.to-shallow.from)/8 || deep.to-deep.from > (deep.to-shallow.from)/2 {
		t.Fatalf("the shallow histories are at %v, and the deep at %v", shallow, deep)
	}
}
