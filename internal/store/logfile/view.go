package logfile

import (
	"errors"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
)

// The proof from an old head reads some fifty items that no cache has, most of them near that head. So single items are
// read through a mapping, with no system call, and a miss reads the whole stretch around it.
const (
	missStretch  = 64 << 10
	shortestView = missStretch
)

// view is a mapping of the file that grows with it. It is safe for concurrent use.
type view struct {
	mu      sync.RWMutex // held for each read, since another file may take the addresses of a closed one
	mapped  []byte
	closed  bool
	growing atomic.Bool // only the task that sets it changes mapped
}

// read fills buf from an offset, and reports whether it could. The file must have those bytes.
// A fault does not tell damage from a disk that is away for a moment, so the caller must then read the file itself.
func (v *view) read(file host.File, buf []byte, offset int) bool {
	return v.readMapped(buf, offset) == nil || v.grow(file, offset+len(buf)) && v.readMapped(buf, offset) == nil
}

// grow maps the file again if the mapping is short of a length, unless another task is doing so. It reports whether it did.
func (v *view) grow(file host.File, length int) bool {
	if !v.growing.CompareAndSwap(false, true) {
		return false
	}
	defer v.growing.Store(false)
	size, err := file.Size()
	if err != nil || length <= len(v.mapped) {
		return false
	}
	// The earlier views last until the file is closed, and doubling keeps them few.
	mapped, err := file.Map(max(2*int(size), 2*length, shortestView))
	if err != nil {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.mapped = mapped
	return true
}

var errNotMapped = errors.New("those bytes are not mapped")

func (v *view) readMapped(buf []byte, offset int) (err error) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if v.closed || offset+len(buf) > len(v.mapped) {
		return errNotMapped
	}
	defer checked.Catch(checked.Watch(), &err)
	piece := v.mapped[offset:][:len(buf)]
	if start := offset - offset%missStretch; !host.Cached(piece) {
		host.Prefetch(v.mapped[start:min(start+missStretch, len(v.mapped))])
	}
	copy(buf, host.Resident(piece))
	return nil
}

// close waits for the reads in progress, and fails all later ones.
func (v *view) close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.closed = true
}
