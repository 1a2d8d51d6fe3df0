package gateway

// crowdedShare is the part of the limit on searches from which they are taken to be queueing.
const crowdedShare = 4

// Crowded reports whether requests are queueing. It does so well before a search is refused.
func (g *Gateway) Crowded() bool {
	a := &g.admission
	return a.pressure.Load() > 0 || a.searches.Load() > a.maxSearches/crowdedShare
}
