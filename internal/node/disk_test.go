package node

import (
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// stuckDisk opens no file until it is released.
type stuckDisk struct {
	host.Disk
	released chan struct{}
}

func (d stuckDisk) Open(string) (host.File, error) {
	<-d.released
	return nil, fs.ErrNotExist
}

func TestADiskCountsAsHungOnlyWhileItHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hung atomic.Bool
		disk := stuckDisk{released: make(chan struct{})}
		go watchDisk(t.Context(), disk, &hung)
		if time.Sleep(hungLimit); hung.Load() {
			t.Error("a slow disk counts as hung")
		}
		if time.Sleep(time.Second); !hung.Load() {
			t.Error("a hung disk counts as sound")
		}
		close(disk.released)
		if time.Sleep(time.Second); hung.Load() {
			t.Error("a disk that has come back counts as hung")
		}
	})
}
