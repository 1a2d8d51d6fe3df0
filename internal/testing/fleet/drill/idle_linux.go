package drill

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// startIdle starts a process whose threads give way at once to any other that wakes. A niceness would
// let them finish their turn first.
func startIdle(process *exec.Cmd) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the process inherits this thread's policy, so nothing else may run on it
		err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
		if err == nil {
			err = process.Start()
		}
		started <- err
		select {} // for if the thread ended, so would every node that it had started earlier
	}()
	return <-started
}
