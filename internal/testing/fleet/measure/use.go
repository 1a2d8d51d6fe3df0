package measure

import (
	"maps"
	"math"
	"slices"
	"strings"
)

// Use is what the servers used in some seconds, in seconds of processor time.
type Use struct {
	// Kinds has that of the nodes' processes, by their log and role.
	Kinds map[string]float64 `json:"kinds,omitempty"`
	// Machines has everything that ran on each of their machines.
	Machines map[string]float64 `json:"machines,omitempty"`
}

func (u *Use) merge(other Use) {
	addTo(&u.Kinds, other.Kinds, 1)
	addTo(&u.Machines, other.Machines, 1)
}

// Since returns what has been used since an earlier reading, to the millisecond.
func (u Use) Since(earlier Use) (added Use) {
	added.merge(u)
	addTo(&added.Kinds, earlier.Kinds, -1)
	addTo(&added.Machines, earlier.Machines, -1)
	return added
}

// addTo adds a multiple of each figure to a sum.
func addTo(sum *map[string]float64, figures map[string]float64, times float64) {
	if *sum == nil {
		*sum = map[string]float64{}
	}
	for name, n := range figures {
		(*sum)[name] = math.Round(1000*((*sum)[name]+times*n)) / 1000
	}
}

func total(figures map[string]float64) (sum float64) {
	for _, n := range figures {
		sum += n
	}
	return sum
}

// each divides every figure by per.
func each(figures map[string]float64, per float64) map[string]float64 {
	divided := map[string]float64{}
	for name, n := range figures {
		divided[name] = ratio(n, per)
	}
	return divided
}

// Period is a Summary with what the servers used meanwhile.
type Period struct {
	Summary
	// Searches is how many each log was sent for a lookup, hedges and the directory's own records included.
	Searches map[string]float64 `json:"searches_per_lookup"`
	// Cores is by the nodes' log and role, and Machines by the role of their machines.
	Cores        map[string]float64  `json:"server_cores"`
	Machines     map[string]Machines `json:"role_machines"`
	MachineCores float64             `json:"server_machine_cores"`
}

// Machines describes those of one role.
type Machines struct {
	Count   int     `json:"count"`
	Cores   float64 `json:"busy_cores"`
	Busiest float64 `json:"busiest_cores"`
}

// period describes the seconds that keep accepts, less those of faults. It is nil if there are none.
func (r *Run) period(keep func(int) bool) *Period {
	faulty := r.during(anyFault)
	calm := func(i int) bool { return keep(i) && !faulty(i) }
	p, s := &Period{Summary: *r.summary(calm), Machines: map[string]Machines{}}, sum(r.Seconds, calm)
	if p.Seconds == 0 {
		return nil
	}
	p.Searches = each(map[string]float64{"old": float64(s.Searches[0]), "new": float64(s.Searches[1])}, float64(p.Lookups))
	p.Cores, p.MachineCores = each(s.Use.Kinds, p.Seconds), ratio(total(s.Use.Machines), p.Seconds)
	for name, cores := range each(s.Use.Machines, p.Seconds) {
		role := r.roleOf(name)
		m := p.Machines[role]
		p.Machines[role] = Machines{m.Count + 1, ratio(m.Cores+cores, 1), max(m.Busiest, cores)}
	}
	return p
}

// roleOf names a machine after the weightiest role on it, and the logs that it has that role for.
func (r *Run) roleOf(machine string) string {
	for _, role := range []string{"lookup", "replica", "auditor", "sequencer"} {
		logs := map[string]bool{}
		for _, node := range r.Nodes {
			if node.Machine == machine && node.Role == role {
				logs[node.Log] = true
			}
		}
		if len(logs) > 0 {
			return strings.TrimSpace(strings.Join(slices.Sorted(maps.Keys(logs)), "+") + " " + role)
		}
	}
	return "other"
}
