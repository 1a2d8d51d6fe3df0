package node

import (
	"cmp"
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/host"
)

// A disk counts as hung while one small read has taken hungLimit. One is made in each probeInterval.
const hungLimit, probeInterval = 2 * time.Second, 250 * time.Millisecond

// onOwnDisk reports whether an instance's folder is on another file system than its server's.
func onOwnDisk(instance, server string) bool {
	var own, servers syscall.Stat_t
	return cmp.Or(syscall.Stat(instance, &own), syscall.Stat(server, &servers)) == nil && own.Dev != servers.Dev
}

// watchDisk keeps hung up to date until ctx ends. A request that waits for a disk cannot be given up,
// so unless the server stopped taking that log's, they would come to hold the memory that all its logs share.
func watchDisk(ctx context.Context, disk host.Disk, hung *atomic.Bool) {
	for host.Sleep(ctx, host.OS{}, probeInterval) == nil {
		read := make(chan struct{})
		go func() {
			defer close(read)
			readUncached(disk)
		}()
		hung.Store(host.OS{}.Wait(ctx, read, hungLimit) != nil)
		_ = host.OS{}.Wait(ctx, read, host.Forever) // if ctx has ended, so does the loop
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
