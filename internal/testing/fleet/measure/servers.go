package measure

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// Node is what one server used and did while operations were being scheduled.
type Node struct {
	Machine string  `json:"machine"`
	Log     string  `json:"log,omitempty"`
	Role    string  `json:"role"`
	CPU     float64 `json:"cpu_s"`
	RSS     int64   `json:"rss"` // at the end
	PeakRSS int64   `json:"peak_rss"`
	// Faults counts its major page faults, and Read the bytes that disks read for it.
	Faults int64 `json:"major_faults,omitempty"`
	Read   int64 `json:"disk_read,omitempty"`
	// Searches counts those that it answered, and Local those of them that took no call to another server.
	Searches uint64 `json:"searches,omitempty"`
	Local    uint64 `json:"searches_local,omitempty"`
	// Updates counts the writes that it took, and Questions the proofs that it made for owners and contacts who monitor.
	Updates   uint64 `json:"updates,omitempty"`
	Questions uint64 `json:"monitor_questions,omitempty"`
	// VoterReads counts the calls that a lookup server made to replicas for phones' reads.
	VoterReads uint64 `json:"voter_reads,omitempty"`
	Down       bool   `json:"down,omitempty"` // at the end
}

// CPUByKind adds up the nodes' processor time by their log and role.
func CPUByKind(nodes map[string]Node) map[string]float64 {
	used := map[string]float64{}
	for _, node := range nodes {
		used[strings.TrimSpace(node.Log+" "+node.Role)] += node.CPU
	}
	return used
}

// describeByKind divides each figure by per, and leaves out those that come to next to nothing.
func describeByKind(figures map[string]float64, per float64) string {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(figures)) {
		if n := ratio(figures[kind], per); n >= 0.05 {
			parts = append(parts, fmt.Sprintf("%s %.2f", kind, n))
		}
	}
	return strings.Join(parts, ", ")
}

func (r *Run) reportServers(report *Report) {
	var used Node
	machines := sum(r.Seconds, all).Use.Machines
	for _, node := range r.Nodes {
		used.CPU, used.Searches, used.Local = used.CPU+node.CPU, used.Searches+node.Searches, used.Local+node.Local
		if node.Role == "replica" {
			report.VoterUpdates, report.VoterQuestions = report.VoterUpdates+node.Updates, report.VoterQuestions+node.Questions
		} else {
			report.LookupQuestions += node.Questions
		}
	}
	report.VoterReads = voterReads(r.Nodes)
	report.Nodes, report.Machines = r.Nodes, each(machines, r.Length.Seconds())
	report.ServerCPU, report.ServerCores = ratio(used.CPU, 1), ratio(used.CPU, r.Length.Seconds())
	report.MachineCores, report.LocalShare = ratio(total(machines), r.Length.Seconds()), share(used.Local, used.Searches)
}

// voterReads counts the calls that replicas got for phones' reads. In a log with no lookup server, that is every read.
func voterReads(nodes map[string]Node) (calls uint64) {
	shielded := map[string]bool{}
	for _, node := range nodes {
		shielded[node.Log] = shielded[node.Log] || node.Role == "lookup"
	}
	for _, node := range nodes {
		if node.Role == "lookup" {
			calls += node.VoterReads
		} else if !shielded[node.Log] && !shielded[""] { // a shared lookup server names no log
			calls += node.Searches + node.Questions
		}
	}
	return calls
}

// share returns part/whole to four decimals, or zero if the whole is.
func share(part, whole uint64) float64 {
	return math.Round(1e4*float64(part)/float64(max(whole, 1))) / 1e4
}
