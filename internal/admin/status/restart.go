package status

import (
	"cmp"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// RestartRisks returns a function that says why some processes should not be stopped together now, or gives "" if they can be.
//
// A stop is safe if the other nodes of the same roles are enough without them, and they could start again. Otherwise the state of the named processes does not
// matter, since one that has not answered may be working all the same.
func (r *Report) RestartRisks(cluster *layout.Cluster) func(processes ...string) string {
	nodes, shortages := r.byName(), map[string]func(func(*layout.Node) bool) []layout.Shortage{}
	for _, l := range r.Logs {
		of := *cluster.Log(l.Name)
		if l.Sealed {
			of.Sequencers = nil
		}
		shortages[l.Name] = of.Shortages()
	}
	return func(processes ...string) string {
		for _, n := range r.Nodes {
			if n.Log == "" || !slices.Contains(processes, n.Name) && !slices.Contains(processes, n.Server) {
				continue
			}
			if n.lacksSigner() {
				return n.Name + " could not start again, since its signer fails"
			}
			l := r.Log(n.Log)
			stays := func(other *layout.Node) bool {
				return !slices.Contains(processes, other.Process()) && l.canRelyOn(nodes[other.Name])
			}
			for _, s := range shortages[n.Log](stays) {
				if s.Of.IsMetBy(cluster.Log(n.Log), n.Name, n.Role) {
					return describeRisk(n.Log, s)
				}
			}
		}
		return ""
	}
}

func (n *Node) lacksSigner() bool { return n.Usage != nil && n.Usage.LacksSigner }

// canRelyOn reports whether a node does its part in the log now.
func (l *Log) canRelyOn(n *Node) bool {
	seated := func(w protocol.WitnessStanding) bool { return w.Name == n.Name && w.Standing == protocol.Seated }
	return n.State == "ready" && n.Waits() == "" && n.Lag <= lagLimit && !n.Voteless && (n.Role != layout.Witness || slices.ContainsFunc(l.Witnesses, seated))
}

func describeRisk(log string, s layout.Shortage) string {
	switch s.Of {
	case layout.NeedCopies:
		return fmt.Sprintf("some labels of the %s log would have no ready replica", log)
	case layout.NeedLookups:
		return fmt.Sprintf("some labels of the %s log would have no ready lookup server", log)
	case layout.NeedLookupCells:
		return fmt.Sprintf("some labels of the %s log would have no ready replica in a lookup cell", log)
	default:
		return fmt.Sprintf("the %s log would have %d of its %d %s, and updates need %d", log, s.Left, s.All, s.Of, s.Least)
	}
}

// Region counts one region's nodes, in which each instance of a shared lookup server is one.
type Region struct {
	Name  string   `json:"name"`
	Nodes int      `json:"nodes"`
	Ready int      `json:"ready"`
	Leads []string `json:"leads,omitempty"` // the logs whose leader is there
}

// noteRegionsAndRisks fills in what follows from all the nodes' answers together.
func (r *Report) noteRegionsAndRisks(cluster *layout.Cluster) {
	risk, regions := r.RestartRisks(cluster), map[string]*Region{}
	for _, name := range cluster.Regions() {
		regions[name] = &Region{Name: name}
		r.Regions = append(r.Regions, regions[name])
	}
	for _, n := range r.Nodes {
		n.RestartRisk = risk(cmp.Or(n.Server, n.Name))
		region := regions[n.Region]
		if region == nil {
			continue
		}
		if region.Nodes++; n.State == "ready" {
			region.Ready++
		}
		if n.Leader {
			region.Leads = append(region.Leads, n.Log)
		}
	}
}
