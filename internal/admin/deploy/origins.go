package deploy

import (
	"net/url"
	"strings"
	"unicode"
)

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
