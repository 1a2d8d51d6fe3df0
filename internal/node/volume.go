package node

import "golang.org/x/sys/unix"

// The types of the Linux file systems whose subvolumes have their own device numbers, but share their pool's free space.
const (
	btrfs = 0x9123683e
	zfs   = 0x2fc12fc1
)

// volumeOf returns a number that is the same for any two folders that may fill together. It is zero for a folder that is not there.
func volumeOf(folder string) uint64 {
	var (
		file   unix.Stat_t
		system unix.Statfs_t
	)
	if unix.Stat(folder, &file) != nil || unix.Statfs(folder, &system) != nil {
		return 0
	}
	return volumeNumber(uint64(file.Dev), uint32(system.Type)) //nolint:unconvert // the fields' types differ between systems
}

// volumeNumber takes all pools of one type for one, since a forecast had better overstate.
func volumeNumber(device uint64, system uint32) uint64 {
	if system == btrfs || system == zfs {
		return uint64(system)
	}
	return device
}
