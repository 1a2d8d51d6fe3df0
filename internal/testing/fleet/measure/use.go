package measure

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// Use is what the servers used in some seconds. Processor time is in seconds.
type Use struct {
	// Kinds has that of the nodes' processes, by their log and role.
	Kinds Figures `json:"kinds,omitempty"`
	// Machines has everything that ran on each of their machines.
	Machines Figures `json:"machines,omitempty"`
	// These have each machine's other parts of a [Spent].
	Kernel   Figures `json:"kernel,omitempty"`
	Stolen   Figures `json:"stolen,omitempty"`
	DiskWait Figures `json:"disk_wait,omitempty"`
	Idle     Figures `json:"idle,omitempty"`
	// Faults and Read have the major page faults of each machine's nodes, and the megabytes that disks read for them.
	Faults Figures `json:"faults,omitempty"`
	Read   Figures `json:"read,omitempty"`
	// Available has the fewest megabytes of memory that each machine had free, or only caching files.
	Available Figures `json:"available,omitempty"`
	// Hops counts the searches that a server answered only with a call to another, and VoterCalls the lookup servers' reads from replicas.
	Hops       float64 `json:"hops,omitempty"`
	VoterCalls float64 `json:"voter_calls,omitempty"`
	// Generators is the time of the generators' own machines.
	Generators Spent `json:"generators,omitzero"`
}

// Figures has a number for each machine, or each kind of node.
type Figures map[string]float64

// add adds a multiple of another's sums.
func (u *Use) add(other Use, times float64) {
	addTo(&u.Kinds, other.Kinds, times)
	addTo(&u.Machines, other.Machines, times)
	addTo(&u.Kernel, other.Kernel, times)
	addTo(&u.Stolen, other.Stolen, times)
	addTo(&u.DiskWait, other.DiskWait, times)
	addTo(&u.Idle, other.Idle, times)
	addTo(&u.Faults, other.Faults, times)
	addTo(&u.Read, other.Read, times)
	u.Generators = u.Generators.Plus(other.Generators, times)
	u.Hops += times * other.Hops
	u.VoterCalls += times * other.VoterCalls
}

// Spend adds to a machine's time.
func (u *Use) Spend(machine string, s Spent) {
	of := func(seconds float64) Figures { return Figures{machine: seconds} }
	u.add(Use{Machines: of(s.Busy), Kernel: of(s.Kernel), Stolen: of(s.Stolen), DiskWait: of(s.DiskWait), Idle: of(s.Idle)}, 1)
}

func (u *Use) spent(machine string) Spent {
	return Spent{u.Machines[machine], u.Kernel[machine], u.Stolen[machine], u.DiskWait[machine], u.Idle[machine]}
}

func (u *Use) merge(other Use) {
	u.add(other, 1)
	for machine, available := range other.Available {
		if u.Available == nil {
			u.Available = map[string]float64{}
		}
		u.Available[machine] = min(cmp.Or(u.Available[machine], available), available)
	}
}

// Since returns what has been used since an earlier reading, to the millisecond.
func (u Use) Since(earlier Use) (added Use) {
	added.merge(u)
	added.add(earlier, -1)
	return added
}

// addTo adds a multiple of each figure to a sum.
func addTo(sum *Figures, figures map[string]float64, times float64) {
	if *sum == nil && len(figures) > 0 {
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
	Cores map[string]float64 `json:"server_cores"`
	Roles
	MachineCores float64 `json:"server_machine_cores"`
}

// Roles says how each role's machines spent some time.
type Roles struct {
	Machines   map[string]Machines `json:"role_machines,omitempty"`
	Generators Spent               `json:"generator_machines,omitzero"`
}

// Machines describes those of one role.
type Machines struct {
	Count int `json:"count"`
	Spent
	Busiest float64 `json:"busiest_cores"`
	Faults  float64 `json:"major_faults_per_s"`
	Read    float64 `json:"disk_read_mb_per_s"`
	// Available is the least memory that any of them had free, or only caching files.
	Available float64 `json:"least_available_mb"`
}

// Per returns the use in one of so many seconds.
func (u Use) Per(seconds float64) (rate Use) {
	rate.add(u, 1/seconds)
	rate.Available = u.Available
	return rate
}

// byRole describes the machines of the given nodes, over so many seconds.
func (u *Use) byRole(nodes map[string]Node, seconds float64) Roles {
	roles := map[string]Machines{}
	for name, cores := range each(u.Machines, seconds) {
		role := roleOf(nodes, name)
		m := roles[role]
		plus := func(rate float64, figures map[string]float64) float64 { return ratio(rate+figures[name]/seconds, 1) }
		available := cmp.Or(u.Available[name], m.Available) // a machine that is down tells nothing
		roles[role] = Machines{
			Count: m.Count + 1, Spent: m.Plus(u.spent(name), 1/seconds), Busiest: max(m.Busiest, cores),
			Faults: plus(m.Faults, u.Faults), Read: plus(m.Read, u.Read),
			Available: min(cmp.Or(m.Available, available), available),
		}
	}
	return Roles{roles, Spent{}.Plus(u.Generators, 1/seconds)}
}

// lines returns one for each role.
func (r Roles) lines() (lines []string) {
	for _, role := range slices.Sorted(maps.Keys(r.Machines)) {
		m := r.Machines[role]
		lines = append(lines, fmt.Sprintf("%s: %.1f cores on %d (busiest %.1f; %s); %.0f major faults/s, %.0f MB/s read; least available %.1f GB",
			role, m.Busy, m.Count, m.Busiest, m.shares(), m.Faults, m.Read, m.Available/1000))
	}
	if r.Generators.Total() > 0 {
		lines = append(lines, fmt.Sprintf("generators: %.1f cores (%s)", r.Generators.Busy, r.Generators.shares()))
	}
	return lines
}

// period describes the seconds that keep accepts, less those of faults. It is nil if there are none.
func (r *Run) period(keep func(int) bool) *Period {
	calm := r.outsideFaults(keep)
	p, s := &Period{Summary: *r.summary(calm)}, sum(r.Seconds, calm)
	if p.Seconds == 0 {
		return nil
	}
	p.Searches = each(map[string]float64{"old": float64(s.Searches[0]), "new": float64(s.Searches[1])}, float64(p.Lookups))
	p.Cores, p.MachineCores = each(s.Use.Kinds, p.Seconds), ratio(total(s.Use.Machines), p.Seconds)
	p.Roles = s.Use.byRole(r.Nodes, p.Seconds)
	return p
}

// roleOf names a machine after the weightiest role on it, and the logs that it has that role for.
func roleOf(nodes map[string]Node, machine string) string {
	for _, role := range []string{"lookup", "replica", "auditor", "sequencer"} {
		logs := map[string]bool{}
		for _, node := range nodes {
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
