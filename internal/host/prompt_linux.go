//go:build !race

package host

import (
	"syscall"
	"unsafe"
)

// promptRead and promptWrite are for a descriptor that never blocks, and so is never interrupted.

func promptRead(fd uintptr, p []byte) (int, error) { return promptCall(syscall.SYS_READ, fd, p) }

func promptWrite(fd uintptr, p []byte) (int, error) { return promptCall(syscall.SYS_WRITE, fd, p) }

func promptCall(trap, fd uintptr, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
