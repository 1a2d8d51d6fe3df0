//go:build !nohttp

package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/url"
	"os"
	"runtime"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/peer/dial"
	"keyferry.example/keyferry/kt/archive"
)

// Open returns a device's client for the directory that a bundle describes. The bundle is the
// public.json that the keyferry command writes, built into the app. It goes on working through moves,
// retirements and changes of the certificate authority. Open makes no request.
//
// tokens is as [Options.Tokens]. To set other options, use [ParseBundle] and [New].
func Open(bundle []byte, storage Storage, tokens func(ctx context.Context, label []byte) (string, error)) (*Client, error) {
	b, err := ParseBundle(bundle)
	if err != nil {
		return nil, err
	}
	b.Options.Storage, b.Options.Tokens = storage, tokens
	return New(b.Options)
}

// Bundle is what a directory publishes for its apps.
type Bundle struct {
	// Options lack only Storage and Tokens.
	Options Options
	// Roots are the system's certificate authorities and the directory's own, for another Transport. One of
	// its own stops counting once a client with these Options has learnt that it was dropped.
	// A transport that keeps connections should be an [api.Forgetter].
	Roots *x509.CertPool
}

// ParseBundle reads the public.json that the keyferry command writes.
func ParseBundle(content []byte) (*Bundle, error) {
	file, err := parseBundle(content)
	if err != nil {
		return nil, bundleError(err)
	}
	current := new(currentAuthorities)
	roots, errRoots := rootsWith([]byte(file.Authorities), current.vouchFor)
	// The archive is not trusted, and must stay in reach to correct a list that has gone out of date.
	anyRoots, err := rootsWith([]byte(file.Authorities), nil)
	if err = cmp.Or(errRoots, err); err != nil {
		return nil, bundleError(err)
	}
	options := file.options()
	transport := api.NewHTTPTransport(api.HTTPOptions{Roots: roots})
	options.Transport, options.adopted, options.renew, current.changed = transport, current.adopt, current.renew, transport.Forget
	options.Archive, err = archiveAt(file.Archive, anyRoots)
	if err != nil {
		return nil, bundleError(err)
	}
	return &Bundle{Options: options, Roots: roots}, nil
}

func archiveAt(address string, roots *x509.CertPool) (archive.Fetch, error) {
	u, err := url.Parse(address)
	switch {
	case err != nil:
		return nil, err
	case u.Scheme == "file":
		return archive.FS(os.DirFS(u.Path)), nil
	case u.Scheme == "https", u.Scheme == "http":
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, IdleConnTimeout: time.Minute}
		if runtime.GOOS != "js" { // where a dialler would stop net/http from using the browser's fetch
			transport.DialContext = dial.Context
		}
		return api.FetchFrom(&http.Client{Transport: transport, Timeout: archiveTimeout}, address), nil
	}
	return nil, errNoArchive
}
