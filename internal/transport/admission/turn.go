package admission

import (
	"cmp"
	"container/heap"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
)

const (
	// A slice is how long bulk work computes between two polls of the network, and so about the longest
	// that it holds up a lookup. A poll costs some tens of microseconds.
	shortSlice, longSlice = 250 * time.Microsecond, 2 * time.Millisecond
	// While lookups wait, a store's upkeep has one part in upkeepPart of one core, and an epoch one in epochPart of each of its own.
	upkeepPart, epochPart = 4, 3
	// epochLeisure is less than voters take over a large epoch.
	epochLeisure = 250 * time.Millisecond
	// A server counts as answering lookups for this long after one.
	lookupMemory = time.Second
	// resumePatience is the longest wait of work that has begun.
	resumePatience = 5 * time.Second
)

// turns bounds and orders the bulk work that computes at once.
type turns struct {
	queue
	// These count the turns that are held, and those of them that overdrawn accounts have. The queue guards them.
	running, overdrawn int
	byClass            [classCount]int // the turns that are held; likewise
	applyingUntil      time.Duration   // the uptime until which bulk work gives way to an epoch; likewise
	holders            []*waiter       // likewise
	sinceMonitor       int             // turns handed out since monitoring had one; likewise

	ticketless [classCount]atomic.Int64 // the waiters that have no Ticket

	shares       [groups]share
	unpolled     atomic.Int64 // time computed since the last poll
	sawLookup    atomic.Bool
	lookupsUntil atomic.Int64 // an uptime
	leisureUntil atomic.Int64 // likewise, for the epoch that is being applied
	unrested     atomic.Int64 // time that it has computed since it last rested
}

// Turn is one task's leave to compute. The task must end it before any wait for a peer, who may need a
// turn here first, and may then begin it again. The zero Turn is never refused, and charges nobody.
type Turn struct {
	scheduler *Scheduler
	ctx       context.Context
	ticket    *Ticket
	account   *Account
	class     Class

	arrived time.Duration // the uptime as of which it queues
	resumed bool          // it has been begun before
	timed   bool          // it has begun, and not ended
	held    *waiter       // its place among those running
	since   time.Duration // the uptime up to which it has been charged
}

// Turn returns a turn that has not begun, for the request whose ticket ctx carries, if any.
func (s *Scheduler) Turn(ctx context.Context, class Class) Turn {
	t := Turn{scheduler: s, ctx: ctx, ticket: TicketOf(ctx), class: class}
	if t.ticket != nil {
		t.account = t.ticket.account
	}
	return t
}

// Enter waits until a request of many turns may have its first. Until then it needs no tasks, and no memory for
// its results. Its turns go before those of later requests, so few are under way at once however many wait.
func (s *Scheduler) Enter(ctx context.Context, class Class) error {
	turn := s.Turn(ctx, class)
	defer turn.End()
	return turn.Begin()
}

// Continue is Enter for a part of a request that has entered at another server, which holds its memory meanwhile.
// It goes before the requests of its class that wait here.
func (s *Scheduler) Continue(ctx context.Context, class Class) error {
	if ticket := TicketOf(ctx); ticket != nil {
		ticket.arrival(s.host.Uptime() - min(classes[class].patience, classes[class].lag))
	}
	return s.Enter(ctx, class)
}

// Each runs job(0) to job(n-1) side by side, each in a turn, and returns the first error in their order.
// All queue as of this call, so that calls end one after another. A job should take a few milliseconds at most.
func (s *Scheduler) Each(ctx context.Context, class Class, n int, job func(i int, turn *Turn) error) error {
	arrived := s.host.Uptime()
	var failed atomic.Bool
	// With more tasks than turns, the call keeps its place in the queue between one job and the next.
	return host.Each(s.host, n, 2*s.cores, func(i int) (err error) {
		if failed.Load() {
			return nil
		}
		turn := s.Turn(ctx, class)
		turn.arrived = arrived
		defer turn.End()
		err = cmp.Or(ctx.Err(), turn.Begin())
		if err == nil {
			err = job(i, &turn)
		}
		failed.CompareAndSwap(false, err != nil)
		return err
	})
}

// Begin waits until the task may compute, or refuses it. Short work has passed the gate and need not
// wait, unless its account is overdrawn. It then queues as bulk work does. A turn that has begun just goes on.
func (t *Turn) Begin() error {
	s := t.scheduler
	if s == nil || t.timed {
		return nil
	}
	if t.class == Lookup && !s.turns.sawLookup.Load() {
		s.turns.sawLookup.Store(true)
	}
	if !t.class.bulk() && (t.account == nil || t.account.share() >= float64(s.cores)) {
		return nil // it cannot be overdrawn
	}
	t.since = s.host.Uptime()
	if t.class.bulk() || t.account.overdrawn(t.class, t.since) > 0 {
		if err := t.take(); err != nil {
			return err
		}
	}
	t.timed, t.resumed = true, true
	return nil
}

