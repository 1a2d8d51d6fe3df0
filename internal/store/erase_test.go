package store

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/kt"
)

// seal ends the model's log, and has it forget the past of every other label that has a tombstone.
// It returns their hashes, among those of labels that an erasure must leave alone.
func (m *model) seal() (hashes []epoch.LabelHash) {
	m.commit()
	last := m.size().Last()
	m.epochs[last].Final, m.heads[last].Final = true, true
	for i := 0; i < len(m.labels); i += 2 {
		l := m.labels[i]
		if hashes = append(hashes, l.hash); l.tombstoned {
			l.erased, l.erasedAt = kt.Version(len(l.versions)-1), last
		}
	}
	return append(hashes, epoch.LabelHash{1})
}

func TestErasureAfterTheSealKeepsTheFinalHead(t *testing.T) {
	for _, budget := range []int64{8 << 10, 64 << 20} { // with the values in bases, and in the journal alone
		t.Run(fmt.Sprint(budget), func(t *testing.T) {
			m := newModel(9, 1).grow(120, 10)
			w, disk := sim.New(t, 1), sim.NewDisk(1)
			s, err := Open(w.Operator.Host, disk, m.config(budget))
			must(t, errors.Join(err, m.feed(s, m.size())))
			if s.Withhold(t.Context(), nil) == nil {
				t.Error("a running log took an erasure that is in no epoch")
			}
			must(t, s.purge(t.Context()))
			hashes := m.seal()
			must(t, errors.Join(m.feed(s, m.size()), s.Sync()))
			if !m.holdsErased(disk) {
				t.Fatal("there is nothing to purge")
			}
			must(t, s.Withhold(t.Context(), hashes))
			must(t, m.compare(t, s, 2))

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			w.Operator.Host.Go(func() { s.Run(ctx) })
			if w.Sleep(purgeEvery + time.Second); m.holdsErased(disk) {
				t.Fatal("an erased value is still on disk")
			}
			report, err := Check(w.Operator.Host, disk, 1)
			if must(t, err); report.Head.Root != m.frontier.Root() {
				t.Error("the head has changed")
			}
			must(t, m.compare(t, open(t, disk, s.config), 2))
		})
	}
}
