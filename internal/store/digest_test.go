package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

// oddModel has writes that no honest node makes, but that every release accepts. They lack steps, bring them late, twice
// or with no place for them, and erase a label's last version too.
func oddModel(seed uint64) *model {
	m := newModel(seed, 0)
	for i := range uint64(300) {
		l, kind, versions := m.pickLabel(), epoch.Value, 1+m.rand.IntN(12)/8*m.rand.IntN(6)
		if roll := m.rand.IntN(12); roll < 3 && len(l.versions) > 0 {
			kind, versions = []epoch.Kind{epoch.Erase, epoch.Value, epoch.Tombstone}[roll], max(roll-1, m.rand.IntN(2))
		}
		w := m.write(l, kind, versions)
		if kind == epoch.Erase && versions == 0 {
			w.First = kt.Version(m.rand.IntN(len(l.versions) + 1))
		} else if kind == epoch.Value && (versions == 0 || m.rand.IntN(4) == 0) {
			w.Published = epoch.Publication{Next: i + 1, Versions: kt.Version(len(l.versions))}
		}
		w.Steps = slices.DeleteFunc(w.Steps, func(kt.Step) bool { return m.rand.IntN(3) == 0 })
		for range m.rand.IntN(4) {
			step := m.step(l, kt.Version(m.rand.IntN(2*len(l.versions))))
			step.Proof = step.Proof[:len(step.Proof)/(1+m.rand.IntN(3)*50)]
			w.Steps = slices.Insert(w.Steps, m.rand.IntN(len(w.Steps)+1), step)
		}
		m.commit(w)
	}
	return m
}

// Cells of every release vote together. The digests here came from the store that kept partitions in layers.
func TestDigestsNeverChange(t *testing.T) {
	for seed, want := range []string{
		"279cc4fbae8bc31447f4cd516d8bdc7e873b1124575da04ade13f40665f79273",
		"ee16da267c63f0a40b509ee393123684fd28868c3da10105e436b7bda9663b6d",
		"53d4a4cce1bc0635683545520af55dd99f62e8c6b356187ef0d098a8613c9dbd",
		"5f401b815aa9f658a0ddcc32b42f86af218be19797dd407a3b3df256a73ea0c9",
	} {
		m := oddModel(uint64(seed))
		if got := fmt.Sprintf("%x", m.heads[m.size()-1].States[0].Digest[:]); got != want {
			t.Errorf("seed %d has digest %s", seed, got)
		}
	}
}

func TestTheFilesKeepAllThatTheDigestCovers(t *testing.T) {
	for seed := range uint64(8) {
		m, disk := oddModel(seed), sim.NewDisk(1)
		s := open(t, disk, m.config(0))
		for size := kt.Size(10); size <= m.size(); size += 10 {
			must(t, errors.Join(m.feed(s, size), s.verify(), saveInTurn(s, m.rand.IntN(4)), s.Close()))
			s = open(t, disk, s.config)
			must(t, s.verify())
		}
		whole := m.source(0, m.size())
		whole.Want = &s.States()[0]
		must(t, second(WritePartition(sim.NewDisk(2), 0, 0, whole)))
	}
}
