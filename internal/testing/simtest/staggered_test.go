package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
)

// Even cells are given staggered cuts while they serve, and each replica is then lost in turn.
func TestLookupCellsAreStaggeredWhileTheyServe(t *testing.T) {
	compared := compareTrails(t)
	c := newCluster(t, sim.New(t, 1), shape{logs: 1, sequencers: 1, cells: []int{1}, lookupCells: []int{4, 4}, bits: 4})
	c.replicaBudget, c.metered = 1<<20, true
	c.awaitServing()
	labels, servers := c.accounts(400), layout.Names(c.Layout.Log("old").Entrances())
	c.Sleep(5 * time.Second)
	load := &crowd{cluster: c}
	load.demandService(servers, labels, searchLatest)
	c.changeOld(func(l *layout.Log) {
		for i := 1; i < len(l.Cells); i++ {
			l.Cells[i] = cutCell(l, l.Cells[i].Name, l.Cells[i].Upstream, 4)
			l.Cells[i].Lookups = true
			for j, partitions := range l.Cut(l.Cells[i]) {
				l.Cells[i].Replicas[j].Partitions = partitions
			}
		}
	})
	c.awaitResharded()
	c.Sleep(10 * time.Second)
	load.stop()
	if log := c.Layout.Log("old"); slices.ContainsFunc(log.LookupCells(), log.IsEven) {
		t.Fatal("a cell is not staggered")
	}
	if first, second := c.missesAtHolders("old", labels, 0), c.missesAtHolders("old", labels, 1); max(first, second) > 10 || *compared == 0 {
		t.Errorf("%d lookups needed a keeper at their first holders, and %d at their second", first, second)
	}
	for _, lost := range servers {
		c.Machine(lost).Kill()
		load := &crowd{cluster: c}
		load.demandService(slices.DeleteFunc(slices.Clone(servers), func(name string) bool { return name == lost }), labels, searchLatest)
		c.Sleep(2 * time.Second)
		load.stop()
		c.Machine(lost).Restart()
		c.Sleep(time.Second)
		c.eventually(time.Minute, lost+" is ready", func() bool { return c.ready[lost]() })
	}
}
