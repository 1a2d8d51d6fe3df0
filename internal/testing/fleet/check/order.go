package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// orderPatience bounds the search for one label.
const orderPatience = 20 * time.Second

// stage is a state of the register: an index into the label's sightings, and how many reads of it
// are still to be placed. A stage never returns, so a write that leaves a read behind leads nowhere.
// Refusing it at once keeps the search from being exponential when many operations overlap.
type stage struct{ index, unread int }

type (
	write stage // enters the stage from the one before
	read  int   // finds the label at that index
)

var register = porcupine.Model{
	Init: func() any { return stage{index: -1} },
	Step: func(state, input, _ any) (bool, any) {
		now := state.(stage)
		if w, ok := input.(write); ok {
			return now == stage{index: w.index - 1}, stage(w)
		}
		return now.index == int(input.(read)), stage{now.index, now.unread - 1}
	},
}

// checkOrder asks whether the label's updates and lookups are linearizable, across all logs.
//
// An update takes effect between its start and its end. A lookup may be stale, so it may take
// effect long before it starts. But it is tied to its head: it took effect no later than when any
// client first held that head or a later one. Of all lookups of a version, the earliest stands for the rest.
func (c *Checker) checkOrder(l *label) error {
	if len(l.sends) == 0 {
		return nil // no operation has a start, so the order of the versions is a valid one
	}
	// A search for a fixed version can look into a later log before the label has come there.
	l.sightings = slices.DeleteFunc(l.sightings, func(s *sighting) bool { return s.log > 0 && s.count == 0 && !s.seen.set() })
	var ops []porcupine.Operation
	add := func(input any, start, end float64) {
		start -= c.Tolerance.Seconds()
		ops = append(ops, porcupine.Operation{Input: input, Call: nanoseconds(start), Return: nanoseconds(max(start, end))})
	}
	saves := make([]int, len(l.sightings))
	for _, u := range l.sends {
		if u.outcome == OK {
			i, _ := l.find(u.saved)
			add(read(i), u.start, u.end) // what it saved was current at some time during the call
			saves[i]++
		}
	}
	for i, s := range l.sightings {
		start := math.Inf(-1)
		if s.origin != nil {
			start = s.origin.start
		}
		add(write{i, 1 + saves[i]}, start, math.Inf(1))
		add(read(i), math.Inf(-1), c.heads[s.log].signedBy(s.since.value))
	}
	switch porcupine.CheckOperationsTimeout(register, ops, orderPatience) {
	case porcupine.Illegal:
		c.violate(OneOrder, "label %q: no order of its %d updates, the first at %v, agrees with their times and with the heads that show them",
			l.name, len(l.sends), l.sends[0].at)
	case porcupine.Unknown:
		return fmt.Errorf("label %q: no valid order of its updates was found in %v", l.name, orderPatience)
	}
	return nil
}

func nanoseconds(seconds float64) int64 {
	const limit = 1 << 62
	return int64(math.Round(max(-limit, min(seconds*1e9, limit))))
}
