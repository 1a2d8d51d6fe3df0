package deploy

import (
	"net/url"
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/layout"
)

// addressBook tells a shared lookup server which log a request is for. The path /NAME always means the log of that name.
// Any other address must be one of exactly one log's URLs, since a phone takes another log's answer for a lie.
type addressBook struct {
	byPath map[string]string
	// byURL is keyed by host, port and path, and byName by host and path, since a pipeline's handshake names no port.
	// An address that several logs have maps to "".
	byURL, byName map[string]string
}

// newAddressBook also knows the URLs that logs once had, so that a shared server can take over the address of one log's own.
func newAddressBook(cluster *layout.Cluster, withdrawn map[string][]string) addressBook {
	b := addressBook{map[string]string{}, map[string]string{}, map[string]string{}}
	if len(cluster.Lookups) == 0 {
		return b
	}
	var current []string
	for _, l := range cluster.Logs {
		current = append(current, l.PhoneURLs()...)
	}
	for _, l := range cluster.Logs {
		b.byPath[layout.PathOf(l.Name)] = l.Name
		unclaimed := slices.DeleteFunc(slices.Clone(withdrawn[l.Name]), func(address string) bool { return slices.Contains(current, address) })
		for _, address := range slices.Concat(l.PhoneURLs(), unclaimed) {
			if u, err := url.Parse(address); err == nil {
				b.add(u, l.Name)
			}
		}
	}
	return b
}

func (b addressBook) add(u *url.URL, log string) {
	claim := func(book map[string]string, key string) {
		if other, taken := book[key]; !taken {
			book[key] = log
		} else if other != log {
			book[key] = ""
		}
	}
	claim(b.byURL, canonicalHost(u.Host)+u.EscapedPath())
	claim(b.byName, canonicalHost(u.Hostname())+u.EscapedPath())
	claim(b.byName, canonicalHost(u.Hostname())) // pipelines up to release 0.5.0 leave the path out
}

func canonicalHost(host string) string { return strings.TrimSuffix(strings.ToLower(host), ":443") }

func (b addressBook) logAt(host, path []byte, piped bool) string {
	if log, named := b.byPath[string(path)]; named {
		return log
	}
	if piped {
		return b.byName[canonicalHost(string(host))+string(path)]
	}
	return b.byURL[canonicalHost(string(host))+string(path)]
}

// LogAt names the log for which a shared lookup server answers at an address, or is empty. See gateway.Address.
func (f *Folder) LogAt(host, path []byte, piped bool) string {
	return f.config.Load().addresses.logAt(host, path, piped)
}

// checkPathIsOwn refuses a URL that a shared lookup server would take for another log's.
func (r *review) checkPathIsOwn(at place, log *LogSpec, address string) {
	u, err := url.Parse(baseURL(address))
	if err != nil || len(r.spec.Lookups) == 0 {
		return
	}
	for _, other := range r.spec.Logs {
		r.require(other == log || u.Path != layout.PathOf(other.Name), at, "the path of %q leads to log %q on a shared lookup server: give log %q another", address, other.Name, log.Name)
	}
}
