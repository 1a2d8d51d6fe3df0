package host

import "golang.org/x/sys/unix"

func freeBytes(info *unix.Statfs_t) int64 { return int64(info.Bavail) * int64(info.Bsize) }
