package sim

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"keyferry.example/keyferry/internal/host"
)

// Disk is a host.Disk in memory that keeps no promise beyond the interface's.
// It needs no World, and is safe for concurrent use.
type Disk struct {
	*mount // the present one

	mu      sync.Mutex
	rand    *rand.Rand
	names   folder
	durable folder
	renames []folder // the unsynced changes to names, each atomic; nil stands for removal
	faults  faults
}

type folder map[string]*inode

func (f folder) apply(change folder) {
	for name, n := range change {
		f[name] = n
		if n == nil {
			delete(f, name)
		}
	}
}

func (f folder) sorted() []string { return slices.Sorted(maps.Keys(f)) }

// mount is one process's access to a disk. It fails for good once that process is gone.
type mount struct {
	disk  *Disk
	stale bool
	files []*file
}

// NewDisk returns an empty disk whose choices are drawn from seed.
func NewDisk(seed uint64) *Disk {
	d := &Disk{rand: rand.New(rand.NewPCG(seed, 1)), names: folder{}, durable: folder{}}
	d.mount = &mount{disk: d}
	return d
}

// remount makes every open file fail from now on.
func (d *Disk) remount() {
	d.stale = true
	d.mount = &mount{disk: d}
}

// do performs one operation under the disk's lock, unless a fault prevents it.
func (m *mount) do(op Op, name string, perform func() error) error {
	return m.doOrSpoil(op, name, perform, func() {})
}

// doOrSpoil is do for an operation whose failure has effects, which spoil makes.
func (m *mount) doOrSpoil(op Op, name string, perform func() error, spoil func()) error {
	d := m.disk
	d.tripBefore(op)
	d.mu.Lock()
	defer d.mu.Unlock()
	var err error
	switch {
	case m.stale:
		err = fs.ErrClosed
	case d.faults.strike(op):
		spoil()
		err = syscall.EIO
	default:
		err = perform()
	}
	if err != nil {
		return &fs.PathError{Op: op.String(), Path: name, Err: err}
	}
	return nil
}

func (d *Disk) rename(change folder) {
	d.names.apply(change)
	d.renames = append(d.renames, change)
}

func (m *mount) open(name string) *file {
	f := &file{mount: m, name: name, inode: m.disk.names[name]}
	m.files = append(m.files, f)
	return f
}

// Open implements host.Disk.
func (m *mount) Open(name string) (f host.File, err error) {
	err = m.do(Read, name, func() error {
		if m.disk.names[name] == nil {
			return fs.ErrNotExist
		}
		f = m.open(name)
		return nil
	})
	return f, err
}

// Create implements host.Disk. Removing the old file and naming the new one are two changes.
func (m *mount) Create(name string) (f host.File, err error) {
	err = m.do(Write, name, func() error {
		m.disk.rename(folder{name: nil})
		m.disk.rename(folder{name: &inode{}})
		f = m.open(name)
		return nil
	})
	return f, err
}

// Rename implements host.Disk.
func (m *mount) Rename(from, to string) error {
	return m.do(Write, from, func() error {
		n := m.disk.names[from]
		if n == nil {
			return fs.ErrNotExist
		}
		change := folder{from: nil}
		change[to] = n
		m.disk.rename(change)
		return nil
	})
}

// Remove implements host.Disk.
func (m *mount) Remove(name string) error {
	return m.do(Write, name, func() error {
		if m.disk.names[name] == nil {
			return fs.ErrNotExist
		}
		m.disk.rename(folder{name: nil})
		return nil
	})
}

// List implements host.Disk.
func (m *mount) List() (names []string, err error) {
	err = m.do(Read, ".", func() error {
		names = m.disk.names.sorted()
		return nil
	})
	return names, err
}

// Sync implements host.Disk.
func (m *mount) Sync() error {
	return m.do(Sync, ".", func() error {
		m.disk.durable, m.disk.renames = maps.Clone(m.disk.names), nil
		return nil
	})
}

// Free implements host.Disk.
func (m *mount) Free() (free int64, err error) {
	err = m.do(Read, ".", func() error {
		free = int64(m.disk.free())
		return nil
	})
	return free, err
}

func (m *mount) closeFiles() {
	for _, f := range slices.Clone(m.files) {
		_ = f.Close() // fails only if the file is closed, and none of these is
	}
}
