package logfile

import (
	"io/fs"
	"sync"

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
	mu     sync.RWMutex // held for each read, since another file may take the addresses of a closed one
	mapped []byte
	closed bool
}

// read fills buf from an offset. The file must have those bytes.
func (v *view) read(file host.File, buf []byte, offset int) error {
	if done, err := v.readMapped(buf, offset); done {
		return err
	}
	size, err := file.Size()
	if err != nil {
		return err
	}
	// The earlier views last until the file is closed, and doubling keeps them few.
	mapped, err := file.Map(max(2*int(size), 2*(offset+len(buf)), shortestView))
	if err != nil {
		return err
	}
	v.mu.Lock()
	if len(mapped) > len(v.mapped) {
		v.mapped = mapped
	}
	v.mu.Unlock()
	_, err = v.readMapped(buf, offset)
	return err
}

// readMapped is not done if the mapping is too short.
func (v *view) readMapped(buf []byte, offset int) (done bool, err error) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if v.closed {
		return true, fs.ErrClosed
	}
	if done = offset+len(buf) <= len(v.mapped); done {
		defer checked.Catch(checked.Watch(), &err)
		piece := v.mapped[offset:][:len(buf)]
		if start := offset - offset%missStretch; !host.Cached(piece) {
			host.Prefetch(v.mapped[start:min(start+missStretch, len(v.mapped))])
		}
		copy(buf, host.Resident(piece))
	}
	return done, nil
}

// close waits for the reads in progress, and fails all later ones.
func (v *view) close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.closed = true
}
