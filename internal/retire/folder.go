package retire

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"runtime"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
)

// openFolder reads the registrar's manifest, and opens and checks each cohort's files.
func openFolder(h host.Host, disk host.Disk) (*manifest, error) {
	m, err := loadManifest(disk)
	if err != nil {
		return nil, err
	}
	err = host.Each(h, len(m.Entries), min(runtime.GOMAXPROCS(0), 4), func(i int) error { return m.Entries[i].load(disk) })
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("a cohort is %w: %w", durable.ErrDamaged, err)
	}
	if err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func (m *manifest) close() {
	for _, e := range m.held().Entries {
		e.open.close()
	}
}

// setAside makes a damaged folder count as an empty one. It deletes nothing, since a roster may be in no log.
// The manifest goes last, so after a crash the folder is still damaged, and the next start finishes the work.
func setAside(disk host.Disk) error {
	names, err := disk.List()
	if err != nil {
		return err
	}
	prefix := newName("damaged") + "-"
	for _, name := range names {
		if !isCohortFile(name) {
			continue
		}
		if err := disk.Rename(name, prefix+name); err != nil {
			return err
		}
	}
	if err := disk.Sync(); err != nil {
		return err
	}
	return cmp.Or(disk.Rename(manifestFile.Name, prefix+manifestFile.Name), disk.Sync())
}

// checkedFile reports an unreadable sector as damage.
type checkedFile struct {
	host.File
	name string
}

func (f checkedFile) ReadAt(buf []byte, offset int64) (int, error) {
	if err := durable.ReadAt(f.File, f.name, buf, offset); err != nil {
		return 0, err
	}
	return len(buf), nil
}
