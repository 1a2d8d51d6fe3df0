package sim

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// inode is the contents of a file.
type inode struct {
	data     []byte // what a read sees
	durable  []byte // as of the last sync
	unsynced []edit
	views    []*view
	rotten   []int // offsets at which a read fails
}

// edit is a write, or a truncation to offset if data is nil.
type edit struct {
	offset int
	data   []byte
}

func resize(b []byte, size int) []byte {
	if size <= len(b) {
		return b[:size]
	}
	return append(b, make([]byte, size-len(b))...)
}

func (e edit) applyTo(b []byte) []byte {
	if e.data == nil {
		return resize(b, e.offset)
	}
	b = resize(b, max(len(b), e.offset+len(e.data)))
	copy(b[e.offset:], e.data)
	return b
}

func (n *inode) change(e edit) {
	n.data = e.applyTo(n.data)
	n.unsynced = append(n.unsynced, e)
	n.show(e.offset, e.data)
}

func (n *inode) show(offset int, data []byte) {
	for _, v := range n.views {
		copy(v.bytes[min(offset, len(v.bytes)):], data)
	}
}

func (n *inode) sync() {
	for _, e := range n.unsynced {
		n.durable = e.applyTo(n.durable)
	}
	n.unsynced = nil
}

// survivor draws what the file could hold after a power cut. Each unsynced edit is kept, lost or
// torn; a torn write keeps any one stretch of its bytes, and may still have grown the file.
func (n *inode) survivor(r *rand.Rand) []byte {
	data, keep := bytes.Clone(n.durable), drawShare(r)
	for _, e := range n.unsynced {
		if r.Float64() < keep {
			data = e.applyTo(data)
		} else if len(e.data) > 0 && keep > 0 && r.IntN(2) == 0 {
			end := r.IntN(len(e.data) + 1)
			start := r.IntN(end+1) * r.IntN(2)
			data = edit{e.offset + start, e.data[start:end]}.applyTo(data)
			data = resize(data, max(len(data), (e.offset+len(e.data))*r.IntN(2)))
		}
	}
	return data
}

// drawShare draws the share of unsynced changes that outlive a power cut.
func drawShare(r *rand.Rand) float64 { return [...]float64{0, 0, 0.3, 0.5, 0.8, 1}[r.IntN(6)] }

// view is a mapping of a file, kept equal to it by every write.
type view struct {
	bytes []byte
	owner *file
}

// largeView is the length from which a view is real mapped memory, which costs nothing until used.
const largeView = 256 << 10

// file is an open inode.
type file struct {
	mount  *mount
	name   string
	inode  *inode
	closed bool
}

func (f *file) do(op Op, perform func(n *inode) error, spoil func()) error {
	return f.mount.doOrSpoil(op, f.name, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		return perform(f.inode)
	}, spoil)
}

func harmless() {}

// ReadAt implements host.File.
func (f *file) ReadAt(p []byte, offset int64) (read int, err error) {
	err = f.do(Read, func(n *inode) error {
		read = copy(p, n.data[min(int(offset), len(n.data)):])
		for _, at := range n.rotten {
			if before := at - int(offset); before >= 0 && before < read {
				clear(p[before:])
				read = before
				return syscall.EIO
			}
		}
		return nil
	}, harmless)
	if err == nil && read < len(p) {
		err = io.EOF
	}
	return read, err
}

// WriteAt implements host.File. A write that fails may have written any first part of p.
func (f *file) WriteAt(p []byte, offset int64) (written int, err error) {
	d := f.mount.disk
	write := func(length int) {
		written = length
		if length > 0 {
			f.inode.change(edit{int(offset), bytes.Clone(p[:length])})
		}
	}
	err = f.do(Write, func(n *inode) error {
		write(min(len(p), max(len(n.data)+d.free()-int(offset), 0)))
		if written < len(p) {
			return syscall.ENOSPC
		}
		return nil
	}, func() { write(d.rand.IntN(max(len(p), 1))) })
	return written, err
}

// Size implements host.File.
func (f *file) Size() (size int64, err error) {
	err = f.do(Read, func(n *inode) error {
		size = int64(len(n.data))
		return nil
	}, harmless)
	return size, err
}

// Truncate implements host.File.
func (f *file) Truncate(size int64) error {
	return f.do(Write, func(n *inode) error {
		n.show(int(size), make([]byte, max(len(n.data)-int(size), 0)))
		n.change(edit{offset: int(size)})
		return nil
	}, harmless)
}

// Sync implements host.File. As on Linux, a sync that fails may drop any of the unsynced writes,
// and the next sync does not mention it.
func (f *file) Sync() error {
	return f.do(Sync, func(n *inode) error {
		n.sync()
		return nil
	}, func() {
		n := f.inode
		n.data = n.survivor(f.mount.disk.rand)
		n.durable, n.unsynced = bytes.Clone(n.data), nil
		n.show(0, n.data)
	})
}

// Evict implements host.File. There is no cache.
func (*file) Evict(_, _ int64) {}

// Map implements host.File.
func (f *file) Map(length int) (mapped []byte, err error) {
	err = f.do(Read, func(n *inode) (err error) {
		switch {
		case length <= 0:
			return syscall.EINVAL
		case length < largeView:
			mapped = make([]byte, length)
		default:
			const flags = unix.MAP_ANON | unix.MAP_PRIVATE | unix.MAP_NORESERVE
			mapped, err = unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, flags)
			if err != nil {
				return err
			}
		}
		copy(mapped, n.data)
		n.views = append(n.views, &view{mapped, f})
		return nil
	}, harmless)
	return mapped, err
}

// Close implements host.File. Reading one of its views afterwards gives zeros or a fault.
func (f *file) Close() (err error) {
	f.mount.disk.mu.Lock()
	defer f.mount.disk.mu.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	f.closed = true
	f.mount.files = slices.DeleteFunc(f.mount.files, func(other *file) bool { return other == f })
	f.inode.views = slices.DeleteFunc(f.inode.views, func(v *view) bool {
		if v.owner == f && len(v.bytes) >= largeView {
			err = unix.Munmap(v.bytes)
		} else if v.owner == f {
			clear(v.bytes)
		}
		return v.owner == f
	})
	return err
}
