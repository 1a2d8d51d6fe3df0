package overload

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

const (
	// freeRun is how long the nodes run freely before a strike, to show what the base load takes of them.
	freeRun = 3 * time.Second
	// While the lookup servers are gauged, their share is multiplied by gaugeStep once in each stepLength.
	gaugeStep, stepLength = 0.9, time.Second
	// saturatedSteps in a row end the gauge. Fewer may be a stall, such as a collection of garbage, and its backlog.
	saturatedSteps = 3
	// latePart is the part of a step's added lookups that saturated servers do not answer within the target.
	latePart = 0.25
)

// gauge sets the nodes' shares. The lookup servers get the least share with which they carry the load of the
// trigger `capacity`, and never more than a free run gives them. It leaves the shares lifted, and no backlog.
func (s *strike) gauge(ctx context.Context) error {
	lifted := time.Now()
	if err := errors.Join(s.nodes.lift(), s.Sleep(ctx, freeRun)); err != nil {
		return err
	}
	s.nodes.shareByUse(lifted)
	// The gauge has an edge and a token of its own, so that the servers learn no higher rate for the strike's.
	readers, closeEdge, err := s.openEdge(2, true)
	if err != nil {
		return err
	}
	defer closeEdge()
	var surges sync.WaitGroup
	step := func() (saturated bool) {
		surge := load.Surge{Mix: s.spareLoad(), Length: stepLength, Readers: readers, Record: s.Record.Aside()}
		surge.Record.Start = time.Now()
		surges.Go(s.Traffic.Send(ctx, surge))
		return isSaturated(surge)
	}
	step() // the edge connects, and fetches its tops
	began := time.Now()
	part, err := leastPart(s.nodes.leastLookupPart(), func(part float64) (bool, error) {
		err := s.nodes.holdLookups(part)
		return err == nil && step(), cmp.Or(err, ctx.Err())
	})
	err = errors.Join(err, s.nodes.lift())
	surges.Wait()
	drained := time.Now()
	for err == nil && s.Traffic.Settled().Before(drained) {
		err = s.Sleep(ctx, poll)
	}
	// The gauge overloads the servers on purpose, with the base load as part of the excess.
	s.Record.Note(func(*measure.Run) {
		s.misses = slices.DeleteFunc(s.misses, func(m measure.Sample) bool { return m.Ended.After(began) && m.Scheduled.Before(drained) })
	})
	s.gauged = part
	s.nodes.scaleLookups(part / s.Squeeze)
	return err
}

// leastPart lowers a part of a share, from the whole, until saturatedSteps in a row are saturated. It returns the last part that
// was not, or the whole if there is none.
func leastPart(least float64, saturated func(part float64) (bool, error)) (float64, error) {
	carried := 1.0
	for part, inRow := 1.0, 0; inRow < saturatedSteps && part >= least; part *= gaugeStep {
		full, err := saturated(part)
		if err != nil {
			return 0, err
		}
		if inRow++; !full {
			carried, inRow = part, 0
		}
	}
	return carried, nil
}

// isSaturated judges a surge that has just been sent. A lookup that is missed or still waits is late.
func isSaturated(surge load.Surge) bool {
	var prompt uint64
	surge.Record.Note(func(run *measure.Run) {
		for _, second := range run.Seconds {
			waits := second.Ops[measure.Lookup].Waits
			prompt += waits.Count() - waits.Above(time.Duration(targets.lookup)*time.Millisecond)
		}
	})
	return float64(prompt) < (1-latePart)*math.Ceil((surge.Lookups+surge.Connections)*surge.Length.Seconds())
}

// spareLoad returns what the shares are meant to carry beyond the base load.
func (s *strike) spareLoad() load.Mix {
	const spare = 1/busyPart - 1
	m := s.Mix
	return load.Mix{Lookups: spare * m.Lookups, Updates: spare * m.Updates, Syncs: spare * m.Syncs, Monitors: spare * m.Monitors, Connections: spare * m.Connections}
}
