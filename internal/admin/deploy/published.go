package deploy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keyferry.example/keyferry/internal/platform/wire/addresses"
	"keyferry.example/keyferry/kt/archive"
	"keyferry.example/keyferry/kt/chain"
)

// A folder is current once it has the latest config/, but its other files may be from any earlier day. Phones follow
// whatever is published or shipped, so a command that says to do either leaves no file there that would take them back.

// TidyArchive makes ArchiveDir safe to copy over the published one.
func (f *Folder) TidyArchive() error {
	lock, err := lockFolder(f.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	var m manifest
	if err := load(filepath.Join(f.Dir, manifestFile), &m); err != nil {
		return err
	}
	return m.tidyArchive(f.Dir)
}

func (m *manifest) tidyArchive(dir string) error {
	return cmp.Or(m.dropOutdatedAddresses(dir), renewNotice(dir, m.Recovery))
}

// dropOutdatedAddresses removes a list that a later revision has changed, since only the secrets can sign another.
func (m *manifest) dropOutdatedAddresses(dir string) error {
	path := filepath.Join(dir, AddressesFile)
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	authorities, errAuthorities := os.ReadFile(filepath.Join(dir, authoritiesFile))
	want, errWant := m.addresses(authorities)
	if err := cmp.Or(err, errAuthorities, errWant); err != nil {
		return err
	}
	if held, err := addresses.Peek(file); err == nil {
		if m.Authorities == nil { // release 0.4.0 made this revision, and listed none
			want.Authorities = held.Authorities
		}
		if want.Revision = held.Revision; held.Revision >= m.Revision || held.Revision >= m.Listed && sameJSON(held, want) {
			return nil
		}
	}
	return cmp.Or(os.Remove(path), flushPath(filepath.Dir(path)))
}

// renewNotice replaces a notice by the latest, or by itself with more signatures. It adds none, since a notice must follow its logs' archives.
func renewNotice(dir string, r *Recovery) error {
	if _, err := os.Stat(filepath.Join(dir, ArchiveDir, archive.NoticeName)); r == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var files []archive.File
	if latest, err := chain.ParseNotice(r.Notice); err == nil {
		files, _ = archive.NoticeFiles(latest) // what parses can be encoded
	}
	for _, file := range files {
		path := filepath.Join(dir, ArchiveDir, file.Name)
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if supersedes(file.Content, content) {
			if err := saveForWeb(path, file.Content); err != nil {
				return err
			}
		}
	}
	return nil
}

// supersedes reports whether an encoded notice is later than another, or has more signatures, or alone is a notice.
func supersedes(encoded, other []byte) bool {
	latest, errLatest := chain.ParseNotice(encoded)
	held, errHeld := chain.ParseNotice(other)
	return errLatest == nil && (errHeld != nil || cmp.Or(cmp.Compare(held.Number, latest.Number), len(held.Signatures)-len(latest.Signatures)) < 0)
}

// latestPublic returns the folder's PublicFile, with whatever later revisions have changed.
func (m *manifest) latestPublic(dir string) (*Public, error) {
	held, err := m.readOwnPublic(filepath.Join(dir, PublicFile))
	authorities, errAuthorities := os.ReadFile(filepath.Join(dir, authoritiesFile))
	if err := cmp.Or(err, errAuthorities); err != nil || held.Revision >= m.Revision {
		return held, err
	}
	p := m.public(authorities, held.AddressKey)
	p.Archive, p.Recovery, p.Revision, p.Pins = cmp.Or(p.Archive, held.Archive), held.Recovery, held.Revision, held.Pins
	if !sameJSON(p, held) { // or else the app would ignore a list that is still the latest
		p.Revision = m.Revision
	}
	return p, nil
}

// readOwnPublic refuses a file that lacks this directory's AddressKey, which only the secrets could give otherwise.
func (m *manifest) readOwnPublic(path string) (*Public, error) {
	const advice = "copy it from another operator's folder or from the app, however old if it has an address_key, and run this again"
	held, err := ReadPublic(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %s", err, advice)
	case err != nil:
		return nil, err
	case len(held.Logs) == 0 || !bytes.Equal(held.Logs[0].Configuration, m.Layout.Logs[0].Configuration):
		return nil, fmt.Errorf("%s is that of another directory: %s", path, advice)
	case len(held.AddressKey) == 0 && held.Revision < m.Revision && m.Archive != "": // the list is read from there; 0.2.0 had neither
		return nil, fmt.Errorf("%s has no address_key: %s", path, advice)
	}
	return held, nil
}

func sameJSON(a, b any) bool {
	first, errFirst := json.Marshal(a)
	second, errSecond := json.Marshal(b)
	return errFirst == nil && errSecond == nil && bytes.Equal(first, second)
}
