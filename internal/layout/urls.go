package layout

import "slices"

// MaxURLs is the most that a successor's record names. It keeps the record small, since every phone fetches it.
const MaxURLs = 32

// URLs returns the nodes' own addresses for phones.
func URLs(nodes []*Node) []string {
	urls := make([]string, len(nodes))
	for i, n := range nodes {
		urls[i] = n.URL()
	}
	return urls
}

// PhoneURLs returns what apps are built with: the log's URLs, or else those of its entrances.
func (l *Log) PhoneURLs() []string { return l.urlsOr(l.Entrances()) }

// IntroducedURLs returns what the log's predecessor records of it.
func (l *Log) IntroducedURLs() []string {
	nodes := AcrossRegions(l.ReadTier())
	if len(nodes) == 0 {
		nodes = ReplicasOf(l.Sample(0, MaxURLs))
	}
	return l.urlsOr(nodes[:min(len(nodes), MaxURLs)])
}

// ValidURLs returns every URL at which a phone may call the log.
func (l *Log) ValidURLs() []string { return l.urlsOr(slices.Concat(l.Lookups, l.Replicas())) }

func (l *Log) urlsOr(nodes []*Node) []string {
	if len(l.URLs) > 0 {
		return l.URLs
	}
	return URLs(nodes)
}

// RegistrarURL returns where phones reach the registrar, or "" if there is none.
func (c *Cluster) RegistrarURL() string {
	if c.Registrar == nil || c.RegistrarFront != "" {
		return c.RegistrarFront
	}
	return c.Registrar.URL()
}
