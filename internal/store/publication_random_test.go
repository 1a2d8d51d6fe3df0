package store

import (
	"math/rand/v2"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

// A write that adds no version may be all that a tail has of a label, above or below any other write.
func TestPublicationsOutlastSavesInAnyOrder(t *testing.T) {
	for seed := range uint64(10) {
		m, disk, draw := newModel(1, 0), sim.NewDisk(1), rand.New(rand.NewPCG(seed, 0))
		l := m.newLabel()
		m.commit(m.write(l, epoch.Value, 1))
		var published epoch.Publication
		for i := range uint64(30) {
			kind, versions := epoch.Value, max(draw.IntN(6)-2, 0)
			if versions == 1 && draw.IntN(2) == 0 {
				kind = epoch.Erase
			}
			w := m.write(l, kind, versions)
			if versions == 0 || kind == epoch.Value && draw.IntN(2) == 0 {
				published = epoch.Publication{Next: i + 1, Versions: kt.Version(len(l.versions))}
				w.Published = published
			}
			m.commit(w)
			s := open(t, disk, m.config(0))
			must(t, m.feed(s, m.size()))
			if draw.IntN(3) > 0 {
				must(t, saveInTurn(s, draw.IntN(4)))
			}
			must(t, s.Close())
			must(t, second(Check(host.OS{}, disk, 1)))

			var r Record
			s = open(t, disk, m.config(0))
			must(t, s.Label(l.hash, m.size(), &r))
			if got, _ := r.Published(); got != published {
				t.Errorf("seed %d: after write %d the label has %+v, want %+v", seed, i, got, published)
			}
			r.Release()
			must(t, l.compare(t, s, m.size()))
			must(t, s.Close())
		}
	}
}
