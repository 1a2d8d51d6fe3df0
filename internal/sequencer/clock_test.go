package sequencer

import (
	"testing"
	"time"

	"keyferry.example/keyferry/kt"
)

func TestALogFindsItsPhaseWithoutALongEpoch(t *testing.T) {
	for place := range 9 {
		for start := range kt.Timestamp(1000) {
			ended := 1_800_000_000_000 + start
			for range 2 {
				wait := untilPhase(ended, place, time.Second)
				if wait < 500*time.Millisecond || wait > 1125*time.Millisecond {
					t.Fatalf("log %d waits %v after %d", place, wait, ended)
				}
				ended += kt.Timestamp(wait.Milliseconds())
			}
			if int(ended%1000) != place*750%1000 || untilPhase(ended, place, time.Second) != time.Second {
				t.Fatalf("from %d, log %d came to %d", start, place, ended)
			}
		}
	}
}
