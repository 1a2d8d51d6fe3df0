package cell

import (
	"testing"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/top"
)

// A keeper makes a partition's subtrees in one piece, and sends them in one answer.
func TestOneCallCanCarryAPartitionsSubtrees(t *testing.T) {
	for bits := epoch.Bits(1); bits <= epoch.MaxBits; bits++ {
		head := &epoch.Head{States: make([]epoch.State, bits.All().Len())}
		for i := range head.States {
			head.States[i].Census.Versions = 500_000_000
		}
		shape := top.Shape{Bits: bits, Depth: topDepth(head, 16<<30, 1)}
		if shape.Subtrees() > subtreesPerCall || bits >= 8 && shape.Depth != top.MaxDepth {
			t.Errorf("with %d bits, the top has %d levels and a partition has %d subtrees", bits, shape.Depth, shape.Subtrees())
		}
	}
}
