package node

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/gateway"
	"keyferry.example/keyferry/internal/transport/token"
)

// A disk counts as hung while one small read has taken hungLimit. One is made in each probeInterval.
const hungLimit, probeInterval = 2 * time.Second, 250 * time.Millisecond

// onOwnDisk reports whether an instance's folder is on another file system than its server's.
func onOwnDisk(instance, server string) bool {
	var own, servers syscall.Stat_t
	return cmp.Or(syscall.Stat(instance, &own), syscall.Stat(server, &servers)) == nil && own.Dev != servers.Dev
}

// ownDisk watches a disk that only one of a server's logs uses. A request that waits for a disk cannot be given up,
// so unless the server stopped taking that log's, they would come to hold the memory and threads that all its logs share.
type ownDisk struct {
	host.Disk
	waiting func() int64 // host.Blocked, outside tests
	hung    atomic.Bool
	// excused is how many tasks already waited for some disk when the last probe that has ended began.
	excused atomic.Int64
}

// Go ends a process at 10,000 threads, which a busy server's lookups would take well within hungLimit.
const mostUnexcused, mostExcused = 1000, 4000

// suspect reports whether many more tasks have come to wait for some disk since this one was last seen to work.
func (d *ownDisk) suspect() bool { return d.waiting() >= d.excused.Load()+mostUnexcused }

// watch returns when ctx ends.
func (d *ownDisk) watch(ctx context.Context) {
	for host.Sleep(ctx, host.OS{}, probeInterval) == nil {
		read, waiting := make(chan struct{}), d.waiting()
		go func() {
			defer close(read)
			readUncached(d)
			d.excused.Store(min(waiting, mostExcused))
		}()
		d.hung.Store(host.OS{}.Wait(ctx, read, hungLimit) != nil)
		_ = host.OS{}.Wait(ctx, read, host.Forever) // if ctx has ended, so does the loop
	}
}

// ownDisks lists the disks that a node uses for one log.
type ownDisks []*ownDisk

// findOwnDisks guards and returns the disks that are mounted at an instance's folders, given its server's data and mirror_data.
func findOwnDisks(self *layout.Node, data, mirrorData string) (all ownDisks) {
	for _, folders := range [][2]string{{deploy.InstanceData(data, self.Log), data}, {MirrorFolder(mirrorData, self), mirrorData}} {
		if own := host.Dir(folders[0]); onOwnDisk(folders[0], folders[1]) {
			own.Guard()
			if shared := host.Dir(folders[1]); !shared.InMemory() { // this log must outlast that disk too
				shared.Guard()
			}
			all = append(all, &ownDisk{Disk: own, waiting: host.Blocked})
		}
	}
	return all
}

func (all ownDisks) hung() bool {
	return slices.ContainsFunc(all, func(d *ownDisk) bool { return d.hung.Load() })
}

// refusal implements rpc.Mux.Refusal. Peers probe a server that has failed, and each probe would hold a thread for good.
func (all ownDisks) refusal() error {
	if all.hung() {
		return api.Errorf(api.Unavailable, "this log's disk has not answered for %v", hungLimit)
	}
	return nil
}

// unwatched stands for disks that no probe watches, such as a node's only one. They are suspect once mostExcused tasks wait,
// so a stall neither ends the process nor casts suspicion on another log's own disk.
func unwatched(waiting func() int64) ownDisks {
	disk := &ownDisk{waiting: waiting}
	disk.excused.Store(mostExcused - mostUnexcused)
	return ownDisks{disk}
}

var errDiskBusy = &api.Error{Code: api.Overloaded, Message: "too many requests wait for this log's disk", RetryAfter: probeInterval}

// guard refuses a log's requests while one of its disks is suspect, unless too few are in progress to be the cause.
func (all ownDisks) guard(backend gateway.Backend) gateway.Backend {
	if len(all) == 0 {
		all = unwatched(host.Blocked)
	}
	var inProgress atomic.Int64
	return func(ctx context.Context, request *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
		defer inProgress.Add(-1)
		if inProgress.Add(1) > mostUnexcused/2 && slices.ContainsFunc(all, (*ownDisk).suspect) {
			return api.Reply{}, errDiskBusy
		}
		return backend(ctx, request, pass, out)
	}
}

// readUncached ignores errors, which the store meets for itself.
func readUncached(disk host.Disk) {
	if file, err := disk.Open(ownerFile.Name); err == nil {
		file.Evict(0, 1<<20)
		_, _ = file.ReadAt(make([]byte, 1), 0)
		_ = file.Close()
	}
}
