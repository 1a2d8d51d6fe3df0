package simtest

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store"
)

// The blows of TestDiskSeeds that move partitions between replicas.

// cutAs gives the old log's first cell these replicas, in this order.
func (c *cluster) cutAs(numbers ...int) { c.cutCellAs(0, numbers) }

func (c *cluster) cutCellAs(index int, numbers []int) {
	c.Logger("nemesis").Info("re-cut", "cell", index, "order", numbers)
	c.changeOld(func(l *layout.Log) { l.Cells[index] = recut(l, index, numbers) })
}

func recut(l *layout.Log, index int, numbers []int) *layout.Cell {
	cell := cutCell(l, l.Cells[index].Name, l.Cells[index].Upstream, len(numbers))
	cell.Lookups = l.Cells[index].Lookups
	for i, node := range cell.Replicas {
		node.Name = fmt.Sprintf("old-%s-%d", cell.Name, numbers[i])
		node.Public = node.Name
	}
	return cell
}

func (c *cluster) orderOf(index int) (numbers []int) {
	for _, node := range c.Layout.Log("old").Cells[index].Replicas {
		number, err := strconv.Atoi(node.Name[strings.LastIndex(node.Name, "-")+1:])
		c.must(err)
		numbers = append(numbers, number)
	}
	return numbers
}

func (c *cluster) shuffled(order []int) []int {
	c.Rand.Shuffle(len(order), reflect.Swapper(order))
	return order
}

// grown adds a replica anywhere in a cell, if there is a partition for it.
func (c *cluster) grown(order []int) []int {
	if len(order) >= min(5, c.Layout.Log("old").PartitionBits.All().Len()) {
		return order
	}
	return slices.Insert(order, c.Rand.IntN(len(order)+1), slices.Max(order)+1)
}

// recutInHaste adds replicas to any cells, with no time to catch up between the revisions, or takes one away.
func (c *cluster) recutInHaste() {
	cells := c.Layout.Log("old").Cells
	if i := c.Rand.IntN(len(cells)); c.Chance(0.25) && len(cells[i].Replicas) > 1 {
		kept := len(cells[i].Replicas) - 1
		c.Machine(cells[i].Replicas[kept].Name).Kill()
		c.cutCellAs(i, c.orderOf(i)[:kept])
		return
	}
	for i := range len(cells) + c.Rand.IntN(2) {
		if c.Chance(0.8) {
			c.cutCellAs(i%len(cells), c.grown(c.orderOf(i%len(cells))))
			c.reviveAll()
			c.Sleep(c.Between(0, 2*time.Second))
		}
	}
}

// reorderInHaste has the replicas of the first cell change places, a few times over. One may be silent from
// some point on, and some changes are taken back.
func (c *cluster) reorderInHaste() {
	first, silent := c.orderOf(0), pick(c, c.machines(c.Layout.Log("old").Cells[0].Replicas))
	for range 1 + c.Rand.IntN(3) {
		if c.Chance(0.3) {
			silent.Pause()
		}
		c.cutAs(c.shuffled(c.orderOf(0))...)
		c.Sleep(c.Between(0, pick(c, []time.Duration{2 * time.Second, 10 * time.Second})))
	}
	if c.Chance(0.3) {
		c.cutAs(first...)
	}
	silent.Resume()
}

// reviseUnevenly lets replicas of the first cell copy each other's partitions, and then has them act on different revisions.
func (c *cluster) reviseUnevenly() {
	first, replicas := c.orderOf(0), c.machines(c.Layout.Log("old").Cells[0].Replicas)
	c.holdUpHandOvers()
	c.cutAs(c.shuffled(c.orderOf(0))...)
	c.Sleep(c.Between(0, 15*time.Second))
	for _, m := range replicas {
		if c.Chance(0.5) {
			m.Layout = c.Layout
		}
	}
	c.cutAs(first...)
	c.Sleep(c.Between(0, 5*time.Second))
	for _, m := range replicas { // so that they ask each other at the same moment
		m.Pause()
		c.After(5*time.Second, m.Resume)
	}
	c.Net.Intercept = nil
	c.Sleep(c.Between(5*time.Second, 15*time.Second))
	for _, m := range replicas {
		m.Layout = nil
	}
}

