package host

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// uptime makes a raw call, since an ordinary one wakes the runtime's monitor, and every lookup reads this clock.
func uptime() time.Duration {
	var now unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic(errno) // only an unknown clock fails
	}
	return time.Duration(now.Nano())
}
