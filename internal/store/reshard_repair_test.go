package store

import (
	"errors"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
)

// gainedInService returns the files of a store that began with its last partition, and gained each other at a later head.
// Each partition has a change that only the journal holds, in an epoch that lacks the partitions gained since.
func (m *model) gainedInService(t *testing.T, w *sim.World, whole Config) sim.Snapshot {
	config := whole
	config.Range.First = whole.Range.End - 1
	disk := diskOf(m.filesAt(t, config, m.size()))
	s, err := Open(w.Operator.Host, disk, config)
	must(t, err)
	for config.Range != whole.Range {
		m.newLabelIn(config.Range.First.Range())
		must(t, m.feed(s, m.size()))
		config.Range.First--
		must(t, resharded(t, s, config.Range, m.currentPeer(t, w, whole)))
	}
	must(t, errors.Join(s.Sync(), s.Close()))
	return disk.Snapshot()
}

func TestARepairReplaysEpochsFromBeforeAGain(t *testing.T) {
	for _, holder := range []string{"the replica itself", "a donor in service", "a donor in repair"} {
		t.Run(holder, func(t *testing.T) {
			m, whole := repairModel()
			w := sim.New(t, 1)
			files := m.gainedInService(t, w, whole)
			var donors []*layout.Node
			if holder != "the replica itself" {
				donors, files = append(donors, lend(t, w, "donor", files, whole, holder == "a donor in repair")), nil
			}
			disk := diskOf(files)
			salvage, err := OpenSalvage(w.Operator.Host, disk, whole)
			must(t, err)
			must(t, errors.Join(salvage.Repair(t.Context(), sourcesOf(w.Operator.Net, donors)), salvage.Close()))
			m.isWholeAt(t, disk, whole, m.size())
		})
	}
}
