package paged

import (
	"os"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/testing/knownbug"
)

// guardedDisk can make its views unreadable, so that a read of a page that has not been fetched shows as damage.
type guardedDisk struct {
	host.Disk
	views sync.Map // []byte by address
}

type guardedFile struct {
	host.File
	disk *guardedDisk
	view []byte
}

func addressOf(b []byte) int { return int(uintptr(unsafe.Pointer(unsafe.SliceData(b)))) }

func (d *guardedDisk) Open(name string) (host.File, error) {
	file, err := d.Disk.Open(name)
	if err != nil {
		return nil, err
	}
	return &guardedFile{File: file, disk: d}, nil
}

func (f *guardedFile) Map(length int) (_ []byte, err error) {
	f.view, err = f.File.Map(length)
	f.disk.views.Store(addressOf(f.view), f.view)
	return f.view, err
}

func (f *guardedFile) Close() error {
	f.disk.views.Delete(addressOf(f.view))
	return f.File.Close()
}

func (d *guardedDisk) guard() {
	for _, view := range d.views.Range {
		must(0, unix.Mprotect(view.([]byte), unix.PROT_NONE))
	}
}

func (d *guardedDisk) fetch(piece []byte) {
	for start, view := range d.views.Range {
		if from := addressOf(piece) - start.(int); from >= 0 && from < len(view.([]byte)) {
			unix.Mprotect(view.([]byte)[from-from%os.Getpagesize():from+len(piece)], unix.PROT_READ)
		}
	}
}

func openGuarded(t *testing.T) (*model, *Store, *guardedDisk) {
	m := newModel(t, 1, 0).grow(100, 100)
	c, disk := m.config(), &guardedDisk{Disk: host.Dir(t.TempDir())}
	c.Disk, c.Mirror = disk.Disk, nil
	must(0, Load(t.Context(), m.host, c, m.donors()))
	c.Disk = disk
	s := must(Open(m.host, c))
	t.Cleanup(func() { s.Close() })
	return m, s, disk
}

func TestSearchesAndScrubsFetchEveryPageThatTheyRead(t *testing.T) {
	m, s, disk := openGuarded(t)
	defer host.StandInForDisk(disk.fetch)()
	for range 100 {
		disk.guard()
		m.compare(s, m.frontier.Size, 1)
	}
	disk.guard()
	if err := s.tree.Check(0, checked.Unpaced); err != nil {
		t.Error(err)
	}
}

// The kernel may drop a page as soon as it has been fetched. A fault on a hung disk then stops the whole process.
func TestAPageThatIsEvictedAfterItsFetchCausesNoFault(t *testing.T) {
	const symptom = "the store touched a page that was no longer in memory"
	knownbug.Expect(t, symptom)
	_, s, disk := openGuarded(t)
	defer host.StandInForDisk(func(piece []byte) { disk.fetch(piece); disk.guard() })()
	if err := s.tree.Check(0, checked.Unpaced); err != nil {
		t.Errorf("%s: %v", symptom, err)
	}
}
