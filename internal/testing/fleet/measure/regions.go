package measure

import (
	"slices"
	"sort"
	"time"
)

// Crossings counts what has passed between regions since some time.
type Crossings struct {
	Searches uint64 // that phones sent
	Abroad   uint64 // that a phone or an edge sent to another region, hedges included
	Bytes    uint64 // between nodes
}

// RegionalRun is what a drill across regions records beside the base load, which is that of the region Home.
type RegionalRun struct {
	Trip   time.Duration
	Home   string
	Others map[string]*Run // the load of each other region
	Lost   []string        // the region of each of the run's Faults
	Labels uint64          // that were moved
	// These were read at time zero, and as the move began and ended.
	AtStart, AtMove, Moved Crossings
}

// Regions is the report of a drill across regions. Its figures are of every region's phones.
type Regions struct {
	// CrossRegionShare is of the lookups before the move and after the wave, outside faults. It counts each that took
	// a round trip between regions or longer, wherever it waited, so a stall of the machine counts too.
	CrossRegionShare float64 `json:"cross_region_share"`
	MoveCrossShare   float64 `json:"move_cross_region_share"`
	// MoveTwiceShare is of the move's lookups that took two round trips or longer.
	MoveTwiceShare float64 `json:"move_two_trips_share"`
	// SentAbroadShare is of the searches before the move.
	SentAbroadShare float64 `json:"sent_abroad_share"`
	RestUpdateP99   float64 `json:"rest_update_p99_ms"`
	MoveUpdateP99   float64 `json:"move_update_p99_ms"`
	// BytesPerLabel is what crossed in the move, beyond what would have at rest.
	BytesPerLabel float64 `json:"cross_region_bytes_per_label"`
	// These count the lookups made while a region was lost or coming back: in the other regions, and in that one.
	OthersLookups uint64 `json:"other_regions_lookups"`
	OthersMissed  uint64 `json:"other_regions_missed"`
	CutOffLookups uint64 `json:"cut_off_lookups"`
	CutOffMissed  uint64 `json:"cut_off_missed"`
}

func (r *Run) regions() *Regions {
	x := r.Regional
	if x == nil {
		return nil
	}
	total := func(keep func(region string, second int) bool) *Second {
		parts := Seconds{sum(r.Seconds, func(i int) bool { return keep(x.Home, i) })}
		for region, run := range x.Others {
			parts = append(parts, sum(run.Seconds, func(i int) bool { return keep(region, i) }))
		}
		return sum(parts, all)
	}
	lostAt := func(i int) string {
		if f := slices.IndexFunc(r.Faults, func(f Fault) bool { return f.covers(i) }); f >= 0 {
			return x.Lost[f]
		}
		return ""
	}
	story := Span{r.Moving.From, max(r.Moving.To, r.Waving.To)}
	rest := total(func(_ string, i int) bool { return lostAt(i) == "" && !story.covers(i) })
	moving := total(func(_ string, i int) bool { return lostAt(i) == "" && r.Moving.covers(i) })
	others := total(func(region string, i int) bool { return lostAt(i) != "" && lostAt(i) != region }).Ops[Lookup]
	cutOff := total(func(region string, i int) bool { return lostAt(i) == region }).Ops[Lookup]
	usual := ratio(float64(x.AtMove.Bytes-x.AtStart.Bytes), r.Moving.From.Seconds()) * r.Move.Seconds()
	return &Regions{
		CrossRegionShare: shareFrom(rest.Ops[Lookup].Waits, x.Trip),
		MoveCrossShare:   shareFrom(moving.Ops[Lookup].Waits, x.Trip), MoveTwiceShare: shareFrom(moving.Ops[Lookup].Waits, 2*x.Trip),
		SentAbroadShare: share(x.AtMove.Abroad-x.AtStart.Abroad, x.AtMove.Searches-x.AtStart.Searches),
		RestUpdateP99:   rest.Ops[Update].Waits.Millis(0.99), MoveUpdateP99: moving.Ops[Update].Waits.Millis(0.99),
		BytesPerLabel: ratio(max(float64(x.Moved.Bytes)-float64(x.AtMove.Bytes)-usual, 0), float64(x.Labels)),
		OthersLookups: others.Waits.Count(), OthersMissed: others.Missed, CutOffLookups: cutOff.Waits.Count(), CutOffMissed: cutOff.Missed,
	}
}

// shareFrom returns the share of some waits that are at least so long.
func shareFrom(waits Histogram, least time.Duration) float64 {
	count := waits.Count()
	shorter := sort.Search(int(count), func(i int) bool {
		return waits.Millis((float64(i)+0.5)/float64(count)) >= float64(least)/float64(time.Millisecond)
	})
	return share(count-uint64(shorter), count)
}

func (r *Report) printRegions(line printLine) {
	if r.Regions == nil {
		return
	}
	line("regions", "at rest %.2f%% of lookups took a round trip between regions, and %.2f%% of searches were sent abroad; updates p99 %.0f ms",
		100*r.CrossRegionShare, 100*r.SentAbroadShare, r.RestUpdateP99)
	line("", "in the move %.1f%% took one or more, and %.1f%% two or more; updates p99 %.0f ms; %.0f bytes crossed for each label",
		100*r.MoveCrossShare, 100*r.MoveTwiceShare, r.MoveUpdateP99, r.BytesPerLabel)
	line("", "while one was lost or coming back, the others missed %d of %d lookups, and it missed %d of %d", r.OthersMissed, r.OthersLookups, r.CutOffMissed, r.CutOffLookups)
}
