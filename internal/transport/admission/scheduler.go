// Package admission decides which work a server does next, and which it refuses.
//
// A Scheduler has one place for each core. Work computes only while it holds one, and gives it up to wait for anything.
// A free core goes to the first class, in a fixed order, that is within its share of the measured time.
//
// A request gets a Ticket, which holds its memory and starts it on a core. Whatever may compute for long, or
// after a wait, does so in a Turn.
package admission

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
)

const (
	// slice is how long work computes before other work may have its core, and before a busy server polls the network.
	slice = 500 * time.Microsecond
	// Work that has kept a core for stallLimit is taken to be waiting, as on a page fault, and its core goes to other work.
	// After hangLimit its log's disk is taken to have hung.
	stallLimit, hangLimit = 2 * time.Millisecond, time.Second
	// longestCharge keeps a stall of the machine from being charged to whoever was running.
	longestCharge = 20 * time.Millisecond
	// A server is strained for strainMemory after lookups or updates have queued for longQueue without a break.
	longQueue, strainMemory = 250 * time.Millisecond, time.Second
)

// Scheduler shares one server's processors, and its memory for requests. It is safe for concurrent use.
type Scheduler struct {
	*resources
	log string // see ForLog
}

// resources are what all of a server's logs share.
type resources struct {
	host   host.Host
	cores  int
	memory memory
	stats  stats
	upkeep *Account
	peers  *Account // see OpenForPeer
	loans  *Account // the part of that for lookups with no ticket

	postponedUntil atomic.Int64 // the time by which all refused monitoring is due back
	strainedUntil  atomic.Int64 // a time

	mu       sync.Mutex
	root     queue
	rest     queue             // the parent of the classes that can wait
	queues   [classCount]queue // of the classes
	common   [classCount]queue // of the callers that have none of their own
	free     int               // cores
	holders  []*waiter         // work that has a core, and turns that have stalled
	turns    [classCount]int   // counts the bounded holders
	hung     map[string]int    // counts each log's turns that have hung
	unpolled time.Duration     // computed since the last poll of the network
	watching bool              // a look for stalls is due
	serial   uint64
}

// Unlimited is a memory that never runs out.
const Unlimited = math.MaxInt64 / 4

// New returns a scheduler for some cores, and some bytes of memory for requests in progress.
func New(h host.Host, cores int, memory int64) *Scheduler {
	s := &Scheduler{resources: &resources{host: h, cores: max(cores, 1), free: max(cores, 1), hung: map[string]int{}}}
	s.memory.capacity, s.upkeep = memory, &Account{parent: NewAccount(usualRate, 0)}
	s.peers = NewAccount(float64(s.cores)/costPerRequest.Seconds(), 0) // whose share is the whole server
	s.rest = queue{parent: &s.root, least: leastRest, whole: restShare, rivals: []*queue{&s.queues[Update], &s.queues[Handshake]}, isClass: true}
	parent, others := &s.root, []*queue{&s.rest}
	for _, class := range order {
		s.queues[class] = queue{parent: parent, least: classes[class].share, most: classes[class].most, isClass: true}
		s.common[class] = queue{parent: &s.queues[class], most: 1}
		if class == Lookup {
			s.queues[class].whole, s.queues[class].rivals, parent = 1, slices.Clone(others), &s.rest
		}
		others = append(others, &s.queues[class])
	}
	s.peers.named[Lookup], s.loans = &queue{parent: &s.queues[Lookup], least: peersShare, most: 1}, s.peers.Named("")
	return s
}

// ForLog returns the same scheduler, for the work of one of the logs that a server shares it among.
// Turns that hang on one log's disk then stop only that log's work.
func (s *Scheduler) ForLog(name string) *Scheduler { return &Scheduler{s.resources, name} }

// Cores returns the processors that it shares.
func (s *Scheduler) Cores() int { return s.cores }

// Memory returns the bytes that requests in progress may hold.
func (s *Scheduler) Memory() int64 { return s.memory.capacity }

// Strained reports whether lookups or updates have lately lacked processors. Work that is not
// admitted here, such as the epochs of a move, should then be held back where it starts.
func (s *Scheduler) Strained() bool { return int64(s.host.Monotonic()) < s.strainedUntil.Load() }

