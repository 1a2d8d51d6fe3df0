package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
)

func TestSequencersDropAnErasedValueWhileTheLogStandsStill(t *testing.T) {
	for wait := range 4 { // at each stage of the sequencers' trimming
		t.Run(fmt.Sprint(wait), func(t *testing.T) {
			c := start(t, 8, shape{logs: 1, sequencers: 3, witnesses: 1, cells: []int{1, 1, 1}, bits: 1})
			c.Sleep(time.Duration(8+3*wait) * time.Second)
			label, witness := c.confide(1)[0], c.Machine(c.Layout.Log("old").Witnesses[0].Name)
			c.mustErase(label)
			c.Sleep(time.Duration(3*wait) * time.Second)
			witness.Pause()
			isSequencer := func(name string) bool { return c.Layout.Node(name).Role == layout.Sequencer }
			c.eventually(30*time.Second, "no sequencer has it", func() bool { return !slices.ContainsFunc(c.disksWith(secretOf(label)), isSequencer) })
			witness.Resume()
			c.awaitFurtherHeads(15 * time.Second)
		})
	}
}
