package site

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
)

func (s *Site) chooseTransport() {
	roots := s.Credentials().Roots()
	if s.access.NetHTTP {
		transport := api.NewHTTPTransport(api.HTTPOptions{Roots: roots, Plain: !s.access.Compact})
		s.options.Transport, s.hangUp = phone.Metered{Transport: transport}, transport.Close
		return
	}
	// In time either log takes all the load, so the one with fewer servers sets the demand.
	var demand phone.Demand
	for _, log := range s.Layout().Logs {
		if home, _ := s.replicas(log); len(home) > 0 {
			all, servers := s.access.Demand, float64(cmp.Or(len(log.Lookups), len(home)))
			demand = phone.Demand{
				Lookups: max(demand.Lookups, all.Lookups/servers), Updates: max(demand.Updates, all.Updates/servers),
				Sleepers: max(demand.Sleepers, all.Sleepers/servers),
			}
		}
	}
	s.edge = &phone.Transport{Roots: roots, Compact: s.access.Compact, Demand: demand}
	if s.access.Pipeline {
		s.edge.Pipeline()
	}
	s.options.Transport, s.hangUp = s.edge, s.edge.HangUp
}

// CountTops has the length of each top that the edge fetches passed to count. Call it before any lookup.
func (s *Site) CountTops(count func(bytes int)) {
	if s.edge != nil {
		s.edge.Tops = count
	}
}

func (s *Site) countLogs() {
	counter := &phone.LogCounter{Transport: s.options.Transport, Logs: map[string]int{}}
	for _, n := range s.Layout().Nodes() {
		counter.Logs[n.URL()] = max(slices.Index(s.Logs(), n.Log), 0)
	}
	s.options.Transport = counter
}

// replicas returns those that this generator usually asks, and those that it falls back on.
func (s *Site) replicas(log *layout.Log) (home, spare []*layout.Node) {
	if s.access.Scatter {
		return log.Replicas(), nil
	}
	return s.Router.Replicas(log)
}

// Near returns all the replicas of a log that this generator talks to. If each generator used
// them all, connections would grow with the square of the fleet.
func (s *Site) Near(log *layout.Log) []*layout.Node {
	home, spare := s.replicas(log)
	return slices.Concat(home, spare)
}

// NearURLs returns where phones reach the replicas that are Near.
func (s *Site) NearURLs(log *layout.Log) []string { return layout.URLs(s.Near(log)) }

// Connect opens the connections that the load will need. It returns the first failure, though
// a replica that is down need not stop a run.
func (s *Site) Connect() error {
	if s.edge == nil {
		return nil
	}
	var homes, spares []*layout.Node
	for _, log := range s.Layout().Logs {
		home, spare := s.replicas(log)
		if len(log.Lookups) > 0 { // phones then ask no replica
			home, spare = log.Lookups, nil
		}
		homes, spares = append(homes, home...), append(spares, spare...)
	}
	all := slices.Concat(homes, spares)
	return host.Each(host.OS{}, len(all), 32, func(i int) error { return s.edge.Connect(all[i].URL(), i >= len(homes)) })
}
