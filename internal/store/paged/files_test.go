package paged

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/logfile"
)

func TestTheLogTreeMayBeALinkToAnotherVolume(t *testing.T) {
	m, data := newModel(t, 1, 1).grow(20, 5), t.TempDir()
	c, link, moved := m.config(), filepath.Join(data, logfile.Name), filepath.Join(t.TempDir(), logfile.Name)
	c.Disk = host.Dir(data)
	must(0, errors.Join(Load(t.Context(), m.host, c, m.donors()), os.Rename(link, moved), os.Symlink(moved, link)))
	s, err := Open(m.host, c)
	if err != nil {
		t.Fatal(err)
	}
	m.compare(s, s.Head().Size(), 20)
	must(0, errors.Join(s.Close(), Discard(c, errLogTree)))
	if _, err := Open(m.host, c); !errors.Is(err, ErrIncomplete) {
		t.Errorf("after its log tree was discarded, the store opened with %v", err)
	}
}
