package measure

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
)

// Merger joins the reports of a run's shards. Its zero value has none.
type Merger struct {
	run      *Run
	failures []error
}

// Add takes one shard's report, or an earlier merger's.
func (m *Merger) Add(r *Report) error {
	switch {
	case r.Raw == nil:
		return fmt.Errorf("it has no measurements to merge: %s", cmp.Or(r.Error, "it is not from a run with --shard"))
	case r.Error != "":
		m.failures = append(m.failures, fmt.Errorf("shard %v: %s", r.Raw.Merged, r.Error))
	}
	if len(r.Raw.Merged) == 1 {
		r.Raw.ByShard = map[int]Summary{r.Raw.Merged[0]: r.Summary}
	}
	if m.run == nil {
		m.run = r.Raw
		return nil
	}
	return m.run.Merge(r.Raw)
}

// Report returns the whole run's, with any faults that the shards did not know of. It needs at least
// one Add. A shard that failed or is missing gives an error beside the report.
func (m *Merger) Report(faults []Fault) (*Report, error) {
	m.run.Faults = append(m.run.Faults, faults...)
	report := m.run.Report()
	if missing := m.run.Shards - len(m.run.Merged); missing > 0 {
		report.WaveProof, report.WaveClosed, report.SleeperCPU = 0, 0, 0 // their sleepers may never have finished
		m.failures = append(m.failures, fmt.Errorf("%d of the %d shards are missing", missing, m.run.Shards))
	}
	return report, errors.Join(m.failures...)
}

// ParseFault reads FROM:TO:TARGET, with the times in seconds. A target of LOG-leader has its write
// gap measured, and one of LOG-replica or LOG-lookup counts as the loss of one such server.
// Any other is just a name.
func ParseFault(text string) (f Fault, err error) {
	var from, to float64
	if _, err := fmt.Sscanf(text, "%g:%g:%s", &from, &to, &f.What); err != nil || !(0 <= from && from < to && to < 1e9) {
		return f, errors.New("it is FROM:TO:TARGET, with the times in seconds from the start")
	}
	f.Span = Span{time.Duration(from * float64(time.Second)), time.Duration(to * float64(time.Second))}
	if log, leader := strings.CutSuffix(f.What, "-leader"); leader {
		f.Leader = log
	}
	f.Replica = strings.HasSuffix(f.What, "-replica") || strings.HasSuffix(f.What, "-lookup")
	return f, nil
}
