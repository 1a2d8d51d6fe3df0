package cell

import (
	"slices"
	"testing"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// A job keeps the stripe that it began with, and the layout may change before it is tried again.
func TestAStripedJobOutlivesTheRemovalOfCells(t *testing.T) {
	const bits epoch.Bits = 1
	var cells []*layout.Cell
	for _, name := range []string{"a", "b", "c"} {
		cells = append(cells, &layout.Cell{Name: name, Replicas: []*layout.Node{{Identity: layout.Identity{Name: name}, Partitions: bits.All()}}})
	}
	key := func(piece int) *kt.SearchKey { return &kt.SearchKey{byte(piece)} }
	s := Scatter{Partition: func(piece int) epoch.Partition { return bits.OfKey(key(piece)) }, stripe: epoch.Stripe{Index: 1, Count: len(cells)}, key: key}
	for left := len(cells); left > 0; left-- {
		var shared []int
		for _, share := range s.shareStripes(cells[:left], bits, Count(256), nil, func(*layout.Node) bool { return false }) {
			shared = append(shared, share.Pieces...)
		}
		if slices.Sort(shared); !slices.Equal(shared, Count(256)) {
			t.Errorf("%d cells were given the pieces %v", left, shared)
		}
	}
}
