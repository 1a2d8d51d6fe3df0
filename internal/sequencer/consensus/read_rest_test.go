package consensus

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
)

func TestOnlyALogOfHundredsOfServersRestsLongBetweenReads(t *testing.T) {
	rest := func(replicas, lookups int) time.Duration {
		return readRest(&layout.Log{Cells: []*layout.Cell{{Replicas: make([]*layout.Node, replicas)}}, Lookups: make([]*layout.Node, lookups)})
	}
	if few := rest(30, 23); few > time.Millisecond {
		t.Errorf("with 53 servers it rests %v", few)
	}
	for _, many := range []time.Duration{rest(526, 0), rest(30, 900)} {
		if calls := 4 * time.Second / many; calls > 200 || many > 20*time.Millisecond {
			t.Errorf("a rest of %v allows %d calls a second", many, calls)
		}
	}
}
