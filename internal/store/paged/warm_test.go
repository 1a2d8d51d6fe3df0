package paged

import (
	"strings"
	"sync"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
)

// coldDisk drops each cold file from the system's cache as it is mapped, and lists the views by their files' names.
type coldDisk struct {
	host.Disk
	mu    sync.Mutex // for views, since partitions open side by side
	views map[string][]byte
}

type coldFile struct {
	host.File
	keep func(view []byte)
}

func (d *coldDisk) Open(name string) (host.File, error) {
	file, err := d.Disk.Open(name)
	if err != nil || !strings.HasSuffix(name, ".cold") {
		return file, err
	}
	return coldFile{file, func(view []byte) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.views[name] = view
	}}, nil
}

func (f coldFile) Map(length int) ([]byte, error) {
	view, err := f.File.Map(length)
	f.Evict(0, int64(length)+1<<20)
	f.keep(view)
	return view, err
}

// cached lists the partitions whose history is in memory.
func (d *coldDisk) cached() (partitions string) {
	for _, p := range "01" {
		for name, view := range d.views {
			if strings.HasPrefix(name, "tree-000"+string(p)) && host.Cached(view) {
				partitions += string(p)
			}
		}
	}
	return partitions
}

type hostAt struct {
	host.Host
	now time.Time
}

func (h hostAt) Now() time.Time { return h.now }

func TestASealedLogReadsItsHistoryIntoMemory(t *testing.T) {
	m := newModel(t, 1, 1).grow(100, 100)
	m.sealing = true
	_, final := m.commit()
	c, disk := m.config(), &coldDisk{Disk: host.Dir(t.TempDir()), views: map[string][]byte{}}
	c.Disk, c.Mirror, c.Share.Partitions = disk.Disk, nil, []epoch.Partition{0, 1}
	must(0, Load(t.Context(), m.host, c, m.donors()))
	c.Disk, c.KeepsFirst = disk, func(p epoch.Partition) bool { return p == 1 }
	open := func(age time.Duration) *Store {
		s := must(Open(hostAt{m.host, time.UnixMilli(int64(final.Timestamp)).Add(age)}, c))
		if disk.cached() != "" || host.AvailableMemory() == 0 {
			s.Close()
			t.Skip("this system keeps the files in memory, or does not say how much it has")
		}
		return s
	}
	for age, want := range map[time.Duration]string{time.Second: "01", 24 * time.Hour: ""} {
		s := open(age)
		if err := s.warmAtSeal(); err != nil || disk.cached() != want {
			t.Errorf("%v after the seal it read the partitions %q, and not %q: %v", age, disk.cached(), want, err)
		}
		s.Close()
	}
	s := open(0)
	defer s.Close()
	if s.warmHistory(s.tree.Extent(1).HistoryBytes); disk.cached() != "1" {
		t.Errorf("with room for the partition that it is asked for, it read %q", disk.cached())
	}
}