func (c *cluster) holdUpHandOvers() {
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != "clone-vouch" }
}

// reorderFullCells re-cuts most cells at once, while the disks have little room or none.
func (c *cluster) reorderFullCells() {
	log := c.Layout.Log("old")
	full := c.machines(log.Replicas())
	for _, m := range full {
		m.Disk.Fill(c.Rand.IntN(1 << (10 + c.Rand.IntN(7))))
	}
	for i := range log.Cells {
		if c.Chance(0.8) {
			c.cutCellAs(i, pick(c, []func([]int) []int{c.shuffled, c.grown})(c.orderOf(i)))
			c.Sleep(c.Between(0, 2*time.Second))
		}
	}
	c.reviveAll()
	c.Sleep(c.Between(0, 20*time.Second))
	for _, m := range full {
		m.Disk.Mend()
	}
}

// shrinkFullCell takes a cell's last replica away, having just added it if there was only one. The others have little room
// for what they gain, and may lose power meanwhile.
func (c *cluster) shrinkFullCell() {
	i := c.Rand.IntN(len(c.Layout.Log("old").Cells))
	if len(c.orderOf(i)) == 1 {
		c.cutCellAs(i, c.grown(c.orderOf(i)))
		c.reviveAll() // it may have the name of one that an earlier blow took away
		c.awaitWhole()
	}
	phone, load := c.newPhone(), &crowd{cluster: c}
	load.every(time.Second, func() { c.save(phone, "written in a gain") })
	c.Sleep(c.Between(0, 10*time.Second))
	replicas, order := c.machines(c.Layout.Log("old").Cells[i].Replicas), c.orderOf(i)
	for _, m := range replicas {
		m.Disk.Fill(c.Rand.IntN(1 << (12 + c.Rand.IntN(5))))
	}
	replicas[len(order)-1].Kill()
	c.cutCellAs(i, order[:len(order)-1])
	load.every(time.Second/2, c.cutPowerInACopy)
	c.Sleep(c.Between(time.Second, 10*time.Second))
	load.stop()
	for _, m := range replicas {
		m.Disk.Mend()
	}
}

// harmNewCopies holds up every hand-over in the first cell, and meanwhile spoils files that the new holders have
// copied. They are running or waiting, and may have restarted since.
func (c *cluster) harmNewCopies() {
	had := map[string]epoch.Range{}
	for _, node := range c.Layout.Log("old").Cells[0].Replicas {
		had[node.Name] = node.Partitions
	}
	c.holdUpHandOvers()
	c.cutAs(pick(c, []func([]int) []int{c.shuffled, c.grown})(c.orderOf(0))...)
	c.Sleep(c.Between(5*time.Second, 20*time.Second))
	for _, node := range c.Layout.Log("old").Cells[0].Replicas {
		m := c.Machine(node.Name)
		files := m.Disk.Snapshot()
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool {
			return len(files[name]) == 0 || strings.HasSuffix(name, ".tmp") || !isGained(name, had[node.Name])
		})
		if len(names) > 0 {
			c.spoil(m, pick(c, names), files)
		}
		if c.Chance(0.3) {
			m.Restart()
		}
	}
	c.Net.Intercept = nil
}

// isGained reports whether all that a file holds is also with another replica.
func isGained(name string, had epoch.Range) bool {
	for p := had.First; p < had.End; p++ {
		if strings.HasPrefix(name, store.PartitionFile(p)) {
			return false
		}
	}
	return had.Len() == 0 || strings.HasPrefix(name, "tree-")
}

// spoil flips a bit in a file, removes it, or puts its first half in its place.
func (c *cluster) spoil(m *sim.Machine, name string, files sim.Snapshot) {
	how := pick(c, []string{"flipped bit", "removed file", "replaced file"})
	c.Logger("nemesis").Info(how, "victim", m.Name, "file", name)
	m.Disk.Mend() // or a power cut that is due would strike these writes
	switch how {
	case "flipped bit":
		m.Disk.FlipBit(name, c.Rand.IntN(8*len(files[name])))
	case "removed file":
		c.must(m.Disk.Remove(name))
	default:
		file, err := m.Disk.Create(name)
		c.must(err)
		c.must(second(file.WriteAt(files[name][:len(files[name])/2], 0)))
		c.must(file.Close())
	}
}
