package admission

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
)

const (
	// creditPerCore is how much short work may start between two polls of the network while nothing waits.
	// It lets a pipeline's packet of searches through without a queue.
	creditPerCore = 2 * time.Millisecond
	// roundPerCore is how much may start while some does wait. It is about as long as an update, or another
	// token's lookup, is held up by a flood.
	roundPerCore = 500 * time.Microsecond
	// A round is longRound times as long while lookups are in arrears, so that more of them share each poll and each write.
	// That would gain nothing after a round that has taken slowRound.
	longRound, slowRound = 4, 40 * time.Millisecond
	// leastAllowance is a lane's part of each round, whatever those before it have taken.
	leastAllowance = 100 * time.Microsecond
	// promptHandshakes are about as many as a core does in a third of the time after which a client tries again.
	promptHandshakes = 40
	// awaitingPerCore is how many of an account's requests one event wakes.
	awaitingPerCore = 64
)

// gate paces short work. While there is credit, work passes at the cost of one atomic addition. A pacer
// renews the credit each time a processor has run out of work, so the gate needs no estimate of capacity.
// A request that waits for a head or a peer leaves its processor idle, and so holds up no other.
type gate struct {
	credit  atomic.Int64 // a time.Duration
	pacing  atomic.Bool
	backlog [lanes]atomic.Int64 // the cost of the work that waits
	queues  [lanes]fairQueue
	cleared host.Signal // fires when nothing is awaited any more
}

// Each class of short work has a lane at the gate. Requests for bulk work share the last, since reading one is short work.
const lanes = Sync + 1

// laneOrder puts handshakes before updates. Most carry a lookup, and refusing one again and again costs more than serving it.
var laneOrder = [lanes]Class{Urgent, Lookup, Handshake, Update, Sync}

func (c Class) lane() Class {
	if c == Top { // it must not wait behind the lookups that it would make cheaper
		return Urgent
	}
	return min(c, Sync)
}

// awaited returns the cost of the work at the gate that somebody is waiting for.
func (g *gate) awaited() int64 {
	return g.backlog[Urgent].Load() + g.backlog[Lookup].Load() + g.backlog[Update].Load() + g.backlog[Handshake].Load()
}

func (s *Scheduler) fullCredit() time.Duration { return creditPerCore * time.Duration(s.cores) }

// Admit returns once short work may start, or refuses it. Work with no account counts as a token of its own.
func (s *Scheduler) Admit(ctx context.Context, class Class, account *Account) error {
	now := s.host.Uptime()
	if s.spendCredit(class, account, now) {
		return nil
	}
	w := &waiter{class: class, account: account, ready: make(chan struct{})}
	defer s.leaveGate(w)
	return s.await(ctx, s.joinGate(w, now).withdraw, w, classes[class].patience)
}

// Waker starts the work that has waited in a Place. Wake must not block.
type Waker interface{ Wake() }

// Place is a position in the gate's queue that needs no task. A parked task costs a stack and a timer, so a
// server that parked one for each lookup would answer fewer just when it has most to do.
type Place struct {
	waiter
	waited time.Duration
}

// Queue is Admit for work that has no task yet. It reports whether the work may start now. If not, the work is
// woken when its place comes up, perhaps before Queue returns. Either way the work must begin by calling Leave.
func (s *Scheduler) Queue(p *Place, class Class, account *Account, work Waker) (ready bool) {
	now := s.host.Uptime()
	if s.spendCredit(class, account, now) {
		return true
	}
	*p = Place{waiter: waiter{class: class, account: account, waker: work}}
	s.joinGate(&p.waiter, now)
	return false
}

// Leave gives up a place, and refuses the work if it has waited so long that its caller has gone elsewhere.
func (s *Scheduler) Leave(p *Place) error {
	if p.waker == nil {
		return nil
	}
	s.leaveGate(&p.waiter)
	p.waited = s.host.Uptime() - p.joined
	if class := &classes[p.class]; p.waited > class.patience {
		return s.refuse(p.class, class.refusal)
	}
	return nil
}

// spendCredit reports whether short work may start without queueing.
func (s *Scheduler) spendCredit(class Class, account *Account, now time.Duration) bool {
	left := time.Duration(s.gate.credit.Add(-int64(classes[class.lane()].cost)))
	if left < 0 {
		return false
	}
	if left < s.fullCredit()/2 {
		s.startPacer()
	}
	s.gate.queues[class.lane()].habit.pass(now)
	for a := account; a != nil && class == Lookup; a = a.parent {
		a.lookups.pass(now)
	}
	return true
}

func (s *Scheduler) joinGate(w *waiter, now time.Duration) *fairQueue {
	if w.account == nil {
		w.account = NewAccount(usualRate, 0)
	}
	q := &s.gate.queues[w.class.lane()]
	s.gate.count(w, 1)
	q.join(w, now)
	s.startPacer()
	return q
}

