package measure

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Overload is the part of a report that only an overload drill has.
type Overload struct {
	WorstRecovery    float64  `json:"worst_recovery_s"`
	BystandersMissed uint64   `json:"bystanders_missed"`
	StrikesFailed    int      `json:"strikes_failed"`
	Strikes          []Strike `json:"strikes"`
}

// Strike is what one trigger, or several at once, did to a cluster.
type Strike struct {
	Phase   string   `json:"phase"`
	Trigger string   `json:"trigger"`
	Log     string   `json:"log"` // whose nodes and ranges the trigger chose from
	Victims []string `json:"victims,omitempty"`
	At      float64  `json:"at_s"`
	Length  float64  `json:"length_s"`
	// Failures says why the strike failed, if it did.
	Failures []string `json:"failures,omitempty"`

	BystandersMissed uint64 `json:"bystanders_missed"`
	// Recovery runs from the trigger's end. Unless Recovered, it is how long the drill waited.
	Recovery  float64 `json:"recovery_s"`
	Recovered bool    `json:"recovered"`
	// LastUnmet is the target that the base load missed last.
	LastUnmet string `json:"last_unmet,omitempty"`
	// Drained runs from the trigger's end until its own operations had finished, or were given up.
	Drained float64 `json:"drained_s"`

	// Before, During and After describe the base load, and Surge the trigger's own operations.
	Before          *Summary          `json:"before"`
	During          *Summary          `json:"during"`
	After           *Summary          `json:"after"`
	Surge           *Summary          `json:"surge"`
	BystanderCauses map[string]uint64 `json:"bystander_miss_causes,omitempty"`
	Causes          map[string]uint64 `json:"miss_causes,omitempty"`
	SurgeCauses     map[string]uint64 `json:"surge_miss_causes,omitempty"`

	// Limit is there for a strike at the limit, whose shares are fixed and not gauged.
	Limit *AtLimit `json:"at_the_limit,omitempty"`
	// Gauged is the part of a free run's share with which the lookup servers still carried their capacity.
	Gauged float64 `json:"gauged_part"`
	// Shares, Refusals and Warnings are by the nodes' log and role.
	Shares    map[string]Share  `json:"shares"`
	Refusals  map[string]uint64 `json:"refusals,omitempty"`
	Warnings  map[string]uint64 `json:"warnings,omitempty"`
	Elections uint64            `json:"elections"`
	Moved     uint64            `json:"labels_moved"`
	// DiskWait is the part of the time in which some task of the whole machine waited for a disk.
	DiskWait float64 `json:"machine_disk_wait_share"`
}

// Share is the processor time of each node of one kind, and how much of it the busiest node used.
type Share struct {
	Cores  float64 `json:"cores"`
	Before float64 `json:"busy_before"`
	During float64 `json:"busy_during"`
	After  float64 `json:"busy_after"`
}

func overload(strikes []Strike) *Overload {
	if len(strikes) == 0 {
		return nil
	}
	o := &Overload{Strikes: strikes}
	for _, s := range strikes {
		o.WorstRecovery, o.BystandersMissed = max(o.WorstRecovery, s.Recovery), o.BystandersMissed+s.BystandersMissed
		o.StrikesFailed += min(len(s.Failures), 1)
	}
	return o
}

func (o *Overload) printStrikes(line printLine) {
	if o == nil {
		return
	}
	line("strikes", "%d of %d failed; worst recovery %.1f s; %d bystanders missed", o.StrikesFailed, len(o.Strikes), o.WorstRecovery, o.BystandersMissed)
	for _, s := range o.Strikes {
		line("", "%s", s.headline())
	}
}

func (s *Strike) headline() string {
	verdict := "ok"
	if len(s.Failures) > 0 {
		verdict = "FAILED: " + strings.Join(s.Failures, "; ")
	}
	if s.Limit != nil {
		return fmt.Sprintf("%-12s %s: %s", s.Trigger, s.Limit.headline(s), verdict)
	}
	return fmt.Sprintf("%-6s %-3s %-24s recovery %4.1f s, %d bystanders missed: %s", s.Phase, s.Log, s.Trigger, s.Recovery, s.BystandersMissed, verdict)
}

// String describes the strike in enough lines to show the cause of a failure.
func (s *Strike) String() string {
	const mostCauses = 7
	var b strings.Builder
	b.WriteString(s.headline())
	line := func(name, format string, args ...any) {
		fmt.Fprintf(&b, "\n    %-8s %s", name, fmt.Sprintf(format, args...))
	}
	line("trigger", "%.1f s from %.0f s %v, drained %.1f s later; %d elections; %d labels moved; the machine waited for disks %.0f%% of the time",
		s.Length, s.At, s.Victims, s.Drained, s.Elections, s.Moved, 100*s.DiskWait)
	line("before", "%s", s.Before.describe())
	line("during", "%s", s.During.describe())
	line("after", "%s", s.After.describe())
	if s.Surge.Lookups+s.Surge.Updates+s.Surge.Monitors > 0 {
		line("surge", "%s", s.Surge.describe())
	}
	var shares []string
	for _, kind := range slices.Sorted(maps.Keys(s.Shares)) {
		n := s.Shares[kind]
		shares = append(shares, fmt.Sprintf("%s %.0f/%.0f/%.0f%% of %.2f", kind, 100*n.Before, 100*n.During, 100*n.After, n.Cores))
	}
	if s.Limit != nil {
		s.Limit.print(line)
	} else {
		line("busy", "%s; lookup servers gauged at %.0f%% of a free run's share", strings.Join(shares, ", "), 100*s.Gauged)
	}
	commonest := func(name string, counts map[string]uint64) {
		for _, cause := range commonestFirst(counts)[:min(len(counts), mostCauses)] {
			line(name, "%d: %s", counts[cause], cause)
		}
	}
	commonest("MISSED", s.BystanderCauses)
	commonest("missed", s.Causes)
	commonest("in surge", s.SurgeCauses)
	commonest("counted", s.Refusals)
	commonest("warned", s.Warnings)
	return b.String()
}
