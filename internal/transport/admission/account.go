package admission

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyferry.example/keyferry/internal/host"
)

const (
	// costPerRequest turns a token's rate into its share of a core: a tenth, at usualRate.
	costPerRequest, usualRate = 100 * time.Microsecond, 1000
	// heavyShare is the part of a core beyond which an account gets queues of its own. A second's worth of
	// it must first be served from the common queue, so it also bounds how long an unnamed edge shares a crowd's wait.
	heavyShare = 0.004
	// In a long log one phone's sync or monitoring takes tens of milliseconds, in several requests. So those
	// classes allow longGrace more of that share, or a phone's later requests would wait behind everyone's first.
	longGrace = 30 * time.Second
	// longestStay is the work after which a request no longer keeps its place. Those behind it must still begin within their patience.
	longestStay = 240 * time.Millisecond
	// longestInterval keeps the arithmetic of an absurdly low rate from overflowing.
	longestInterval = 24 * time.Hour
	// mostNames is how many of one token's callers are remembered between their connections.
	mostNames = 1024
)

// Account is what one token has used of one server, or one named caller's part of that. See Named.
type Account struct {
	parent *Account // the token's, if this is a named caller's

	rate     float64       // requests a second
	interval time.Duration // between them, at that rate
	burst    time.Duration // of intervals
	requests atomic.Int64  // the time until which it has used up its rate

	held [pools]atomic.Int64 // bytes
	// use and longUse are measured against heavyShare. The others are against the token's share, for each pool apart, so that its monitoring cannot set back its lookups.
	use, longUse meter
	shares       [pools]meter

	// The scheduler's lock guards these.
	queues [classCount]*queue // leaves
	named  [classCount]*queue // the parents of its named callers' leaves

	names    atomic.Pointer[lru.Cache[string, *Account]]
	shared   atomic.Bool // it has had more than one name
	guests   atomic.Pointer[Account]
	prepare  sync.Once
	awaiting *host.Slots // see Await
}

// NewAccount returns the account of a token that may make some requests a second, and save up a burst of them.
func NewAccount(rate float64, burst int) *Account {
	interval := time.Duration(min(float64(time.Second)/rate, float64(longestInterval)))
	return &Account{rate: rate, interval: interval, burst: max(time.Duration(burst)*interval, time.Second)}
}

// Rate returns the requests that the account may make in a second.
func (a *Account) Rate() float64 { return a.token().rate }

// Named returns the account of one of the callers that share this account's token, such as one edge of many. Callers
// choose their own names, so a name only divides what the token has: its rate, its memory and its time against other tokens.
func (a *Account) Named(name string) *Account {
	token := a.token()
	if token.names.Load() == nil {
		names, _ := lru.New[string, *Account](mostNames) // which fails only for a size below 1
		token.names.CompareAndSwap(nil, names)
	}
	names := token.names.Load()
	if known, ok := names.Get(name); ok {
		return known
	}
	named := &Account{parent: token}
	raced, _, _ := names.PeekOrAdd(name, named)
	token.shared.CompareAndSwap(false, names.Len() > 1)
	return cmp.Or(raced, named)
}

// Guests returns the account of the requests with unverified tokens on the pipelines that this account's token opened.
// A forged token costs its sender nothing, so forgeries must share an account with nobody else's requests.
func (a *Account) Guests() *Account {
	a = a.token()
	if a.guests.Load() == nil {
		a.guests.CompareAndSwap(nil, NewAccount(a.rate, 0))
	}
	return a.guests.Load()
}

func (a *Account) token() *Account { return cmp.Or(a.parent, a) }

// Spend counts n requests against the rate, and returns zero. Otherwise it counts none, and returns how
// long they would have to wait. The time is on any one clock that never jumps.
func (a *Account) Spend(now time.Duration, n int) time.Duration {
	a = a.token()
	for {
		before := a.requests.Load()
		after := max(time.Duration(before), now) + time.Duration(n)*a.interval
		if wait := after - now - a.burst; wait > 0 {
			return wait
		}
		if a.requests.CompareAndSwap(before, int64(after)) {
			return 0
		}
	}
}

func (a *Account) charge(now, used time.Duration) {
	if a != nil {
		a.use.add(now, used, heavyShare, 0)
		a.longUse.add(now, used, heavyShare, longGrace)
	}
}

func (a *Account) share() float64 { return a.Rate() * costPerRequest.Seconds() }

// meter is the time until which some work has used up a share of a core. It remembers at most ten seconds and its grace.
type meter struct{ until atomic.Int64 }

// add counts work. The caller holds the scheduler's lock.
func (m *meter) add(now, used time.Duration, share float64, grace time.Duration) {
	m.until.Store(int64(min(max(float64(m.until.Load()), float64(now))+float64(used)/share, float64(now+grace+10*time.Second))))
}

// overdrawn reports whether the work has used its share for over a second ahead.
func (m *meter) overdrawn(now time.Duration) bool { return m.until.Load() > int64(now+time.Second) }

// hasQueue reports whether an account waits apart from others. Those of a crowd of phones each use little, and wait together.
func (a *Account) hasQueue(class Class, now time.Duration) bool {
	switch {
	case a == nil:
		return false
	case a.parent != nil:
		return true
	case class.isLong():
		return a.longUse.overdrawn(now + longGrace)
	}
	return a.use.overdrawn(now)
}

// queueOf returns the leaf for some work. A sync or monitoring stays in the one where it began, though its own work may make its
// account heavy. It would otherwise make way for every new request, and a busy server would begin them all and finish none in time.
// Its place is settled only once it has begun, since a token's burst joins a queue before any of it has been charged.
func (s *Scheduler) queueOf(w *waiter, now time.Duration) *queue {
	t := w.ticket
	if t == nil || !w.class.isLong() || !t.begun.Load() || t.used > longestStay {
		return s.chooseQueue(w, now)
	}
	if t.home == nil || t.homeClass != w.class {
		t.home, t.homeClass = s.chooseQueue(w, now), w.class
	}
	return t.home
}

// chooseQueue returns the leaf of some work's account, or that of the caller who passed it on, or the common one.
func (s *Scheduler) chooseQueue(w *waiter, now time.Duration) *queue {
	a, parent := w.account, &s.queues[w.class]
	if !a.hasQueue(w.class, now) && w.ticket != nil {
		a = w.ticket.caller
	} else if a == nil && w.class == Lookup {
		a = s.loans
	}
	if !a.hasQueue(w.class, now) {
		return &s.common[w.class]
	}
	if a.queues[w.class] == nil {
		most := a.share() / float64(s.cores)
		if token := a.parent; token != nil {
			token.named[w.class] = cmp.Or(token.named[w.class], &queue{parent: parent, most: most})
			parent = token.named[w.class]
		}
		a.queues[w.class] = &queue{parent: parent, most: most}
	}
	return a.queues[w.class]
}

// countedMemory returns the bytes by which the account's next request for a pool is judged. Where callers share
// a token, each one's bytes count once more, so the caller that holds most is refused while the token still has room.
func (a *Account) countedMemory(p pool) int64 {
	whole := a.token().held[p].Load()
	if a.parent == nil || !a.parent.shared.Load() {
		return whole
	}
	return whole + a.held[p].Load()
}