func (s *Scheduler) leaveGate(w *waiter) {
	if s.gate.count(w, -1); w.class.lane() <= Handshake && s.gate.awaited() == 0 {
		s.gate.cleared.Fire()
	}
}

// count adds a waiter to the backlogs, or takes it off them.
func (g *gate) count(w *waiter, sign int64) {
	cost := sign * int64(classes[w.class.lane()].cost)
	for a := w.account; a != nil && w.class == Lookup; a = a.parent {
		a.backlog.Add(cost)
	}
	g.backlog[w.class.lane()].Add(cost)
}

func (s *Scheduler) startPacer() {
	if !s.gate.pacing.Load() && s.gate.pacing.CompareAndSwap(false, true) {
		s.host.Go(s.pace)
	}
}

// pace runs rounds until nothing waits.
func (s *Scheduler) pace() {
	last := s.host.Uptime()
	for unqueued, prompt := last, last; ; { // when a round last left no lookup waiting, and little short work
		s.host.Yield()
		last = s.countWaits(last)
		s.gate.release(roundPerCore*time.Duration(s.cores), last, s.inBurst(last))
		if s.gate.queues[Lookup].length() == 0 {
			unqueued = last
		}
		s.noteQueue(unqueued, last)
		if s.gate.awaited() <= int64(s.fullCredit()) {
			prompt = last
		} else if last-prompt >= longQueue {
			s.respite.extend(last)
		}
		if !s.gate.empty() {
			continue
		}
		s.gate.credit.Store(int64(s.fullCredit()))
		// A task that queued since the release may have found the pacer still running.
		s.gate.pacing.Store(false)
		if s.gate.empty() || !s.gate.pacing.CompareAndSwap(false, true) {
			return
		}
	}
}

// countWaits adds a round to the waits of those in the queues, which spares each of them the clock.
func (s *Scheduler) countWaits(since time.Duration) (now time.Duration) {
	now = s.host.Uptime()
	for class := range s.gate.queues {
		s.stats.waited[class].Add(s.gate.backlog[class].Load() / int64(classes[class].cost) * int64(now-since))
	}
	return now
}

// release lets a round's worth of waiters go on. A class is first allowed three quarters of what those before it
// left, so a flood of one cannot shut out the rest. On one core two floods leave nothing, so each has a little regardless.
func (g *gate) release(round, now time.Duration, burst bool) {
	least, cut := leastAllowance, time.Duration(g.surgeCut(now))
	if g.surgeCut(now+arrearsMemory-slowRound) > 1 { // arrears were seen within the last slowRound
		round, least = longRound*round, longRound*least
	}
	left := round
	for _, class := range laneOrder {
		allowance, usual := max(left*3/4, least), round
		if class > Lookup && class != Handshake { // a bystander's handshake looks like the surge's
			if allowance /= cut; burst { // these requests can outlast it, and a lookup cannot
				usual /= cut
			}
		}
		left -= g.queues[class].releaseShare(allowance, usual, now)
	}
	for _, class := range laneOrder {
		left -= g.queues[class].releaseUpTo(left, now)
	}
}

// surgeCut divides what other work keeps for itself while lookups wait. Each kind keeps little, but a surge of all kinds
// at once would take half of the server. So while any account's usual lookups are in arrears, each keeps much less.
func (g *gate) surgeCut(now time.Duration) int {
	if int64(now) < g.queues[Lookup].arrearsUntil.Load() {
		return usualFavour
	}
	return 1
}

// inBurst reports whether lookups are in arrears during a respite. That cannot last, so other work may then get less than it usually needs.
func (s *Scheduler) inBurst(now time.Duration) bool {
	return s.respite.lasts(now) && s.gate.surgeCut(now) > 1
}

func (g *gate) empty() bool {
	for class := range g.queues {
		if g.queues[class].length() > 0 {
			return false
		}
	}
	return true
}

// Await has a request wait up to limit for an event, and then pass the gate again. One event may end the
// waits of thousands, and only waking them all would hold up everyone else. So an account's requests call
// wait a few at a time, with what is left of the limit, and the others follow as those pass the gate.
func (s *Scheduler) Await(ctx context.Context, class Class, limit time.Duration, wait func(limit time.Duration) error) error {
	account, deadline := TicketOf(ctx).Account(), s.host.Uptime()+limit
	if account != nil {
		token := account.token()
		token.prepare.Do(func() { token.awaiting = host.NewSlots(s.host, awaitingPerCore*s.cores, math.MaxInt) })
		if err := token.awaiting.Take(ctx, limit); err == nil { // otherwise wait has only one look
			defer token.awaiting.Release()
		}
	}
	if err := wait(max(deadline-s.host.Uptime(), 0)); err != nil {
		return err
	}
	return s.Admit(ctx, class, account)
}
