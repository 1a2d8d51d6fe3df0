package store

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

func TestAReplicaThatStoppedBeforeAnErasureThatItsPeersHavePassesItsCheck(t *testing.T) {
	knownbug.Expect(t, "does not match its commitment")
	m := newModel(65, 0)
	label := m.newLabel()
	m.commit(m.write(label, epoch.Value, 1))
	m.commit(m.write(label, epoch.Erase, 1))
	peer, disk := open(t, sim.NewDisk(1), m.config(0)), sim.NewDisk(2)
	must(t, errors.Join(m.feed(peer, 2), peer.purge(t.Context()), peer.Sync()))
	feed, err := peer.ReadFeed(epoch.Cursor{}, m.config(0).Range)
	must(t, err)
	s := open(t, disk, m.config(0))
	must(t, errors.Join(s.Apply(&feed.Epochs[0]), s.Confirm(&feed.Heads[0]), s.Sync(), s.Close()))
	must(t, second(Check(host.OS{}, disk, 1)))
}
