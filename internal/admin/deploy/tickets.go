package deploy

import (
	"path/filepath"

	"keyferry.example/keyferry/internal/layout"
)

// tickets holds the secret from which a log's servers derive the keys of TLS session tickets. They all
// have the same, so a phone resumes its session with any of them, and after a restart.
type tickets struct {
	Secret Secret `json:"secret"`
}

func (*tickets) format() string { return "keyferry tickets 1" }

// writeTickets derives the secret from the authority's key. Whoever holds it can pose as a server to
// a phone that resumes, so it has to change whenever the certificates are replaced after a theft.
func (d *deployment) writeTickets(folder string, id layout.Identity) error {
	if id.Role != layout.Replica && id.Role != layout.Lookup {
		return nil
	}
	secret := Options{Seed: []byte(d.secrets.Authority.Current)}.draw("tickets " + id.Log)
	return Save(filepath.Join(folder, ticketsFile), encode(&tickets{secret}))
}

// TicketSecret returns the secret that a log's servers share for TLS session tickets, or zeros.
func (f *Folder) TicketSecret() [32]byte { return f.config.Load().tickets.Secret }
