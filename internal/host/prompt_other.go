//go:build !linux || race

package host

import "syscall"

// Only Linux has raw calls. The race detector needs the ordinary ones, by which it knows that a read follows its write.

func promptRead(fd uintptr, p []byte) (int, error) { return syscall.Read(int(fd), p) }

func promptWrite(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }
