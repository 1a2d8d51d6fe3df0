package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/wire/textfile"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/archive"
)

const (
	bundleFormat   = "keyferry public 1"
	archiveTimeout = 20 * time.Second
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

// bundleFile is the layout of public.json.
type bundleFile struct {
	Format string
	Logs   []struct {
		Configuration []byte
		URLs          []string
	}
	Registrar, Archive, Authorities string
}

// ParseBundle reads the public.json that the keyferry command writes.
func ParseBundle(content []byte) (*Bundle, error) {
	b, err := parseBundle(bytes.TrimPrefix(content, []byte("\ufeff")))
	if err != nil {
		return nil, fmt.Errorf("client: the directory's public.json: %w", err)
	}
	return b, nil
}

func parseBundle(content []byte) (*Bundle, error) {
	var file bundleFile
	if err := textfile.UnmarshalJSON(content, &file); err != nil {
		return nil, err
	}
	if file.Format != bundleFormat {
		return nil, fmt.Errorf("its format is %q, and this program reads %q", file.Format, bundleFormat)
	}
	if len(file.Logs) == 0 {
		return nil, errors.New("it names no log")
	}
	first, err := kt.ParseConfiguration(file.Logs[0].Configuration)
	if err != nil {
		return nil, err
	}
	roots, err := rootsWith([]byte(file.Authorities))
	if err != nil {
		return nil, err
	}
	fetch, err := archiveAt(file.Archive, roots)
	if err != nil {
		return nil, err
	}
	urls := map[kt.Hash][]string{}
	var auditors [][]byte
	for _, log := range file.Logs[1:] {
		if config, err := kt.ParseConfiguration(log.Configuration); err == nil && config.Auditor != nil {
			auditors = append(auditors, config.Auditor.Key)
		}
		urls[digest(log.Configuration)] = log.URLs
	}
	return &Bundle{Roots: roots, Options: Options{
		Configuration: *first, Auditors: auditors, URLs: file.Logs[0].URLs, LaterURLs: urls, Archive: fetch, Registrar: file.Registrar,
		Transport: api.NewHTTPTransport(api.HTTPOptions{Roots: roots}),
	}}, nil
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
	return nil, errors.New(`it names no archive, so a retirement would strand this app: set archive = "https://..." in the cluster file, and run "keyferry init" again`)
}
