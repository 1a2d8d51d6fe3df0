package host

import (
	"syscall"
	"time"
)

// ProcessorTime returns the time for which the process has run, in the kernel or not, over all its threads.
func ProcessorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // only a bad argument fails
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
