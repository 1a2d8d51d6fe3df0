package store

import (
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

func TestAPublicationOutlastsEveryOtherWriteAndEverySave(t *testing.T) {
	m, disk := newModel(1, 0), sim.NewDisk(1)
	l := m.newLabel()
	var (
		published epoch.Publication
		since     kt.Size
	)
	for i, step := range []struct {
		kind     epoch.Kind
		versions int
		next     uint64 // of its publication, if it has one
	}{
		{epoch.Value, 1, 0}, {epoch.Value, 1, 0}, {epoch.Value, 0, 1}, {epoch.Value, 1, 2}, {epoch.Value, 0, 1 << 63},
		{epoch.Value, 2, 0}, {epoch.Erase, 1, 0}, {epoch.Tombstone, 1, 0}, {epoch.Erase, 0, 0},
	} {
		w := m.write(l, step.kind, step.versions)
		if step.next > 0 {
			w.Published = epoch.Publication{Next: step.next, Versions: kt.Version(len(l.versions))}
			published, since = w.Published, m.size()+1
		}
		m.commit(w)
		s := open(t, disk, m.config(0))
		must(t, m.feed(s, m.size()))
		must(t, saveInTurn(s, i%3))
		must(t, s.Close())
		must(t, second(Check(host.OS{}, disk, 1)))

		var r Record
		s = open(t, disk, m.config(0))
		must(t, s.Label(l.hash, m.size(), &r))
		if got, at := r.Published(); got != published || at != since {
			t.Errorf("after write %d the label has %+v from size %d, want %+v from %d", i, got, at, published, since)
		}
		r.Release()
		must(t, l.compare(t, s, m.size()))
		must(t, s.Close())
	}
}
