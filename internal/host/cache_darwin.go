package host

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Memory returns the machine's memory, in bytes.
func Memory() int64 {
	size, _ := unix.SysctlUint64("hw.memsize")
	return int64(size)
}

// Evict does nothing, since macOS takes no such advice.
func (f *osFile) Evict(_, _ int64) {}

// PreferHugePages does nothing, for the same reason.
func PreferHugePages(unsafe.Pointer, int64) {}

// Prefetch does nothing on this system.
func Prefetch([]byte) {}

// InMemory reports false on this system.
func (Dir) InMemory() bool { return false }

func (*osFile) inMemory() bool { return false }

// Every page counts as cached on this system.
func survey(_, _ uintptr) (lost bool) { return false }

func populate([]byte)      {}
func populateEach([]*byte) {}
func awaitPages([]byte)    {}
func follow([]byte)        {}
func unfollow([]byte)      {}

// ReadThrough is Prefetch on this system.
func ReadThrough(mapped []byte) { Prefetch(mapped) }
