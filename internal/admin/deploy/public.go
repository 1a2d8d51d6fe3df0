package deploy

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
)

// ArchiveDir is where `retire` puts a log's archive unless told otherwise.
const ArchiveDir = "archive"

// Public is the bundle that a messenger builds into its app, and starts its client from.
type Public struct {
	// Logs are oldest first. A phone needs only the first, and learns of the others from it.
	Logs      []PublicLog `json:"logs"`
	Registrar string      `json:"registrar,omitempty"` // its URL
	Archive   string      `json:"archive,omitempty"`   // the URL of retired logs' files
	Edges     []string    `json:"edges,omitempty"`     // their URLs, under which each log has its name as a path
	// Regions says which of the URLs are in each region.
	Regions addresses.Regions `json:"regions,omitempty"`
	// AddressKey checks AddressesFile, which is of use if its revision is at least this one.
	AddressKey  []byte    `json:"address_key,omitempty"`
	Revision    uint64    `json:"revision,omitempty"`
	Authorities string    `json:"authorities"` // their certificates, as PEM
	Recovery    *Recovery `json:"recovery,omitempty"`
	Pins        []Pin     `json:"pins,omitempty"`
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
	p := d.manifest.public(d.authorities, d.addressKey().Public().(ed25519.PublicKey))
	// Phones that can reach only this machine can read the archive where `retire` puts it.
	folder, err := filepath.Abs(filepath.Join(d.dir, ArchiveDir))
	if p.Archive == "" && err == nil && !servesOtherMachines(d.manifest.Layout) {
		p.Archive = (&url.URL{Scheme: "file", Path: folder}).String()
	}
	return p
}

func (m *manifest) public(authorities, addressKey []byte) *Public {
	p := &Public{Archive: m.Archive, Authorities: string(authorities), Registrar: m.Layout.RegistrarURL(), Revision: m.Revision, AddressKey: addressKey}
	p.Edges, p.Regions = edgeURLs(m.Edges, ""), m.regions()
	for _, l := range m.Layout.Logs {
		p.Logs = append(p.Logs, PublicLog{l.Name, l.Configuration, l.PhoneURLs(), m.Withdrawn[l.Name], l.ClosingAuditor})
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

// Missing returns what the deployment lacks of the checklist in docs/deploy.md, and what that would cost.
// Most of it is built into an app, so it cannot be added for phones that already have one.
func (f *Folder) Missing() ([]string, error) {
	recovery, err := ReadRecovery(f.Dir)
	if err != nil {
		return nil, err
	}
	c, missing := f.config.Load(), []string{}
	require := func(present bool, format string, args ...any) {
		if !present {
			missing = append(missing, fmt.Sprintf(format, args...))
		}
	}
	require(c.Archive != "", "An archive URL. Without one, an app cannot follow a retirement or a recovery.")
	require(len(recovery.Keys) > 0, `Recovery keys. Without them, only a new release can take an app off a dead log. See "keyferry notice trust".`)
	require(c.Layout.Registrar != nil, "A registrar. Without one, no phone can say that it has finished with a log.")
	require(len(c.Accounts.Keys.Keys) > 0 || c.Accounts.KeysURL != "", "The account service's token keys. Without them, only the operator's tokens are accepted.")
	for _, log := range c.Layout.Logs {
		require(len(log.Witnesses) >= layout.EnoughWitnesses || len(log.Sequencers) == 0,
			"Three witnesses for the %s log. With none, nothing can tell that it was restored from a backup. With one or two, losing one stops updates.", log.Name)
	}
	return missing, nil
}
