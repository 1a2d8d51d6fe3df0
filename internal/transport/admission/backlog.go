package admission

import "time"

// A caller that refuses a burst lets a round of lookups run after every refusalsPerRound. Otherwise
// it would refuse all of the burst, and leave the processors idle until the next.
const refusalsPerRound = 128

// Backlogged refuses a lookup that would have a long wait at the gate. That suits a caller whom waiting
// would not slow down, such as a pipeline. One account may fill half of the backlog. Accounts are served
// side by side, so one with little waiting is not refused for what the others have.
func (s *Scheduler) Backlogged(account *Account) error {
	own, all := account.countedBacklog(), s.gate.backlog[Urgent].Load()+s.gate.backlog[Lookup].Load()
	if !s.tooLong(Lookup, own+min(all, 8*own)) {
		return nil
	}
	s.respite.extend(s.host.Uptime())
	if s.stats.refused[Lookup].Add(1)%refusalsPerRound == 0 {
		s.host.Yield()
	}
	return errBusy
}

// Occupied refuses a lookup that would wait at the gate for more than a few rounds. That suits a server which is loading.
// Its rounds are far apart, and a long queue would still stand when it was ready, with lookups that have all but expired.
func (s *Scheduler) Occupied() error {
	if time.Duration(s.gate.backlog[Lookup].Load()) < s.fullCredit() {
		return nil
	}
	return s.refuse(Lookup, errBusy)
}

// tooLong reports whether a backlog would take half of a class's patience.
func (s *Scheduler) tooLong(class Class, backlog int64) bool {
	return time.Duration(backlog) >= classes[class].patience/2*time.Duration(s.cores)
}

// queuedPerCore bounds the peers' calls of one class that wait for a turn. It is a few tenths of a second of work.
const queuedPerCore = 256

// Screen refuses a peer's call for bulk work if enough of its class already wait for a turn. Such a call has no
// Ticket, so memory does not bound them. Screen does not block, so a server can call it as it reads a request.
func (s *Scheduler) Screen(class Class) error {
	if s.turns.ticketless[class].Load() < queuedPerCore*int64(s.cores) {
		return nil
	}
	return s.refuse(class, classes[class].refusal)
}
