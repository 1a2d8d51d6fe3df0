package measure

import (
	"cmp"
	"maps"
	"slices"
)

// Stage is a stretch of a run with a load of its own.
type Stage struct {
	Span
	Name    string  `json:"name,omitempty"`
	Updates float64 `json:"updates_per_s"` // that were offered
}

// StageReport describes a stage, less any faults' periods.
type StageReport struct {
	Name    string  `json:"name,omitempty"`
	Offered float64 `json:"offered_updates_per_s"`
	At      float64 `json:"at_s"`
	*Period
}

// Growth is what each further version costs the servers that keep files.
type Growth struct {
	// Cost has the worst figure of any role.
	Cost
	Versions uint64          `json:"versions_added"`
	Rewrites int             `json:"rewrites"` // of every hot file
	ByRole   map[string]Cost `json:"growth_by_role"`
}

// Cost is what one version costs one voting cell, or one lookup server.
type Cost struct {
	// Memory is the slope of the live heap after the first rewrite, and MemoryError the standard error of that slope.
	Memory      float64 `json:"memory_bytes_per_version"`
	MemoryError float64 `json:"memory_bytes_per_version_error"`
	// Disk leaves out the values and the journal. Written includes both.
	Disk    float64 `json:"disk_bytes_per_version"`
	Written float64 `json:"written_bytes_per_version"`
	// Restart is how long a server that was killed under the load took to be ready again.
	Restart float64 `json:"restart_s"`
}

// Add notes one role's cost.
func (g *Growth) Add(role string, c Cost) {
	c = Cost{ratio(c.Memory, 1), ratio(c.MemoryError, 1), ratio(c.Disk, 1), ratio(c.Written, 1), ratio(c.Restart, 1)}
	if len(g.ByRole) == 0 || c.Memory > g.Memory {
		g.Memory, g.MemoryError = c.Memory, c.MemoryError
	}
	g.Disk, g.Written, g.Restart = max(g.Disk, c.Disk), max(g.Written, c.Written), max(g.Restart, c.Restart)
	g.ByRole = union(g.ByRole, map[string]Cost{role: c})
}

func (r *Run) reportStages(report *Report) {
	for _, s := range r.Stages {
		report.Stages = append(report.Stages, StageReport{s.Name, s.Updates, seconds(s.From), r.period(s.covers)})
	}
}

func (r *Report) printGrowth(line printLine) {
	for _, s := range r.Stages {
		line(cmp.Or(s.Name, "stage"), "from %.0f s, with %.0f updates/s offered", s.At, s.Offered)
		s.print(line, "")
	}
	if r.Growth == nil {
		return
	}
	line("growth", "%d versions, in which every hot file was rewritten %d times", r.Versions, r.Rewrites)
	for _, role := range slices.Sorted(maps.Keys(r.ByRole)) {
		c := r.ByRole[role]
		line("", "%s: for each version %.1f ± %.1f bytes of memory, %.0f of disk beyond its value, and %.0f written; restarted in %.1f s",
			role, c.Memory, c.MemoryError, c.Disk, c.Written, c.Restart)
	}
}
