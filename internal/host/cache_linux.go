package host

import "golang.org/x/sys/unix"

// Memory returns the machine's memory, in bytes.
func Memory() int64 {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		panic(err) // only a bad pointer fails
	}
	return int64(uint64(info.Totalram) * uint64(info.Unit)) //nolint:unconvert // it is narrower on some processors
}

func (f *osFile) Evict(offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_DONTNEED)
}
