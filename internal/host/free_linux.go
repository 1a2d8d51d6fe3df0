package host

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// freeBytes counts in fragments. Bsize is only the best size for a transfer, which on virtiofs is 256 times as much.
func freeBytes(info *unix.Statfs_t) int64 {
	return int64(info.Bavail) * int64(cmp.Or(info.Frsize, info.Bsize)) //nolint:unconvert // the fields' types differ between processors
}
