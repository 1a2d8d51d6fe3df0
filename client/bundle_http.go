//go:build !nohttp

package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http"
	"net/url"
	"os"
	"time"

	"keyferry.example/keyferry/api"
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
	// Roots are the system's certificate authorities and the directory's own, for another Transport.
	Roots *x509.CertPool
}

// ParseBundle reads the public.json that the keyferry command writes.
func ParseBundle(content []byte) (*Bundle, error) {
	file, err := parseBundle(content)
	if err != nil {
		return nil, bundleError(err)
	}
	roots, err := rootsWith([]byte(file.Authorities))
	if err != nil {
		return nil, bundleError(err)
	}
	options := file.options()
	options.Transport = api.NewHTTPTransport(api.HTTPOptions{Roots: roots})
	options.Archive, err = archiveAt(file.Archive, roots)
	if err != nil {
		return nil, bundleError(err)
	}
	return &Bundle{Options: options, Roots: roots}, nil
}

// rootsWith keeps the system's authorities, since a replica or the archive may show a public certificate.
func rootsWith(authorities []byte) (*x509.CertPool, error) {
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	block, rest := pem.Decode(authorities)
	if block == nil {
		return nil, errors.New("it names no certificate authority")
	}
	for ; block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		// Those made up to release 0.2.0 allow no authority below them, which their successor is.
		authority.MaxPathLen, authority.MaxPathLenZero = -1, false
		roots.AddCert(authority)
	}
	return roots, nil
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
		return api.FetchFrom(&http.Client{Transport: transport, Timeout: archiveTimeout}, address), nil
	}
	return nil, errNoArchive
}
