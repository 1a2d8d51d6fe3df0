package host

import (
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// UsableMemory returns the machine's memory, or the limit of the process's control group if that is less.
// The limit counts the cache of the group's files too.
var UsableMemory = sync.OnceValue(func() int64 { return usable(Memory(), memlimit.FromCgroup) })

func usable(machine int64, groupLimit func() (uint64, error)) int64 {
	limit, err := groupLimit()
	if err != nil { // there is no group, or it has no limit
		return machine
	}
	return int64(min(uint64(machine), limit))
}
