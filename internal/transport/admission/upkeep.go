package admission

import "time"

// UpkeepSlice is how long a store's upkeep should run between two calls of GiveWay.
const UpkeepSlice = shortSlice

// GiveWay lets lookups go first after a step of a store's upkeep, which has taken some time. Upkeep holds no turn, since
// it often waits for the disk. If an epoch may soon have to wait for it, it is urgent, and keeps as much time as an epoch does.
func (s *Scheduler) GiveWay(used time.Duration, urgent bool) {
	if urgent {
		s.giveWay(used, longSlice, epochPart)
	} else {
		s.giveWay(used, shortSlice, keptPart*s.cores*s.gate.surgeCut(s.host.Uptime()))
	}
}
