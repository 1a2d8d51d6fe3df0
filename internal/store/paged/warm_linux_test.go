package paged

import (
	"bytes"
	"context"
	"os"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"keyferry.example/keyferry/internal/host"
)

// unscrubbed is a host on which the rest before a scrub, which reads every file, never ends.
type unscrubbed struct{ timeless }

func (h unscrubbed) Wait(ctx context.Context, event <-chan struct{}, limit time.Duration) error {
	if limit == scrubRest {
		limit = host.Forever
	}
	return h.timeless.Wait(ctx, event, limit)
}

// coldPages counts the pages of a folder's hot files that the system has not cached.
func coldPages(disk host.Disk, evict bool) (cold int) {
	for _, name := range must(disk.List()) {
		if !strings.HasSuffix(name, ".hot") {
			continue
		}
		file := must(disk.Open(name))
		size := must(file.Size())
		if evict {
			file.Evict(0, size)
		}
		view, cached := must(file.Map(int(size))), make([]byte, (int(size)-1)/os.Getpagesize()+1)
		unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&view[0])), uintptr(size), uintptr(unsafe.Pointer(&cached[0])))
		cold += bytes.Count(cached, []byte{0})
		file.Close()
	}
	return cold
}

func TestAStoreReadsItsHotFilesInAfterAReboot(t *testing.T) {
	m := newModel(t, 1, 1)
	m.host, m.valueBytes = unscrubbed{}, 1000
	c := m.grow(20, 200).config()
	c.Disk, c.Mirror = host.Dir(t.TempDir()), nil
	if err := Load(t.Context(), m.host, c, m.donors()); err != nil {
		t.Fatal(err)
	}
	coldPages(c.Disk, true)
	s := must(Open(m.host, c))
	cold := coldPages(c.Disk, true)
	t.Cleanup(m.run(s))
	if cold == 0 {
		t.Skip("this file system evicts nothing")
	}
	for began := time.Now(); coldPages(c.Disk, false) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("%d of %d pages are still cold", coldPages(c.Disk, false), cold)
		}
	}
}
