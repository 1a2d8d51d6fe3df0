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
