package deploy

import (
	"crypto/ed25519"
	"net"
	"net/url"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/internal/layout"
)

// ArchiveDir is where `retire` puts a log's archive unless told otherwise.
const ArchiveDir = "archive"

// Public is the bundle that a messenger builds into its app, and starts its client from.
type Public struct {
	// Logs are oldest first. A phone needs only the first, and learns of the others from it.
	Logs      []PublicLog `json:"logs"`
	Registrar string      `json:"registrar,omitempty"` // its URL
	Archive   string      `json:"archive,omitempty"`   // the URL of retired logs' files
	// AddressKey checks AddressesFile, which is of use if its revision is at least this one.
	AddressKey  []byte    `json:"address_key,omitempty"`
	Revision    uint64    `json:"revision,omitempty"`
	Authorities string    `json:"authorities"` // their certificates, as PEM
	Recovery    *Recovery `json:"recovery,omitempty"`
}

// PublicLog is one log as phones see it.
type PublicLog struct {
	Name          string   `json:"name"`
	Configuration []byte   `json:"configuration"` // in the draft's encoding
	URLs          []string `json:"urls"`
	// Withdrawn are the URLs that it once had. Its predecessor's record of it may name them for good.
	Withdrawn []string `json:"withdrawn,omitempty"`
	// ClosingAuditor is the public key of the auditor on whose word phones may close the log.
	ClosingAuditor []byte `json:"closing_auditor,omitempty"`
}

func (*Public) format() string { return "keyferry public 1" }

// ReadPublic reads a PublicFile.
func ReadPublic(path string) (*Public, error) {
	p := new(Public)
	return p, load(path, p)
}

func (d *deployment) public() *Public {
	c := d.manifest.Layout
	p := &Public{Archive: d.manifest.Archive, Authorities: string(d.authorities), Registrar: c.RegistrarURL(), Revision: d.manifest.Revision}
	p.AddressKey = d.addressKey().Public().(ed25519.PublicKey)
	// Phones that can reach only this machine can read the archive where `retire` puts it.
	folder, err := filepath.Abs(filepath.Join(d.dir, ArchiveDir))
	if p.Archive == "" && err == nil && !servesOtherMachines(c) {
		p.Archive = (&url.URL{Scheme: "file", Path: folder}).String()
	}
	for _, l := range c.Logs {
		p.Logs = append(p.Logs, PublicLog{l.Name, l.Configuration, l.PhoneURLs(), d.manifest.Withdrawn[l.Name], l.ClosingAuditor})
	}
	return p
}

func servesOtherMachines(c *layout.Cluster) bool {
	remote := func(host string) bool { return host != "localhost" && !net.ParseIP(host).IsLoopback() }
	return slices.ContainsFunc(c.Nodes(), func(n *layout.Node) bool { return slices.ContainsFunc(publicHosts(c, n), remote) })
}

// archiveURL returns the cluster file's setting, to which a phone appends the names of files.
func (r *review) archiveURL() string {
	u, err := url.Parse(r.spec.Archive)
	valid := err == nil && (u.Scheme == "https" || u.Scheme == "http") && u.Host != "" && u.RawQuery == "" && u.Fragment == ""
	r.require(valid || r.spec.Archive == "", "archive", `archive must be the URL of a folder, such as "https://static.example/keys"`)
	return r.spec.Archive
}
