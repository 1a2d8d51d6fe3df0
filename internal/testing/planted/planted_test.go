package planted

import (
	"slices"
	"testing"
)

// The searches for planted bugs are long, and run only when asked for. This notices at once when
// a rename or a move has left a bug with no text to edit.
func TestEveryBugStillApplies(t *testing.T) {
	for _, bug := range slices.Concat(Bugs, ClientBugs, []Bug{Bug{Name: "power cuts"}.LosingPower()}) {
		if _, err := bug.Overlay("../../..", t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}
