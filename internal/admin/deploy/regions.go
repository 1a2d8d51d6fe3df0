package deploy

import (
	"fmt"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
)

// checkRegions wants a region for every node or for none, since a node without one would be a region by itself.
// An auditor needs none, because another organisation runs it.
func (r *review) checkRegions() {
	members := r.spec.Members()
	named := slices.ContainsFunc(members, func(m Member) bool { return m.Region != "" })
	for _, m := range members {
		at := m.at.in("region")
		if m.Region == "" {
			r.require(!named || m.Role == layout.Auditor, at, `%s %q needs region = "...", since other nodes have one`, m.Role, m.Name)
		} else {
			r.require(namePattern.MatchString(m.Region), at, "the region %q must be at most 63 lower-case letters, digits and inner hyphens", m.Region)
		}
	}
	for i, l := range r.spec.Logs {
		for j, cell := range l.Cells {
			split := slices.ContainsFunc(cell.Replicas, func(n *NodeSpec) bool { return n.Region != cell.Replicas[0].Region })
			r.require(!split, logPlace(i).in("cell").in(j).in("replicas"),
				"cell %q is in more than one region, so each of its proofs would cross between them: give each region a cell of its own", cell.Name)
		}
	}
	for i, e := range r.spec.Edges {
		served := slices.ContainsFunc(members, func(m Member) bool { return m.Region == e.Region })
		r.require(e.Region == "" || served, place("edges").in(i).in("region"), "no node is in the region %q: name the nearest that has servers", e.Region)
	}
}

// regions returns the addresses for phones in each region, or nil if there is none. A log's own urls belong to no region.
func (m *manifest) regions() (regions addresses.Regions) {
	add := func(region, url string) {
		if region == "" || slices.Contains(regions[region], url) {
			return
		}
		if regions == nil {
			regions = addresses.Regions{}
		}
		regions[region] = append(regions[region], url)
	}
	for _, e := range m.Edges {
		add(e.Region, e.PhoneURL())
	}
	for _, l := range m.Layout.Logs {
		if len(l.URLs) == 0 {
			for _, n := range l.Entrances() {
				add(n.Region, "https://"+n.Public)
			}
		}
	}
	return regions
}

// CheckEdgeRegion fails unless an edge's region is one of the cluster's, or both have none.
func (f *Folder) CheckEdgeRegion(region string) error {
	switch regions := f.Layout().Regions(); {
	case len(regions) == 0 && region != "":
		return fmt.Errorf("the cluster file names no regions, so an edge cannot be in %q", region)
	case len(regions) > 0 && !slices.Contains(regions, region):
		return fmt.Errorf("give --region, with the one that the edge is in or nearest to: %s", strings.Join(regions, ", "))
	}
	return nil
}

// RegionRisks has a sentence for each thing that a log would lack after the loss of one region, with what to add.
func RegionRisks(c *layout.Cluster, edges []*EdgeSpec) (risks []string) {
	for _, l := range c.Logs {
		shortages := l.Shortages()
		for _, region := range c.Regions() {
			for _, s := range shortages(func(n *layout.Node) bool { return n.Region != region }) {
				risks = append(risks, fmt.Sprintf("Losing %s would stop the %s log's %s", region, l.Name, describeShortage(s)))
			}
		}
	}
	if len(edges) > 0 && edges[0].Region != "" && !slices.ContainsFunc(edges, func(e *EdgeSpec) bool { return e.Region != edges[0].Region }) {
		risks = append(risks, fmt.Sprintf("Losing %s would leave phones with no edge. Add one in another region.", edges[0].Region))
	}
	return risks
}

func describeShortage(s layout.Shortage) string {
	updates := fmt.Sprintf("updates, since it has %d of the %d %s.", s.All-s.Left, s.All, s.Of)
	switch s.Of {
	case layout.NeedCopies:
		return "service for good, since it has every cell. Add a cell in another region."
	case layout.NeedLookups:
		return "lookups, since it has every lookup server. Add some in another region."
	case layout.NeedLookupCells:
		return "lookups, since it has every lookup cell. Add one in another region."
	case layout.NeedSequencers: // their number is fixed
		if s.All == 1 {
			return updates + " Only a new log can have more."
		}
		return fmt.Sprintf("%s Move %d elsewhere, keeping the names, so that each region has under half.", updates, s.Least-s.Left)
	default:
		return fmt.Sprintf("%s Add %d elsewhere, so that each region has under half.", updates, s.All-2*s.Left+1)
	}
}
