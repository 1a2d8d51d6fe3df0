package admission

import (
	"sync/atomic"
	"time"
)

// UpkeepSlice is how long a store's upkeep should run between two calls of GiveWay.
const UpkeepSlice = shortSlice

// GiveWay lets lookups go first after a step of a store's upkeep, which has taken some time. Upkeep holds no turn, since
// it often waits for the disk. If an epoch may soon have to wait for it, it is urgent, and keeps as much time as an epoch does.
func (s *Scheduler) GiveWay(used time.Duration, urgent bool) {
	if urgent {
		s.giveWay(used, longSlice, epochPart)
	} else {
		s.giveWay(used, shortSlice, upkeepPart*s.cores*s.gate.surgeCut(s.host.Uptime()))
	}
}

// Steps returns a function for upkeep to call between its short steps. It gives way once in each UpkeepSlice.
func (s *Scheduler) Steps(urgent func() bool) (step func()) {
	var resumed atomic.Int64
	return func() {
		if used := s.host.Uptime() - time.Duration(resumed.Load()); used >= UpkeepSlice {
			s.GiveWay(min(used, 4*UpkeepSlice), urgent()) // any more was mostly spent waiting
			resumed.Store(int64(s.host.Uptime()))
		}
	}
}
