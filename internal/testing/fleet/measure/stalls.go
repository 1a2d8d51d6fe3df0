package measure

import (
	"fmt"
	"maps"
	"slices"
)

// stallMillis is the p99 of its own lag above which a generator counts as stalled.
const stallMillis = 100

// stalled reports whether one generator's operations were sent too late to tell about the servers.
func (s *Second) stalled() bool { return s.Lag.Millis(0.99) > stallMillis }

// setStallsApart moves the operations of one generator's stalled seconds from Seconds to Stalled.
// What a second says about the servers stays.
func (r *Run) setStallsApart() {
	for i, s := range r.Seconds {
		if !s.stalled() {
			continue
		}
		r.Seconds[i] = &Second{Saves: s.Saves, Use: s.Use, Progress: s.Progress}
		s.Saves, s.Use, s.Progress = nil, Use{}, Progress{}
		r.Stalled.at(i).merge(s)
		if r.Stalls == nil {
			r.Stalls = map[int][]int{}
		}
		r.Stalls[r.Merged[0]] = append(r.Stalls[r.Merged[0]], i)
	}
}

// withStalls returns a copy of the run whose Seconds have every operation.
func (r *Run) withStalls() *Run {
	whole := *r
	whole.Seconds, whole.Stalled = slices.Clone(r.Seconds), nil
	for i, stalled := range r.Stalled {
		if stalled.Lag.Count() > 0 {
			whole.Seconds[i] = sum([]*Second{r.Seconds[i], stalled}, all)
		}
	}
	return &whole
}

// StallReport describes the operations of the generators' stalled seconds, in faults or not.
type StallReport struct {
	// ShardSeconds counts each generator's seconds separately, and ByShard lists them.
	ShardSeconds int           `json:"shard_seconds"`
	ByShard      map[int][]int `json:"seconds_by_shard"`
	Summary
}

// reportStalls adds to a report of the totals the figures of the stalls, and those without them.
func (r *Run) reportStalls(report *Report) {
	if len(r.Stalls) == 0 {
		return
	}
	report.Stalls = &StallReport{ByShard: r.Stalls, Summary: *sum(r.Stalled, all).summary(0)}
	for _, seconds := range r.Stalls {
		report.Stalls.ShardSeconds += len(seconds)
	}
	report.Unstalled, report.WholeUnstalled = r.summary(r.outsideFaults(all)), r.summary(all)
	for summary, keep := range map[*Summary]func(int) bool{
		report.Calm: r.outsideFaults(all), report.InFaults: r.during(anyFault), report.ReplicaLost: r.during(ofOneServer),
	} {
		if summary != nil {
			summary.Unstalled = r.summary(keep)
		}
	}
	for i, f := range r.Faults {
		report.Faults[i].Unstalled = r.summary(f.covers)
	}
	periods := map[*Period]func(int) bool{
		report.BeforeMove: r.beforeMove, report.InMove: r.Moving.covers, report.InWave: r.Waving.covers, report.AfterWave: r.afterWave,
	}
	for i, stage := range r.Stages {
		periods[report.Stages[i].Period] = stage.covers
	}
	for period, keep := range periods {
		if period != nil {
			period.Unstalled = r.summary(r.outsideFaults(keep))
		}
	}
}

func (r *Report) printStalls(line printLine) {
	if r.Stalls == nil {
		return
	}
	var shards string
	for _, shard := range slices.Sorted(maps.Keys(r.Stalls.ByShard)) {
		shards += fmt.Sprintf(", %d of shard %d", len(r.Stalls.ByShard[shard]), shard)
	}
	line("stalls", "generators lagged by over %d ms in %d of their seconds%s", stallMillis, r.Stalls.ShardSeconds, shards)
	line("", "in those: %s", r.Stalls.describeLoss())
	line("", "outside those: %s", r.WholeUnstalled.describeLoss())
	line("", "outside those and the faults: %s", r.Unstalled.describeLoss())
	if r.Calm != nil {
		line("", "with those, outside the faults: %s", r.Calm.describeLoss())
	}
}

func (s *Summary) printUnstalled(line printLine) {
	if u := s.Unstalled; u != nil && u.Lookups < s.Lookups {
		line("", "without stalls: %s", u.describeLoss())
	}
}