// CheckQueue refuses work if so many of its class wait for each core.
func (s *Scheduler) CheckQueue(class Class, perCore int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queues[class].waiting < perCore*s.cores {
		return nil
	}
	return s.refuse(class, classes[class].refusal)
}

// Screen refuses a caller's job before any work is done for it, if its queue is shedding and has a full window.
func (s *Scheduler) Screen(class Class, caller *Account) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := caller.queues[class]
	if q == nil || q.shedUntil == 0 || len(q.fresh) < max(int(q.window.size), leastWindow) {
		return nil
	}
	now := s.host.Monotonic()
	if now >= q.shedUntil {
		return nil
	}
	q.shedUntil, q.screenedUntil = now+shedMemory, now+shedMemory
	return s.refuse(class, classes[class].refusal)
}

// waiter is one claim to a core. It has either a task that is parked on ready, or a job for a worker to run.
type waiter struct {
	class   Class
	ticket  *Ticket
	account *Account // is charged
	queue   *queue
	log     string
	ahead   bool // it goes before its queue's fresh work
	bounded bool // it counts among its class's turns even while it has stalled
	state   state

	arrived time.Duration // the time as of which it queues
	since   time.Duration // the time at which it joined its queue, and then that at which it got its core
	serial  uint64
	ready   chan struct{}
	job     Job
}

type state uint8

const (
	queued state = iota
	running
	stalled // its core has gone to other work
	hung
)

// join gives a waiter a core, or else queues it.
func (s *Scheduler) join(w *waiter, now time.Duration) (started bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serial++
	w.serial, w.since, w.queue = s.serial, now, s.queueOf(w, now)
	if s.free > 0 && s.turns[w.class] < s.cores {
		if s.start(w, now); w.job != nil {
			w.ticket.window = w.queue.adjustWindow(now, 0)
		}
		return true
	}
	if w.job == nil {
		w.ready = make(chan struct{})
	}
	if w.queue.add(w, now); !s.watching {
		s.watching = true
		s.host.After(stallLimit/2, s.watch)
	}
	s.dispatch(now, false)
	return false
}

// acquire returns once a waiter has a core, or refuses it.
func (s *Scheduler) acquire(ctx context.Context, w *waiter, now, patience time.Duration) error {
	if patience != host.Forever { // a turn that has only yielded must get its core back
		if patience = w.patience(now, patience); patience < 0 {
			return s.refuse(w.class, classes[w.class].refusal)
		}
	}
	if s.join(w, now) {
		return nil
	}
	w.ticket.countQueued(1, now)
	err := s.host.Wait(ctx, w.ready, patience)
	woke := s.host.Monotonic()
	w.ticket.countQueued(-1, woke)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil || w.state != queued {
		w.since = woke // its wait for Go's scheduler is not its own work
		return nil
	}
	at, _ := slices.BinarySearchFunc(*w.line(), w, byArrival)
	w.queue.remove(w.line(), at, 1)
	s.stats.waited[w.class].Add(int64(woke - now))
	return s.refuse(w.class, classes[w.class].refusal)
}

func (s *Scheduler) start(w *waiter, now time.Duration) {
	for q := w.queue; q.parent != nil; q = q.parent {
		q.parent.clock = max(q.parent.clock, q.spent)
	}
	s.free--
	w.state, w.since, s.holders = running, now, append(s.holders, w)
	if w.bounded {
		s.turns[w.class]++
	}
	if w.job != nil && w.ticket != nil {
		w.ticket.step.Store(w)
	}
}

// release charges a waiter for its time and hands its core on. If the caller is a worker, it may be given the next job.
func (s *Scheduler) release(w *waiter, worker bool) (next *waiter) {
	now := s.host.Monotonic()
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.state == hung {
		s.hung[w.log]--
	} else if w.bounded {
		s.turns[w.class]--
	}
	if w.state == running {
		s.free++
	}
	s.holders = slices.DeleteFunc(s.holders, func(holder *waiter) bool { return holder == w })
	s.charge(w, now, now-w.since)
	return s.dispatch(now, worker)
}

func (s *Scheduler) charge(w *waiter, now, used time.Duration) {
	used = min(max(used, 0), longestCharge)
	s.unpolled += used
	s.stats.computed[w.class].Add(int64(used))
	w.account.charge(now, used)
	w.ticket.charge(now, used)
	class, standing := &s.queues[w.class], standingQueue
	if w.class == Update { // one head ends many at once
		standing = longQueue
	}
	if class.waiting > 0 && now-class.since > standing {
		class.calmFrom = now + calmAfter
	}
	w.queue.charge(used.Seconds()/float64(s.cores), now < class.calmFrom)
}

