package planted

import (
	"slices"
	"testing"
)

// The searches for planted bugs are long, and run only when asked for. This notices at once when
// a rename or a move has left a bug with no text to edit.
func TestEveryBugStillApplies(t *testing.T) {
	all := append(slices.Clone(Bugs), Bug{Name: "power cuts"}.LosingPower())
	for _, bug := range ClientBugs {
		all = append(all, bug.Bug)
	}
	for _, bug := range all {
		if _, err := bug.Overlay("../../..", t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}
