package mover

import (
	"errors"
	"fmt"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func logOf(cells, replicas int) *layout.Log {
	log := &layout.Log{PartitionBits: 8}
	for i := range cells {
		cell := &layout.Cell{Name: fmt.Sprint(i)}
		for j := range replicas {
			node := &layout.Node{Partitions: log.PartitionBits.All().Cut(j, replicas)}
			node.Name = fmt.Sprint(i, "-", j)
			cell.Replicas = append(cell.Replicas, node)
		}
		log.Cells = append(log.Cells, cell)
	}
	return log
}

func TestWorkGoesToTheCellThatPrecomputedItUnlessThatFailed(t *testing.T) {
	w, log := sim.New(t, 1), logOf(3, 1)
	c, all := scheduler{peers: rpc.Peers{Host: w.Operator.Host}, busy: map[string]int{}}, log.PartitionBits.All()
	expect := func(when string, precomputed, want *layout.Cell) {
		if got := c.choose(log, 0, all, precomputed); got != want {
			t.Errorf("%s, it went to cell %s", when, got.Name)
		}
	}
	c.occupy(log.Cells[0], all)
	c.occupy(log.Cells[1], all)
	expect("with two cells busy", nil, log.Cells[2])
	expect("when a busy cell had precomputed it", log.Cells[0], log.Cells[0])
	c.judge("0-0", errors.New("lost"))
	expect("when that cell had failed", log.Cells[0], log.Cells[2])
	c.judge("1-0", errors.New("lost"))
	expect("when most cells had failed", log.Cells[0], log.Cells[0])
}

func TestAMoverLeavesAnotherRegionsCellToThatRegionsMover(t *testing.T) {
	w, log := sim.New(t, 1), logOf(3, 1)
	for i, region := range []string{"east", "north", "west"} {
		log.Cells[i].Replicas[0].Region = region
	}
	log.Movers = []*layout.Node{{Identity: layout.Identity{Name: "own"}, Region: "east"}, {Identity: layout.Identity{Name: "other"}, Region: "north"}}
	cluster, all := &layout.Cluster{Logs: []*layout.Log{log}}, log.PartitionBits.All()
	env := &role.Env{Self: log.Movers[0].Identity, Layout: func() *layout.Cluster { return cluster }}
	c := scheduler{peers: rpc.Peers{Host: w.Operator.Host}, busy: map[string]int{}, hasOwnMover: hasOwnMover(env)}
	for range 6 {
		c.occupy(c.choose(log, 0, all, nil), all)
	}
	if got := fmt.Sprint(c.busy); got != "map[0-0:3 2-0:3]" {
		t.Errorf("the work went to %s", got)
	}
}

func TestPiecesCoverAScanOnceAndAreSmall(t *testing.T) {
	const labels = 40e6
	whole := protocol.Scan{Range: epoch.Range{First: 51, End: 102}, From: 12345, To: epoch.EndRank / 1000}
	reached := map[epoch.Partition]epoch.Rank{}
	for _, p := range cutScan(whole, logOf(3, 11), labels, pieceLabels) {
		if size := labels * float64(p.To-p.From) / float64(epoch.EndRank) * float64(p.Range.Len()) / 256; size > 1.1*pieceLabels {
			t.Errorf("%+v has %.0f labels", p.Scan, size)
		}
		for part := p.Range.First; part < p.Range.End; part++ {
			if p.From != max(reached[part], whole.From) {
				t.Fatalf("%+v does not follow on from rank %d", p.Scan, reached[part])
			}
			reached[part] = p.To
		}
	}
	for part := range epoch.Partition(256) {
		if (reached[part] == whole.To) != whole.Range.Contains(part) {
			t.Errorf("partition %d is covered up to %d", part, reached[part])
		}
	}
}

func TestPiecesGrowWithTheNextLogsCellsWhileTheyFitAPage(t *testing.T) {
	for _, c := range []struct{ replicas, bytes, want int }{{2, 100, 384}, {10, 100, 1920}, {10, 1536, 512}, {10, 64 << 10, 384}, {100, 100, 2048}} {
		if got := pieceSize(logOf(3, c.replicas), float64(c.bytes)); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

// Each piece costs three calls to every replica of a cell of the next log.
func TestCellsOfSevenMoveAStripeInOnePieceForEachHolder(t *testing.T) {
	const labels, replicas = 40e6, 7
	log := logOf(3, replicas)
	stripe := protocol.Scan{Range: log.PartitionBits.All(), To: epoch.EndRank / labels * stripeLabels}
	if pieces := cutScan(stripe, log, labels, pieceSize(log, 250)); len(pieces) != replicas {
		t.Errorf("it has %d pieces", len(pieces))
	}
}
