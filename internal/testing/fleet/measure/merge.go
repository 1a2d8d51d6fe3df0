package measure

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Merger joins the reports of a run's shards. Its zero value has none.
type Merger struct {
	run      *Run
	failures []error
	logs     []*FaultLog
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
		r.Raw.Endings = map[int]Ending{r.Raw.Merged[0]: {r.Raw.WaveProof, r.Raw.WaveClosed, r.Raw.CheckTook, r.Raw.OwnMachine}}
	}
	if m.run == nil {
		m.run = r.Raw
		return nil
	}
	return m.run.Merge(r.Raw)
}

// FaultLog is one machine's account of a schedule of faults.
type FaultLog struct {
	// Scheduled names every fault of the schedule, on whichever machine.
	Scheduled []string    `json:"faults_scheduled"`
	Made      []MadeFault `json:"faults_made,omitempty"`
}

// MadeFault is a fault that a machine has made. Its spans count from Began.
type MadeFault struct {
	Scheduled string    `json:"scheduled"`
	Began     time.Time `json:"began"`
	Fault
}

func (l *FaultLog) String() (text string) {
	for _, f := range l.Made {
		text += fmt.Sprintf("%s, for %.0f s from %s\n", f.What, (f.To - f.From).Seconds(), f.Began.Add(f.From).UTC().Format(time.RFC3339))
	}
	return text
}

// AddFaults takes one machine's faults.
func (m *Merger) AddFaults(log *FaultLog) { m.logs = append(m.logs, log) }

// placeFaults adds the machines' faults to the run, and returns those that none has made.
func (m *Merger) placeFaults() (notMade []string) {
	var made []string
	for _, log := range m.logs {
		notMade = slices.Clone(log.Scheduled)
		for _, f := range log.Made {
			began := f.Began.Sub(m.run.Zero)
			f.Span = Span{max(began+f.From, 0), began + f.To}
			if f.Restart != (Span{}) {
				f.Restart = Span{began + f.Restart.From, began + f.Restart.To}
			}
			made = append(made, f.Scheduled)
			if i := slices.IndexFunc(m.run.Faults, func(other Fault) bool { return other.What == f.What }); i >= 0 { // several machines made it
				same := &m.run.Faults[i]
				same.Span, same.Restart = same.union(f.Span), same.Restart.union(f.Restart)
			} else {
				m.run.Faults = append(m.run.Faults, f.Fault)
			}
		}
	}
	return slices.DeleteFunc(notMade, func(name string) bool { return slices.Contains(made, name) })
}

// Report returns the whole run's, with any faults that the shards did not know of.
// A shard that failed or is missing gives an error beside the report.
func (m *Merger) Report(faults []Fault) (*Report, error) {
	if m.run == nil {
		return nil, errors.New("there is no shard's report to merge")
	}
	notMade := m.placeFaults()
	m.run.Faults = append(m.run.Faults, faults...)
	slices.SortStableFunc(m.run.Faults, func(a, b Fault) int { return cmp.Compare(a.From, b.From) })
	report := m.run.Report()
	report.FaultsNotMade = notMade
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