func (t *Turn) take() error {
	s, class := t.scheduler, &classes[t.class]
	t.arrived = cmp.Or(t.arrived, t.since)
	if t.ticket != nil {
		t.arrived = t.ticket.arrival(t.arrived)
	}
	s.turns.Lock()
	w := s.turns.add(t.class, t.account, max(t.arrived, t.account.overdrawn(t.class, t.since))+class.lag)
	w.log = s.log
	s.dispatch(t.since)
	s.turns.admitReserved(t.class, t.since)
	s.lendStalled(t.since)
	queued := w.index >= 0
	s.turns.Unlock()
	if queued {
		patience := class.patience
		if t.resumed || t.ticket.hasBegun() {
			patience = resumePatience
		}
		if t.ticket == nil {
			s.turns.ticketless[t.class].Add(1)
			defer s.turns.ticketless[t.class].Add(-1)
		}
		began := t.since
		t.ticket.countQueued(1, began)
		err := s.await(t.ctx, s.turns.withdraw, w, patience)
		t.since = s.host.Uptime()
		t.ticket.countQueued(-1, t.since)
		s.stats.waited[t.class].Add(int64(t.since - began))
		if t.class == Owner && t.account.overdrawn(t.class, began) == 0 {
			s.noteQueue(began, t.since)
		}
		if err != nil {
			return err
		}
	}
	t.held = w
	w.stepped.Store(int64(t.since))
	t.ticket.begin()
	return nil
}

// Yield lets short work go first, if bulk work has had a slice. Call it between the steps of a long job.
// It does nothing to a nil Turn.
func (t *Turn) Yield() {
	if t == nil || t.held == nil {
		return
	}
	s := t.scheduler
	used := t.charge()
	t.held.stepped.Store(int64(t.since))
	s.stats.computed[t.class].Add(int64(used))
	slice := longSlice
	if s.turns.lookupsAt(t.since) {
		slice = shortSlice
	}
	if t.keepToShare(used, slice) {
		t.since = s.host.Uptime()
	}
}

// giveWay ends a step of long work that holds no turn. It sleeps while any lookup waits at the gate.
// So that a flood stops nothing for good, it keeps one part in some of the time.
func (s *Scheduler) giveWay(used, slice time.Duration, parts int) {
	s.poll(used, slice)
	s.standBack(min(used, longestCharge) * time.Duration(parts-1))
}

// poll looks at the network once in each slice of long work, unless short work is known to wait.
func (s *Scheduler) poll(used, slice time.Duration) {
	if s.gate.awaited() == 0 && time.Duration(s.turns.unpolled.Add(int64(used))) >= slice {
		s.turns.unpolled.Store(0)
		s.host.Yield()
	}
}

// standBack sleeps until no short work waits, or up to a limit, and reports whether the gate has cleared.
//
// To yield and not sleep would keep the processor. The runtime takes tasks from a busy one's queue only if
// the network has none for it, and a task that yields is always there.
func (s *Scheduler) standBack(limit time.Duration) (cleared bool) {
	unawaited := func() bool { return s.gate.awaited() == 0 }
	return unawaited() || s.gate.cleared.Until(context.Background(), s.host, limit, unawaited) == nil
}

// End lets another task compute. It does nothing to a turn that has not begun.
func (t *Turn) End() {
	switch s := t.scheduler; {
	case t.held != nil:
		t.Yield()
		s.turns.Lock()
		s.turns.count(t.held, -1)
		s.dispatch(t.since)
		s.turns.admitReserved(t.class, t.since)
		s.lendStalled(t.since)
		s.turns.Unlock()
	case t.timed:
		t.charge()
	}
	t.timed, t.held = false, nil
}

func (t *Turn) charge() time.Duration {
	now := t.scheduler.host.Uptime()
	used := now - t.since
	t.since = now
	t.account.charge(t.class, now, used)
	return used
}

// Apply runs the application of an epoch. The next head waits for that, and so does every update,
// so bulk work leaves it half of the cores. One task of each log at a time may call it.
// Where logs share the server, that lasts only for stallLimit, since this log's disk may have hung.
func (s *Scheduler) Apply(apply func() error) error {
	now, until := s.host.Uptime(), time.Duration(math.MaxInt64)
	if s.log != "" {
		until = now + stallLimit
	}
	s.turns.leisureUntil.Store(int64(now + epochLeisure))
	s.setApplying(until)
	defer s.setApplying(0)
	return apply()
}

