package host

import "golang.org/x/sys/unix"

// Descriptors returns how many files and sockets the process may have open.
func Descriptors() int {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		panic(err) // only a bad pointer fails
	}
	return int(min(limit.Cur, 1<<30))
}
