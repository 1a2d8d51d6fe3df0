package measure

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// A clean run misses at most one in so many lookups, and one in so many updates, outside its faults.
	lookupsPerMiss, updatesPerMiss = 1_000_000, 10_000
	// LongestFault is the longest period that a fault may excuse.
	LongestFault = time.Minute
)

// Verdict says whether a run of the whole story, which is the move, the seal and the wave, was clean.
type Verdict struct {
	// Clean leaves out each generator's stalled seconds, and CleanWithStalls does not.
	Clean           bool     `json:"clean"`
	CleanWithStalls bool     `json:"clean_with_stalls"`
	Why             []string `json:"not_clean_because,omitempty"`
}

// judge gives a verdict to the report of a run that had sleepers.
func (r *Run) judge(report *Report) {
	if r.Wave.Sleepers == 0 {
		return
	}
	calm := cmp.Or(report.Calm, &report.Summary)
	why := slices.Concat(r.flaws(), cmp.Or(report.Unstalled, calm).excessMisses())
	report.Verdict = &Verdict{Clean: len(why) == 0, CleanWithStalls: len(why)+len(calm.excessMisses()) == 0, Why: why}
}

// flaws returns the reasons why a run is not clean, other than its misses and its error.
func (r *Run) flaws() (why []string) {
	flaw := func(found bool, format string, args ...any) {
		if found {
			why = append(why, fmt.Sprintf(format, args...))
		}
	}
	moved := sum(r.Seconds, func(i int) bool { return i == 0 }).Moved
	flaw(moved > 0, "it began with %d labels moved", moved)
	flaw(r.Move == 0, "it has no whole move")
	flaw(len(r.Merged) < r.Shards, "it has only %d of the %d shards", len(r.Merged), r.Shards)
	flaw(r.Violations > 0, "it has %d violations", r.Violations)
	flaw(r.Wave.Closed < r.Wave.Sleepers, "only %d of %d sleepers closed", r.Wave.Closed, r.Wave.Sleepers)
	flaw(r.Wave.Twice > 0, "%d steps of sleepers were done twice", r.Wave.Twice)
	flaw(r.Sampled, "it did not check every label, which takes --check-share 1")
	for _, f := range r.Faults {
		flaw(f.To-f.From > LongestFault, "the period of %s is longer than %v", f.What, LongestFault)
	}
	return why
}

func (s *Summary) excessMisses() (why []string) {
	if s.Lookups == 0 {
		why = append(why, "it has no lookup outside its faults and stalls")
	}
	if s.LookupsMissed*lookupsPerMiss > s.Lookups {
		why = append(why, fmt.Sprintf("it missed %d of %d lookups outside its faults, and may miss %d", s.LookupsMissed, s.Lookups, s.Lookups/lookupsPerMiss))
	}
	if s.UpdatesMissed*updatesPerMiss > s.Updates {
		why = append(why, fmt.Sprintf("it missed %d of %d updates outside its faults, and may miss %d", s.UpdatesMissed, s.Updates, s.Updates/updatesPerMiss))
	}
	return why
}

// Fail records why the run did not end by itself.
func (r *Report) Fail(err error) {
	r.Error = err.Error()
	if r.Verdict != nil {
		r.Verdict = &Verdict{Why: append(r.Why, "it ended with an error")}
	}
}

func (v *Verdict) printClean(line printLine) {
	switch {
	case v == nil:
	case v.CleanWithStalls:
		line("clean", "yes")
	case v.Clean:
		line("clean", "yes, but only without the generators' stalled seconds")
	default:
		line("clean", "no")
		for _, why := range v.Why {
			line("", "%s", why)
		}
	}
}
