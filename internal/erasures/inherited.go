package erasures

import (
	"cmp"
	"context"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
)

// inheritedMark is an empty file in a replica's folder. It says that the store is older than the set, as one from release 0.5.0 is,
// and has not caught up with its log since. Such a store may hold a value whose erasure no keeper has recorded.
const inheritedMark = "inherited-1"

// KeptIn reports whether a replica kept the set while the store in its folder was up to date.
func KeptIn(disk host.Disk) bool {
	names, err := disk.List()
	return err == nil && slices.Contains(names, FileName) && !slices.Contains(names, inheritedMark)
}

// MarkInherited marks a store's folder if it has no set, and reports whether it bears the mark. It must come before Keep.
func MarkInherited(disk host.Disk) (bool, error) {
	if KeptIn(disk) {
		return false, nil
	}
	return true, durable.Replace(disk, inheritedMark, nil)
}

// UnmarkOnce removes that mark as soon as the store is current.
func UnmarkOnce(ctx context.Context, h host.Host, disk host.Disk, current func() bool) error {
	for !current() {
		if err := host.Sleep(ctx, h, firstPause); err != nil {
			return err
		}
	}
	return cmp.Or(disk.Remove(inheritedMark), disk.Sync())
}
