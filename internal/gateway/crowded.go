package gateway

// Crowded reports whether searches are close to being refused. A lower mark would be reached
// by those that only wait for mates, with processors to spare.
func (g *Gateway) Crowded() bool {
	a := &g.admission
	return a.pressure.Load() >= backgroundShed || a.searches.Load() > a.maxSearches*3/4
}
