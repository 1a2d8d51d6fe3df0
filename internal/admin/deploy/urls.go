package deploy

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/kt"
)

// AddressesFile tells phones of URLs that changed after their app was built. It is published with the archives.
const AddressesFile = ArchiveDir + "/" + addresses.File

const maxURLLength = 255

// checkURLs finds the mistakes in the URLs that phones are given in place of the nodes' own.
func (r *review) checkURLs() {
	for i, l := range r.spec.Logs {
		at := logPlace(i).in("urls")
		r.require(len(l.URLs) <= layout.MaxURLs, at, "log %q has %d urls: it may have %d", l.Name, len(l.URLs), layout.MaxURLs)
		r.require(len(l.URLs) == 0 || len(l.Cells) > 0, at, "log %q has no cell to answer at its urls: remove them", l.Name)
		for _, address := range l.URLs {
			r.url(at, address)
			r.checkPathIsOwn(at, l, address)
		}
	}
	for _, m := range r.spec.Members() {
		at := m.at.in("url")
		if m.URL != "" && r.require(m.Role == layout.Registrar, at, "only the registrar has a url: give its log urls = [...] instead") {
			r.url(at, m.URL)
		}
	}
}

func (r *review) url(at place, address string) {
	u, err := url.Parse(address)
	valid := err == nil && strings.HasPrefix(address, "https://") && u.User == nil && !strings.ContainsAny(address, "?# ") &&
		(hostPattern.MatchString(u.Hostname()) || net.ParseIP(u.Hostname()) != nil) && len(address) <= maxURLLength
	if r.require(valid, at, `%q must be an https URL of at most %d bytes with no query, such as "https://keys.example/old"`, address, maxURLLength) {
		r.unique(at, "URL", baseURL(address))
	}
}

// baseURL returns the form to which a phone appends a request's path.
func baseURL(address string) string { return strings.TrimRight(address, "/") }

func baseURLs(addresses []string) (bases []string) {
	for _, address := range addresses {
		bases = append(bases, baseURL(address))
	}
	return bases
}

// publicHosts returns the names under which a node may be reached by phones, and by a balancer that
// checks its certificate.
func publicHosts(c *layout.Cluster, n *layout.Node) []string {
	if n.Public == "" {
		return nil
	}
	urls := []string{n.URL()}
	if n.Role == layout.Registrar {
		urls = append(urls, c.RegistrarURL())
	} else {
		urls = append(urls, frontURLs(c, n)...)
	}
	return hostsOf(urls)
}

// frontURLs returns the cluster file's urls of each log that a server answers for.
func frontURLs(c *layout.Cluster, server *layout.Node) (urls []string) {
	for _, l := range c.Logs {
		if l.Name == server.Log || server.IsShared() {
			urls = append(urls, l.URLs...)
		}
	}
	return urls
}

func hostsOf(urls []string) (hosts []string) {
	for _, address := range urls {
		u, err := url.Parse(address)
		if err == nil && !slices.Contains(hosts, u.Hostname()) {
			hosts = append(hosts, u.Hostname())
		}
	}
	return hosts
}

// withdrawn returns, by log, the URLs that phones may have been given and should no longer use.
func withdrawn(before *manifest, now *layout.Cluster) map[string][]string {
	if before.Layout == nil {
		return nil
	}
	gone := map[string][]string{}
	for _, l := range before.Layout.Logs {
		if now.Log(l.Name) == nil { // no phone was ever sent to it
			continue
		}
		valid := now.Log(l.Name).ValidURLs()
		urls := slices.DeleteFunc(slices.Concat(before.Withdrawn[l.Name], l.ValidURLs()), func(u string) bool { return slices.Contains(valid, u) })
		if len(urls) > 0 {
			gone[l.Name] = urls
		}
	}
	return gone
}

// addressKey signs the list of addresses. It is derived from keys that never change and that only
// secrets/ holds together, so an older deployment has it too, and a stolen node folder does not.
func (d *deployment) addressKey() ed25519.PrivateKey {
	first := d.secrets.Logs[d.manifest.Layout.Logs[0].Name]
	seed := sha256.Sum256(slices.Concat([]byte("keyferry address key"), new(first.endorsing())[:], first.VRF[:], d.secrets.Operator[:]))
	return ed25519.NewKeyFromSeed(seed[:])
}

// urls returns a list with no revision and no authorities.
func (m *manifest) urls() *addresses.List {
	list := &addresses.List{Registrar: m.Layout.RegistrarURL(), Regions: m.regions()}
	for _, l := range m.Layout.Logs {
		id := l.ID()
		list.Logs = append(list.Logs, addresses.Log{ID: id[:], URLs: l.PhoneURLs(), Withdrawn: m.Withdrawn[l.Name]})
	}
	return list
}

// listsAs reports whether m's list says the same as that of an earlier revision.
func (m *manifest) listsAs(before *manifest) bool {
	return sameJSON(m.urls(), before.urls()) && (before.Authorities == nil || slices.Equal(m.Authorities, before.Authorities))
}

func (m *manifest) addresses(authorities []byte) (*addresses.List, error) {
	list := m.urls()
	list.Revision = m.Revision
	certificates, _, err := parseAuthorities(authorities)
	for _, authority := range certificates {
		list.Authorities = append(list.Authorities, authority.RawSubjectPublicKeyInfo)
	}
	return list, err
}

func (d *deployment) writeAddresses() error {
	list, err := d.manifest.addresses(d.authorities)
	if err != nil {
		return err
	}
	var delegations []addresses.Delegation
	endorsers := map[kt.Hash]*kt.SigningKey{} // whichever log a recovery leads to, phones then ask for its word
	for _, l := range d.manifest.Layout.Logs[1:] {
		keys := d.secrets.Logs[l.Name]
		endorsers[l.ID()] = kt.NewSigningKey(l.Config().Suite, keys.endorsing())
		if keys.Delegate != nil {
			delegations = append(delegations, addresses.Delegation{Log: new(l.ID())[:], Key: endorsers[l.ID()].Public(), Signature: keys.Delegate.Signature})
		}
	}
	file, err := list.Sign(d.addressKey(), endorsers, delegations...)
	if err != nil {
		return err
	}
	return saveForWeb(filepath.Join(d.dir, AddressesFile), file)
}

func saveForWeb(path string, content []byte) error {
	if err := durable.Save(path, content); err != nil {
		return err
	}
	return errors.Join(os.Chmod(path, 0o644), os.Chmod(filepath.Dir(path), 0o755)) // copies keep the modes, and a web server must read them
}

// Origins returns those whose web pages may call the nodes.
func (f *Folder) Origins() []string { return f.config.Load().Origins }

// origins returns the cluster file's setting as browsers write it, since the two are compared as text.
func (r *review) origins() (origins []string) {
	for _, written := range r.spec.Origins {
		origin, valid := canonicalOrigin(written)
		r.require(valid, "origins", `%q is not an origin: write a scheme and an ASCII host, such as "https://chat.example", or "*" for all`, written)
		origins = append(origins, origin)
	}
	return origins
}

func canonicalOrigin(written string) (origin string, valid bool) {
	if written == "*" {
		return written, true
	}
	origin = strings.TrimSuffix(strings.ToLower(written), "/")
	u, err := url.Parse(origin)
	foreign := strings.ContainsFunc(origin, func(r rune) bool { return r == '*' || r > unicode.MaxASCII })
	if err != nil || foreign || u.Hostname() == "" || origin != u.Scheme+"://"+u.Host {
		return "", false
	}
	return strings.TrimSuffix(origin, map[string]string{"http": ":80", "https": ":443"}[u.Scheme]), true
}
