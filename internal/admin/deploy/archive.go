package deploy

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/transport/peer/dial"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// archiveLimit bounds the fetch of one published file.
const archiveLimit = 5 * time.Second

// published reads the files at an archive's URL as a phone would, or those in a folder. Its connections end when they are idle.
func (f *Folder) published(place string) archive.Fetch {
	if u, err := url.Parse(place); err != nil || u.Scheme == "" {
		return archive.FS(os.DirFS(place))
	} else if u.Scheme == "file" {
		return archive.FS(os.DirFS(u.Path))
	}
	roots, _ := f.phoneRoots() // the handshake then says that it lacks an authority
	return api.FetchFrom(&http.Client{Timeout: archiveLimit, Transport: &http.Transport{
		DialContext: dial.Context, TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12},
		MaxIdleConnsPerHost: retire.ArchiveReaders, IdleConnTimeout: time.Second,
	}}, place)
}

// Archive reads the folder's own ArchiveDir. Only the operator who retired a log has its files there, so a log's file
// that the folder lacks is read from the cluster file's archive URL. The reader verifies it like any other.
func (f *Folder) Archive() archive.Fetch {
	own, place := archive.FS(os.DirFS(filepath.Join(f.Dir, ArchiveDir))), f.config.Load().Archive
	if place == "" {
		return own
	}
	published := f.published(place)
	return func(ctx context.Context, name string) ([]byte, error) {
		content, err := own(ctx, name)
		if ofLog := path.Dir(name) != "."; ofLog && errors.Is(err, fs.ErrNotExist) {
			return published(ctx, name)
		}
		return content, err
	}
}

// verifyArchive checks a log's index, and a proof through each of its tiles.
func (f *Folder) verifyArchive(ctx context.Context, place string, log *layout.Log) error {
	fetch := f.published(place)
	index, err := archive.Open(ctx, fetch, log.Config())
	if err != nil {
		return err
	}
	return retire.VerifyTiles(ctx, host.OS{}, fetch, chain.End{Log: log.ID(), Size: index.Final.Size, Root: index.Final.Root})
}

// PublishedEnds returns the ends in the notice at the archive's URL, or none if that cannot be read or nobody has signed it.
// Any key counts, since a folder that has missed the recovery may have missed its keys too. The result serves only to refuse a step.
func (f *Folder) PublishedEnds(ctx context.Context) []chain.End {
	place := f.config.Load().Archive
	if place == "" {
		return nil
	}
	for _, name := range archive.NoticeNames {
		file, _ := f.published(place)(ctx, name)
		notice, err := chain.ParseNotice(file)
		if err != nil { // no bytes are no notice, and the second file never comes without the first
			return nil
		}
		content, _ := notice.Content() // what parses can be encoded
		if slices.ContainsFunc(notice.Signatures, func(s chain.Signature) bool { return s.Approves(content) }) {
			return notice.Ends
		}
	}
	return nil
}

// ProbeArchive fails if the cluster file has an archive URL, and a log's index does not verify there.
func (f *Folder) ProbeArchive(ctx context.Context, log *layout.Log) error {
	place := f.config.Load().Archive
	if place == "" {
		return nil
	}
	_, err := archive.Open(ctx, f.published(place), log.Config())
	return err
}
