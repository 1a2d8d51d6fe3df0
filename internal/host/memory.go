package host

import (
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// UsableMemory returns the machine's memory, or the limit of the process's control group if that is less.
// The limit counts the cache of the group's files too.
var UsableMemory = sync.OnceValue(func() int64 { return usable(Memory(), memlimit.FromCgroup) })

// AvailableMemory returns how much of UsableMemory is free or holds only a cache of files, or zero if the system does not say.
func AvailableMemory() int64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	if info, _ := proc.Meminfo(); info.MemAvailableBytes != nil {
		return min(int64(*info.MemAvailableBytes), UsableMemory())
	}
	return 0
}

func usable(machine int64, groupLimit func() (uint64, error)) int64 {
	limit, err := groupLimit()
	if err != nil { // there is no group, or it has no limit
		return machine
	}
	return int64(min(uint64(machine), limit))
}
