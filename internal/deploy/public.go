package deploy

import (
	"keyferry.example/keyferry/internal/layout"
)

// Public is what a messenger builds into its app.
type Public struct {
	// Logs are oldest first. A phone needs only the first, and learns of the others from it.
	Logs        []PublicLog `json:"logs"`
	Registrar   string      `json:"registrar,omitempty"` // its URL
	Authorities string      `json:"authorities"`         // their certificates, as PEM
}

// PublicLog is one log as phones see it.
type PublicLog struct {
	Name          string   `json:"name"`
	Configuration []byte   `json:"configuration"` // in the draft's encoding
	URLs          []string `json:"urls"`
}

func (*Public) format() string { return "keyferry public 1" }

// ReadPublic reads a PublicFile.
func ReadPublic(path string) (*Public, error) {
	p := new(Public)
	return p, load(path, p)
}

func newPublic(c *layout.Cluster, authorities []byte) *Public {
	p := &Public{Authorities: string(authorities)}
	for _, l := range c.Logs {
		p.Logs = append(p.Logs, PublicLog{l.Name, l.Configuration, urls(l)})
	}
	if c.Registrar != nil {
		p.Registrar = c.Registrar.URL()
	}
	return p
}

func urls(l *layout.Log) []string {
	urls := []string{}
	for _, n := range l.Replicas() {
		urls = append(urls, n.URL())
	}
	return urls
}
