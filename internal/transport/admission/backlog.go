package admission

import (
	"sync/atomic"
	"time"
)

const (
	// It is a flood when the lookups refused in a floodWindow would have taken half of the processors.
	floodWindow = 100 * time.Millisecond
	// floodBacklog is the limit then. A long queue outlasts a stall, but in a flood it only makes every
	// answer late, and dearer, since its task has gone cold.
	floodBacklog = 25 * time.Millisecond
	// A caller that refuses a burst lets a round of lookups run after every refusalsPerRound. Otherwise
	// it would refuse all of the burst, and leave the processors idle until the next.
	refusalsPerRound = 128
)

// flood tells lasting overload from a stall.
type flood struct {
	lasting atomic.Bool
	// These belong to the pacer: when the window began, and the count of refusals then.
	since   time.Duration
	refused int64
}

// Backlogged refuses a lookup that would have a long wait at the gate. That suits a caller whom waiting
// would not slow down, such as a pipeline. One account may fill half of the backlog.
func (s *Scheduler) Backlogged(account *Account) error {
	limit := classes[Lookup].patience / 2
	if s.gate.flood.lasting.Load() {
		limit = floodBacklog
	}
	err := s.checkBacklog(Lookup, s.gate.backlog.Load()+account.backlog.Load(), limit)
	if err != nil && s.stats.refused[Lookup].Load()%refusalsPerRound == 0 {
		s.host.Yield()
	}
	return err
}

// TakesConnections reports whether a new connection would get its handshake in time.
func (s *Scheduler) TakesConnections() bool {
	return s.checkBacklog(Handshake, s.gate.backlog.Load(), classes[Handshake].patience/2) == nil
}

func (s *Scheduler) checkBacklog(class Class, backlog int64, limitPerCore time.Duration) error {
	if time.Duration(backlog) < limitPerCore*time.Duration(s.cores) {
		return nil
	}
	return s.refuse(class, errBusy)
}

func (s *Scheduler) noteFlood() {
	f, now := &s.gate.flood, s.host.Uptime()
	if now-f.since < floodWindow {
		return
	}
	refused := s.stats.refused[Lookup].Load()
	f.lasting.Store(time.Duration(refused-f.refused)*classes[Lookup].cost/time.Duration(s.cores) > (now-f.since)/2)
	f.since, f.refused = now, refused
}
