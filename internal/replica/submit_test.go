package replica

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
)

func TestTheLeaderGetsAtMost500CallsASecondFromHundredsOfReplicas(t *testing.T) {
	for _, width := range []int{1, 8, 16, 32, 64} {
		const cells = 7
		voters := &layout.Cell{Replicas: make([]*layout.Node, 10)}
		log := &layout.Log{Period: time.Second, Cells: []*layout.Cell{voters, voters, voters}}
		for range cells {
			log.Cells = append(log.Cells, &layout.Cell{Lookups: true, Replicas: make([]*layout.Node, width)})
		}
		gap := submitGap(log, log.Cells[3])
		if calls := cells * float64(width) / gap.Seconds(); calls > 501 || gap > log.Period {
			t.Errorf("cells of %d make %.0f calls a second, with %v between each replica's", width, calls, gap)
		}
		if gap := submitGap(log, voters); gap > log.Period/10 {
			t.Errorf("beside cells of %d, a voter waits %v", width, gap)
		}
	}
}
