package overload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
)

const (
	// freeRun is how long the nodes run freely before a strike, to show what the base load takes of them.
	freeRun = 3 * time.Second
	// While the lookup servers are gauged, their share is multiplied by gaugeStep once a second.
	gaugeStep = 0.9
	// saturatedSteps in a row end the gauge. Fewer may be a stall, such as a collection of garbage, and its backlog.
	saturatedSteps = 3
	// latePart is the part of a step's lookups that saturated servers do not answer within the target.
	latePart = 0.1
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
	added := s.Record.Aside()
	send := func(length time.Duration) {
		surges.Go(s.Traffic.Send(ctx, load.Surge{Mix: s.spareLoad(), Length: length, Readers: readers, Record: added}))
	}
	second := s.second(time.Now()) + 2
	untilEnd := func() time.Duration { return time.Until(s.Record.Start.Add(time.Duration(second) * time.Second)) }
	send(untilEnd()) // the edge connects, and fetches its tops
	began := time.Now()
	part, err := leastPart(s.nodes.leastLookupPart(), func(part float64) (bool, error) {
		err := s.nodes.holdLookups(part)
		second++
		send(untilEnd())
		return isSaturated(second-2, s.Record, added), cmp.Or(err, ctx.Err())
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

// leastPart lowers a part of a share, from the whole, until saturatedSteps in a row are saturated. It returns the last part
// that was not, or the whole if there is none. Each step reports on the one before it, whose lookups have ended by then.
func leastPart(least float64, step func(part float64) (lastWasSaturated bool, _ error)) (float64, error) {
	carried := 1.0
	_, err := step(carried)
	for last, inRow := carried, 0; err == nil && inRow < saturatedSteps && last >= least; last *= gaugeStep {
		var saturated bool
		if saturated, err = step(last * gaugeStep); saturated {
			inRow++
		} else {
			carried, inRow = last, 0
		}
	}
	return carried, err
}

// isSaturated judges the lookups that were scheduled in one second, whichever edge sent them. A miss counts as late.
func isSaturated(second int, records ...*measure.Recorder) bool {
	var waits measure.Histogram
	for _, r := range records {
		r.Note(func(run *measure.Run) {
			if second < len(run.Seconds) {
				waits.Merge(run.Seconds[second].Ops[measure.Lookup].Waits)
			}
		})
	}
	return float64(waits.Above(time.Duration(targets.lookup)*time.Millisecond)) >= latePart*float64(waits.Count())
}

// spareLoad returns what the shares are meant to carry beyond the base load.
func (s *strike) spareLoad() load.Mix {
	const spare = 1/busyPart - 1
	m := s.Mix
	return load.Mix{Lookups: spare * m.Lookups, Updates: spare * m.Updates, Syncs: spare * m.Syncs, Monitors: spare * m.Monitors, Connections: spare * m.Connections}
}