// dispatch hands out the free cores.
func (s *Scheduler) dispatch(now time.Duration, worker bool) (own *waiter) {
	// A task that waits for a page holds no processor, but may hold a lock that keeps it from ending its turn.
	lent := min(int(host.PageWaits()), 3*s.cores)
	for s.free+lent > 0 {
		w := s.next(now, s.cores+lent)
		switch {
		case w == nil:
			return own
		case w.ready != nil:
			close(w.ready)
		case worker && own == nil:
			own = w
		default:
			s.host.Go(func() { s.work(w) })
		}
	}
	return own
}

// poll stands for a core's look at the network. Go polls only when a processor has nothing to run, so without
// it the requests would wait unseen in the kernel. It also lets the tasks run that need no core, such as readers.
var poll = new(waiter)

// next gives a free core to the work that is due, and returns that, or nil. No class may have over some turns,
// but one that has them all still refuses its expired jobs.
func (s *Scheduler) next(now time.Duration, mostTurns int) *waiter {
	if s.unpolled >= slice && s.free <= 1 || s.unpolled >= 4*slice {
		s.unpolled, s.free = 0, s.free-1
		return poll
	}
	class := classCount
	for _, c := range order {
		if q := &s.queues[c]; q.waiting > 0 && (class == classCount || q.precedes(&s.queues[class])) &&
			(s.turns[c] < mostTurns || q.overdue(now, classes[c].patience) != nil) {
			class = c
		}
	}
	if class == classCount {
		return nil
	}
	if class <= Update && now-s.queues[class].since >= longQueue {
		s.strainedUntil.Store(int64(now + strainMemory))
	}
	leaf, patience := s.queues[class].neediest(), classes[class].patience
	if s.turns[class] >= mostTurns {
		leaf = s.queues[class].overdue(now, patience)
	}
	w := leaf.take(now, patience)
	if w.since > 0 {
		s.stats.waited[class].Add(int64(now - w.since))
	}
	s.start(w, now)
	return w
}

// work runs jobs to completion on one core, until none is due or one of them gives the core up.
func (s *Scheduler) work(w *waiter) {
	for host.GrowStack(); w != nil; {
		if w == poll {
			s.host.Yield()
			now := s.host.Monotonic()
			s.mu.Lock()
			s.free++
			w = s.dispatch(now, true)
			s.mu.Unlock()
			continue
		}
		if w.job.Run(); w.ticket != nil && !w.ticket.step.CompareAndSwap(w, nil) {
			return
		}
		w = s.release(w, true)
	}
}

// watch takes the cores from work that has stalled, for as long as other work waits. It polls before it uses them,
// which takes until a processor is idle. A stalled turn still counts against its class, so a slow disk gathers few of them.
func (s *Scheduler) watch() {
	now := s.host.Monotonic()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holders = slices.DeleteFunc(s.holders, func(w *waiter) bool {
		switch age := now - w.since; {
		case w.state == running && age >= stallLimit:
			w.state = stalled
			s.host.Go(func() { s.work(poll) })
			return !w.bounded
		case age >= hangLimit && w.log != "":
			w.state = hung
			s.hung[w.log]++
			s.turns[w.class]--
			return true
		}
		return false
	})
	s.dispatch(now, false)
	if s.watching = s.root.waiting > 0; s.watching {
		s.host.After(stallLimit, s.watch)
	}
}

func (s *Scheduler) hasHung() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hung[s.log] >= s.cores
}

// refusals is the job of refusing some requests that have waited too long.
type refusals []*waiter

func (r refusals) Run() {
	s, class := r[0].ticket.scheduler, r[0].class
	s.stats.refused[class].Add(int64(len(r)))
	s.stats.waited[class].Add(int64(len(r)) * int64(s.host.Monotonic()-r[len(r)/2].arrived))
	for _, w := range r {
		w.ticket.expired = classes[class].refusal
		w.job.Run()
	}
}

func (s *Scheduler) refuse(class Class, refusal error) error {
	s.stats.refused[class].Add(1)
	return refusal
}
