package sequencer

import (
	"slices"
	"testing"
)

// admitted returns the bulk bytes that each of a hundred epochs takes of a steady demand, and their share of it.
func admitted(demand int, isLate func(epoch, bytes int) bool) (epochs []int, share float64) {
	in, backlog, total := &intake{room: largestEpoch}, 0, 0
	for epoch := range 100 {
		backlog = min(backlog+demand, 5*demand) // the fence waits
		bytes := min(backlog, in.maxBulkBytes()-in.withheld)
		backlog, total, epochs = backlog-bytes, total+bytes, append(epochs, bytes)
		in.ended(bytes)
		in.headed(isLate(epoch, bytes))
	}
	return epochs, float64(total) / float64(len(epochs)*demand)
}

func TestAMachineThatStallsNowAndThenLeavesBulkWritesTheirShare(t *testing.T) {
	for _, every := range []int{3, 4, 6, 20} {
		if _, share := admitted(16<<20, func(epoch, _ int) bool { return epoch%every == every-1 }); share < 0.95 {
			t.Errorf("with one head in %d late, %.2f of the writes are admitted", every, share)
		}
	}
}

func TestBulkWritesKeepToWhatTheCellsBear(t *testing.T) {
	const bearable, slowFrom = 8 << 20, 20
	epochs, _ := admitted(4*bearable, func(epoch, bytes int) bool { return epoch >= slowFrom && bytes > bearable })
	if settled := epochs[slowFrom+6:]; slices.Max(settled) > bearable*9/8 || slices.Min(settled) < bearable*3/4 {
		t.Errorf("the epochs have %v bytes", settled)
	}
}
