package store

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
)

func TestPeersTellAValueWhoseErasureIsStillToComeFromOneThatWasLost(t *testing.T) {
	m := newModel(65, 0)
	label, config := m.newLabel(), m.config(0)
	m.commit(m.write(label, epoch.Value, 1))
	m.commit(m.write(label, epoch.Erase, 1))
	ahead, disk := sim.NewDisk(1), sim.NewDisk(2)
	peer := open(t, ahead, config)
	must(t, errors.Join(m.feed(peer, 1), peer.Sync()))
	unaware := ahead.Snapshot()
	must(t, errors.Join(m.feed(peer, 2), peer.purge(t.Context()), peer.Sync()))
	feed, err := peer.ReadFeed(epoch.Cursor{}, config.Range)
	must(t, err)
	s := open(t, disk, config)
	must(t, errors.Join(s.Apply(&feed.Epochs[0]), s.Confirm(&feed.Heads[0]), s.Sync()))
	want(t, s.verify(), ErrDamaged) // so it vouches for nothing, and no copy is taken from it
	report, err := Check(host.OS{}, disk, 1)
	if want(t, err, ErrBlanks); len(report.Blanks) != 1 {
		t.Fatalf("the blanks are %v", report.Blanks)
	}

	w := sim.New(t, 1)
	erased, behind := lend(t, w, "erased", ahead.Snapshot(), config, false), lend(t, w, "behind", unaware, config, false)
	copying := lend(t, w, "copying", nil, config, true)
	for _, c := range []struct {
		peers  []*layout.Node
		lost   int
		silent bool
	}{{[]*layout.Node{behind, erased}, 0, false}, {[]*layout.Node{copying, erased}, 0, true}, {[]*layout.Node{behind}, 1, false}, {[]*layout.Node{behind, copying}, 1, true}} {
		if lost, err := Unerased(t.Context(), w.Operator.Net, config.Bits, c.peers, report.Blanks); lost != c.lost || (err != nil) != c.silent {
			t.Errorf("%v gave %d and %v", layout.Names(c.peers), lost, err)
		}
	}

	must(t, errors.Join(s.Apply(&feed.Epochs[1]), s.Confirm(&feed.Heads[1]), s.Sync(), second(Check(host.OS{}, disk, 1))))
}
