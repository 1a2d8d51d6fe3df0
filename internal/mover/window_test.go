package mover

import (
	"context"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sim"
)

const passPieces, pieceWrites, passWrites = 32, 384, passPieces * pieceWrites

// epochSizes returns the writes in each epoch of a log whose heads take some time. Each of 12 passes is ready
// 100 ms before its epoch ends, but for the third, which takes longer by some time.
func epochSizes(t *testing.T, headTime, lateBy time.Duration) []int {
	const passes, period = 12, time.Second
	var w window
	h, sizes := sim.New(t, 1).Operator.Host, make([]int, passes+2)
	begin := h.Uptime()
	sleepUntil := func(at time.Duration) error { return host.Sleep(context.Background(), h, begin+at-h.Uptime()) }
	if err := host.Each(h, passes*passPieces, passes*passPieces, func(i int) error {
		ready := time.Duration(i/passPieces+1)*period - 100*time.Millisecond
		if i/passPieces == 2 {
			ready += lateBy
		}
		if err := sleepUntil(ready); err != nil {
			return err
		}
		defer w.enter(context.Background(), h, pieceWrites, passWrites, period)()
		epoch := int((h.Uptime() - begin) / period)
		sizes[epoch] += pieceWrites
		return sleepUntil(time.Duration(epoch+1)*period + headTime)
	}); err != nil {
		t.Fatal(err)
	}
	return sizes
}

func TestALatePassDoesNotDoubleAnEpoch(t *testing.T) {
	sizes := epochSizes(t, 300*time.Millisecond, 200*time.Millisecond)
	if slices.Max(sizes) > passWrites*4/3 || sizes[2] != 0 || !slices.Equal(sizes[10:], []int{passWrites, passWrites, 0, 0}) {
		t.Errorf("passes of %d writes made epochs of %v", passWrites, sizes)
	}
}

func TestSlowHeadsDelayAMoveByOneEpochAtMost(t *testing.T) {
	if sizes := epochSizes(t, 2500*time.Millisecond, 0); sizes[len(sizes)-1] > 0 {
		t.Errorf("passes of %d writes made epochs of %v", passWrites, sizes)
	}
}
