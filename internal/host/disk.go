package host

import "io"

// Disk is one flat folder. After a power cut, a file holds what it held at its last Sync plus any
// part of what was written since, and the folder likewise holds the names of its last Sync.
type Disk interface {
	// Open opens a file for reading and writing. It fails with fs.ErrNotExist if there is none.
	Open(name string) (File, error)
	// Create opens a new, empty file in place of any with that name.
	Create(name string) (File, error)
	Rename(from, to string) error
	Remove(name string) error
	// List returns the files' names in order.
	List() ([]string, error)
	// Sync makes every earlier Create, Rename and Remove durable.
	Sync() error
	// Free returns how many more bytes may be written.
	Free() (int64, error)
}

// File is an open file. It stays usable after it is renamed or removed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
	// Map returns a read-only view of the file's first length bytes, valid until Close.
	// It may reach past the end of the file; those bytes can be read once they are written.
	// A fault reads one page, where some disks would read megabytes around it. ExpectAll changes that.
	Map(length int) ([]byte, error)
	// Evict advises the system to drop synced bytes from its cache. The length must be positive.
	Evict(offset, length int64)
}
