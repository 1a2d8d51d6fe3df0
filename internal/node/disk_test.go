package node

import (
	"context"
	"io/fs"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/token"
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
		disk := stuckDisk{released: make(chan struct{})}
		watched := &ownDisk{Disk: disk, waiting: host.Blocked}
		hung := &watched.hung
		go watched.watch(t.Context())
		if time.Sleep(hungLimit); hung.Load() {
			t.Error("a slow disk counts as hung")
		}
		if time.Sleep(time.Second); !hung.Load() {
			t.Error("a hung disk counts as sound")
		}
		mux := &rpc.Mux{Refusal: ownDisks{watched}.refusal}
		protocol.ServeClock(mux, time.Now)
		if _, err := mux.Serve(t.Context(), layout.Identity{Role: layout.Operator}, protocol.Clock.Name, nil); !api.Is(err, api.Unavailable) {
			t.Errorf("a call to a log with a hung disk got %v", err)
		}
		close(disk.released)
		if time.Sleep(time.Second); hung.Load() {
			t.Error("a disk that has come back counts as hung")
		}
	})
}

func TestAHungDiskTakesBoundedThreadsAndGetsNoOtherLogRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		released := make(chan struct{})
		defer close(released)
		var blocked atomic.Int64
		stuck := ownDisks{{waiting: blocked.Load}}.guard(func(context.Context, *api.Request, *token.Pass, []byte) (api.Reply, error) {
			blocked.Add(1)
			<-released
			return api.Reply{}, nil
		})
		for range 3 * mostUnexcused {
			go stuck(t.Context(), nil, nil, nil)
			synctest.Wait()
		}
		if waiting := blocked.Load(); waiting > mostUnexcused {
			t.Errorf("%d requests hold a thread each", waiting)
		}
		sound := ownDisks{{waiting: blocked.Load}}.guard(func(context.Context, *api.Request, *token.Pass, []byte) (api.Reply, error) { return api.Reply{}, nil })
		if _, err := sound(t.Context(), nil, nil, nil); err != nil {
			t.Errorf("another log's request got %v", err)
		}
	})
}

func TestAStallOfANodesOnlyDiskTakesBoundedThreads(t *testing.T) {
	const goThreadLimit = 10_000
	synctest.Test(t, func(t *testing.T) {
		released := make(chan struct{})
		var blocked atomic.Int64
		backend := unwatched(blocked.Load).guard(func(context.Context, *api.Request, *token.Pass, []byte) (api.Reply, error) {
			blocked.Add(1)
			defer blocked.Add(-1)
			<-released
			return api.Reply{}, nil
		})
		for range goThreadLimit {
			go backend(t.Context(), nil, nil, nil)
			synctest.Wait()
		}
		if waiting := blocked.Load(); waiting != mostExcused {
			t.Errorf("%d requests hold a thread each, want %d", waiting, mostExcused)
		}
		close(released)
		synctest.Wait()
		if _, err := backend(t.Context(), nil, nil, nil); err != nil {
			t.Errorf("a request after the stall got %v", err)
		}
	})
}

// A link to another file system stands in for a mount, which would need root.
func TestADiskAtALogsFolderInMirrorDataIsWatched(t *testing.T) {
	data, mirror, self := t.TempDir(), t.TempDir(), &layout.Node{Identity: layout.Identity{Name: "lookup.old", Log: "old"}}
	if disks := findOwnDisks(self, data, mirror); len(disks) > 0 {
		t.Errorf("%d disks are watched before any is mounted", len(disks))
	}
	folder := MirrorFolder(mirror, self)
	if err := os.Symlink("/dev", folder); err != nil {
		t.Fatal(err)
	}
	if disks := findOwnDisks(self, data, mirror); len(disks) != 1 || disks[0].Disk != host.Dir(folder) {
		t.Errorf("the watched disks are %v", disks)
	}
}
