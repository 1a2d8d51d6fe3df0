package node

import (
	"net"
	"net/http"
	"slices"
	"strings"
)

const profilesPath = "/debug/pprof/"

// keepProfilesAt serves profiles only where a host's name leads, and on the machine's own loopback address. A listener for
// a name takes every interface, which probes may need, and one of those may be public. Any other address needs no such guard.
func keepProfilesAt(address string, all http.Handler) http.Handler {
	name, _, _ := net.SplitHostPort(address)
	if !takesEveryInterface(name) || name == "" {
		return all
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, profilesPath) && !arrivedAt(r, name) {
			http.Error(w, "profiles are served only at the address of "+name+", and at 127.0.0.1", http.StatusForbidden)
			return
		}
		all.ServeHTTP(w, r)
	})
}

func arrivedAt(r *http.Request, name string) bool {
	local, ok := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if !ok {
		return false
	} else if local.IP.Equal(net.IPv4(127, 0, 0, 1)) || local.IP.Equal(net.IPv6loopback) {
		return true
	}
	named, _ := lookUp(r.Context(), "ip", name) // a name that does not resolve leads nowhere
	return slices.ContainsFunc(named, local.IP.Equal)
}

// lookUp is replaced by tests.
var lookUp = net.DefaultResolver.LookupIP