// Applied lets lookups go first after a step of an epoch, which has taken some time. The caller holds no lock that they need.
//
// A new epoch also rests for half of the time, since its head is still a while off. At full speed it would leave the
// kernel and the network no core, and they would take one from some thread that has lookups in hand.
func (s *Scheduler) Applied(used time.Duration) {
	if now := s.host.Uptime(); s.turns.lookupsAt(now) && int64(now) < s.turns.leisureUntil.Load() {
		if owed := time.Duration(s.turns.unrested.Add(int64(used))); owed >= longSlice {
			_ = host.Sleep(context.Background(), s.host, min(time.Duration(s.turns.unrested.Swap(0)), longestCharge)) // it cannot fail
		}
	}
	s.giveWay(used, longSlice, epochPart)
}

func (s *Scheduler) setApplying(until time.Duration) {
	s.turns.Lock()
	defer s.turns.Unlock()
	s.turns.applyingUntil = until
	s.dispatch(s.host.Uptime())
}

// dispatch hands out the free turns. The caller holds the queue's lock.
func (s *Scheduler) dispatch(now time.Duration) {
	q := &s.turns
	applying := now < q.applyingUntil
	for len(q.waiters) > 0 && q.running < s.turnLimit(now) {
		if !applying {
			q.favourMonitoring(now)
		}
		first := q.waiters[0]
		until := first.account.overdrawn(first.class, now)
		if key := until + classes[first.class].lag; key > first.key { // its account was overdrawn while it waited
			first.key = key
			heap.Fix(&q.waiters, 0)
			continue
		}
		if applying && s.cores == 1 && classes[first.class].lag > 0 { // half of one core would double the epoch's time
			return
		}
		// Costly work makes garbage and has long steps, which lookups feel even though it yields.
		first.overdrawn = until > 0
		if first.overdrawn && q.overdrawn >= max(s.cores/4, 1) && q.lookupsAt(now) {
			return
		}
		if q.sinceMonitor++; first.class == Monitor {
			q.sinceMonitor = 0
		}
		q.count(q.pop(), 1)
		first.wake()
	}
}

// admitReserved gives syncs, tops or updates one turn beyond the limit, unless they have one. A turn is never taken back, and a long
// request keeps its place for all its turns. So each step of an update would otherwise wait for a sleeper's whole batch.
func (q *turns) admitReserved(class Class, now time.Duration) {
	if class < Sync || class > Owner || q.byClass[class] > 0 {
		return
	}
	if q.promote(func(w *waiter) bool { return w.class == class && w.account.overdrawn(class, now) == 0 }) {
		q.waiters[0].overdrawn = false
		w := q.pop()
		q.count(w, 1)
		w.wake()
	}
}

// promote moves the earliest of some waiters to the front, and reports whether there is one.
func (q *turns) promote(eligible func(*waiter) bool) bool {
	var earliest *waiter
	for _, w := range q.waiters {
		if eligible(w) && (earliest == nil || w.key < earliest.key) {
			earliest = w
		}
	}
	if earliest != nil {
		earliest.key = q.waiters[0].key - 1
		heap.Fix(&q.waiters, earliest.index)
	}
	return earliest != nil
}

// favourMonitoring gives one turn in a few to the monitoring that has waited longest, once that is about to be refused.
// Its lag is longer than its patience, so while any other work queued without a break it would get none at all.
func (q *turns) favourMonitoring(now time.Duration) {
	const turnsApart, longWait = 3, time.Second
	if q.sinceMonitor < turnsApart {
		return
	}
	q.sinceMonitor = 0 // so that a queue with none is not searched at every turn
	q.promote(func(w *waiter) bool { return w.class == Monitor && now-(w.key-classes[Monitor].lag) >= longWait })
}

func (q *turns) count(w *waiter, change int) {
	if q.running += change; change > 0 {
		q.holders = append(q.holders, w)
	} else {
		q.holders = slices.DeleteFunc(q.holders, func(holder *waiter) bool { return holder == w })
	}
	q.byClass[w.class] += change
	if w.overdrawn {
		q.overdrawn += change
	}
}

// turnLimit gives bulk work every core that short work leaves idle. But a task that waits for a mapped
// page keeps its core and cannot yield, so a quarter of them are kept for lookups while there are any.
func (s *Scheduler) turnLimit(now time.Duration) int {
	switch {
	case now < s.turns.applyingUntil:
		return max(s.cores/2, 1)
	case s.turns.lookupsAt(now):
		return s.cores - s.cores/4
	default:
		return s.cores
	}
}

// lookupsAt reports whether the server has lately answered a lookup. The flag spares lookups the clock.
func (q *turns) lookupsAt(now time.Duration) bool {
	if q.sawLookup.Load() {
		q.sawLookup.Store(false)
		q.lookupsUntil.Store(int64(now + lookupMemory))
	}
	return int64(now) < q.lookupsUntil.Load()
}
