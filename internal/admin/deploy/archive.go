package deploy

import (
	"context"
	"crypto/tls"
	"net/http"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/peer/dial"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// archiveLimit bounds the fetch of one published file.
const archiveLimit = 5 * time.Second

// published reads the files at an archive's URL, as a phone would.
func (f *Folder) published(url string) archive.Fetch {
	return func(ctx context.Context, name string) ([]byte, error) {
		roots, err := f.phoneRoots()
		if err != nil {
			return nil, err
		}
		transport := &http.Transport{DialContext: dial.Context, TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}}
		defer transport.CloseIdleConnections()
		return api.FetchFrom(&http.Client{Transport: transport, Timeout: archiveLimit}, url)(ctx, name)
	}
}

// PublishedEnds returns the ends in the notice at the archive's URL, or none if that cannot be read. It checks no signature,
// since a folder that has missed the recovery may have missed its keys too. The result serves only to refuse a step.
func (f *Folder) PublishedEnds(ctx context.Context) []chain.End {
	var latest Recovery
	if url := f.config.Load().Archive; url != "" {
		latest.Notice, _ = f.published(url)(ctx, archive.NoticeName)
	}
	return latest.Ends()
}
