package admission

import "time"

// A caller that refuses a burst lets a round of lookups run after every refusalsPerRound. Otherwise
// it would refuse all of the burst, and leave the processors idle until the next.
const refusalsPerRound = 128

// Backlogged refuses a lookup that would have a long wait at the gate. That suits a caller whom waiting
// would not slow down, such as a pipeline. One account may fill half of the backlog. Accounts are served
// side by side, so one with little waiting is not refused for what the others have.
func (s *Scheduler) Backlogged(account *Account) error {
	own := account.backlog.Load()
	err := s.checkBacklog(Lookup, own+min(s.gate.awaited(), 8*own))
	if err != nil && s.stats.refused[Lookup].Load()%refusalsPerRound == 0 {
		s.host.Yield()
	}
	return err
}

// TakesConnections reports whether a new connection would get its handshake in time.
func (s *Scheduler) TakesConnections() bool {
	return s.checkBacklog(Handshake, s.gate.backlog[Handshake].Load()) == nil
}

func (s *Scheduler) checkBacklog(class Class, backlog int64) error {
	if time.Duration(backlog) < classes[class].patience/2*time.Duration(s.cores) {
		return nil
	}
	return s.refuse(class, errBusy)
}
