package host

import (
	"sync"
	"sync/atomic"
	"syscall"
)

var (
	guarding atomic.Bool // once Guard has been called
	guarded  pageSet     // the pages of the open views on guarded devices
)

// devices has the open views on each device, since a disk may come to be guarded while its files are in use.
var devices = struct {
	sync.Mutex
	views   map[uintptr]deviceView // by address
	guarded map[uint64]bool
}{views: map[uintptr]deviceView{}, guarded: map[uint64]bool{}}

type deviceView struct {
	device uint64
	view   []byte
}

func deviceOf(info *syscall.Stat_t) uint64 { return uint64(info.Dev) } //nolint:unconvert // it is narrower on some systems

// Guard keeps the process running if the folder's disk hangs. The system may have evicted a page that counts as cached,
// and one fault on a hung disk stops every task. So every read of that disk's mapped files then makes a system call first.
// That makes a search about a fifth dearer, so use it only for a disk without which the process has other work to do.
// See journal/a-disks-wait-holds-no-processor.md.
func (d Dir) Guard() {
	var info syscall.Stat_t
	if syscall.Stat(string(d), &info) != nil { // no file can be mapped there
		return
	}
	devices.Lock()
	defer devices.Unlock()
	devices.guarded[deviceOf(&info)] = true
	for _, v := range devices.views {
		if v.device == deviceOf(&info) {
			guarded.setAll(v.view, true)
		}
	}
	guarding.Store(true)
}

// noteView records a new view of the file, until forgetView.
func (f *osFile) noteView(view []byte) {
	var info syscall.Stat_t
	_ = syscall.Fstat(int(f.Fd()), &info) // the file has just been mapped
	devices.Lock()
	defer devices.Unlock()
	devices.views[addressOf(view)] = deviceView{deviceOf(&info), view}
	if devices.guarded[deviceOf(&info)] {
		guarded.setAll(view, true)
	}
}

func forgetView(view []byte) {
	devices.Lock()
	defer devices.Unlock()
	if devices.guarded[devices.views[addressOf(view)].device] {
		guarded.setAll(view, false)
	}
	delete(devices.views, addressOf(view))
}

// pagesPerCall is the most that populateGuarded gives the system at once.
const pagesPerCall = 64

// populateGuarded returns once those of some pieces that are guarded are in memory.
func populateGuarded(pieces [][]byte) {
	var (
		last  uintptr
		bytes = make([]*byte, 0, pagesPerCall)
	)
	for _, piece := range pieces {
		first, end := pagesOf(piece)
		for page := first; page < end && isGuarded(page); page++ {
			if page == last {
				continue
			}
			last, bytes = page, append(bytes, &piece[min(int(page-first)*pageSize, len(piece)-1)])
			if len(bytes) == pagesPerCall {
				populateEach(bytes)
				bytes = bytes[:0]
			}
		}
	}
	if len(bytes) > 0 {
		populateEach(bytes)
	}
}

func isGuarded(page uintptr) bool { return guarding.Load() && guarded.has(page) }
