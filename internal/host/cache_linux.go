package host

import (
	"os"

	"golang.org/x/sys/unix"
)

// Memory returns the machine's memory, in bytes.
func Memory() int64 {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		panic(err) // only a bad pointer fails
	}
	return int64(uint64(info.Totalram) * uint64(info.Unit)) //nolint:unconvert // it is narrower on some processors
}

func (f *osFile) Evict(offset, length int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	start := offset &^ int64(os.Getpagesize()-1)
	for _, view := range f.views { // the system keeps whatever is mapped
		end := min(offset+length, int64(len(view)))
		_ = unix.Madvise(view[min(start, end):end], unix.MADV_DONTNEED)
	}
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_DONTNEED)
}
