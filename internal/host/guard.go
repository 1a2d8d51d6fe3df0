package host

import (
	"sync"
	"sync/atomic"
	"syscall"
)

var (
	guardedDevices sync.Map    // of the folders that Guard was given
	guarding       atomic.Bool // once there is such a device
	guarded        pageSet     // the pages of views of files on those devices
)

// Guard keeps the process running if the folder's disk hangs. The system may have evicted a page that counts as cached,
// and one fault on a hung disk stops every task. So in that disk's files that are mapped from now on, every read of a
// page makes a system call first. That costs about half a microsecond, so use it only for a disk without which the
// process has other work to do. See journal/a-disks-wait-holds-no-processor.md.
func (d Dir) Guard() {
	var info syscall.Stat_t
	if syscall.Stat(string(d), &info) == nil { // otherwise no file can be mapped there
		guardedDevices.Store(info.Dev, true)
		guarding.Store(true)
	}
}

func (f *osFile) guard(view []byte) {
	var info syscall.Stat_t
	if guarding.Load() && syscall.Fstat(int(f.Fd()), &info) == nil {
		_, listed := guardedDevices.Load(info.Dev)
		guarded.setAll(view, listed)
	}
}

func isGuarded(page uintptr) bool { return guarding.Load() && guarded.has(page) }
