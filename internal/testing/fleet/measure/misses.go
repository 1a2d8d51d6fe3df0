package measure

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	// maxCauses bounds the distinct causes that a generator keeps for one second, or one window.
	maxCauses = 40
	// A period's text names mostCauses, the whole run's mostCausesInReport, and each cause mostServers. JSON has all.
	mostCauses, mostCausesInReport, mostServers = 3, 40, 3
)

// Misses counts missed operations by their cause, and then by the server that failed them, which is "" if unknown.
type Misses map[string]map[string]uint64

func (m *Misses) note(op *Sample) {
	cause := op.Kind.String() + ": " + op.Missed
	if (*m)[cause] == nil && len(*m) >= maxCauses {
		cause = op.Kind.String() + ": other"
	}
	m.add(cause, op.Server, 1)
}

func (m *Misses) add(cause, server string, n uint64) {
	if *m == nil {
		*m = Misses{}
	}
	if (*m)[cause] == nil {
		(*m)[cause] = map[string]uint64{}
	}
	(*m)[cause][server] += n
}

func (m *Misses) merge(other Misses) {
	for cause, servers := range other {
		for server, n := range servers {
			m.add(cause, server, n)
		}
	}
}

// byCause returns nil if there is no miss.
func (m Misses) byCause() map[string]uint64 {
	if len(m) == 0 {
		return nil
	}
	counts := map[string]uint64{}
	for cause, servers := range m {
		for _, n := range servers {
			counts[cause] += n
		}
	}
	return counts
}

// withServers returns the misses whose server is known.
func (m Misses) withServers() (known Misses) {
	for cause, servers := range m {
		for server, n := range servers {
			if server != "" {
				known.add(cause, server, n)
			}
		}
	}
	return known
}

// commonestFirst returns the keys of some counts.
func commonestFirst(counts map[string]uint64) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	})
}

// describeMisses returns a line for each of the commonest causes, and one for all the rest.
func (s *Summary) describeMisses(most int) (lines []string) {
	rest := s.Missed
	causes := commonestFirst(s.MissCauses)
	for _, cause := range causes[:min(len(causes), most)] {
		lines = append(lines, fmt.Sprintf("%d missed: %s%s", s.MissCauses[cause], cause, describeServers(s.MissServers[cause])))
		rest -= s.MissCauses[cause]
	}
	if len(causes) > most {
		lines = append(lines, fmt.Sprintf("%d missed for %d other causes", rest, len(causes)-most))
	}
	return lines
}

func describeServers(misses map[string]uint64) string {
	if len(misses) == 0 {
		return ""
	}
	var parts []string
	for _, server := range commonestFirst(misses)[:min(len(misses), mostServers)] {
		parts = append(parts, fmt.Sprint(server, " ", misses[server]))
	}
	if len(misses) > mostServers {
		parts = append(parts, fmt.Sprintf("and %d more servers", len(misses)-mostServers))
	}
	return " [" + strings.Join(parts, ", ") + "]"
}
