package sequencer

import (
	"maps"
	"sync"
	"time"
)

// A renewal can wait in a paused relay, and reach the leader after its process has resigned. To enrol that process again
// would hold up the next move for a server that has gone. So each sequencer remembers which processes have lately resigned.

// resignedMemory bounds the time for which a copy of such a process's memory, which has its number, is not enrolled.
const resignedMemory = 10 * time.Minute

// resignations has the uptime at which each process resigned. Its zero value is ready for use.
type resignations struct {
	mu sync.Mutex
	at map[uint64]time.Duration
}

// note takes a process of zero for the operator's word, which names none.
func (r *resignations) note(process uint64, now time.Duration) {
	if process == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.at == nil {
		r.at = map[uint64]time.Duration{}
	}
	maps.DeleteFunc(r.at, func(_ uint64, at time.Duration) bool { return now-at >= resignedMemory })
	r.at[process] = now
}

func (r *resignations) has(process uint64, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	at, found := r.at[process]
	return found && now-at < resignedMemory
}
