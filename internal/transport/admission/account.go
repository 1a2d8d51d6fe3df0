package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
)

const (
	// costPerRequest turns a token's rate into its share of a processor: a tenth, at 1,000 requests a second.
	costPerRequest = 100 * time.Microsecond
	// An account is overdrawn once it has used its share for this far ahead, and owes for no more than longestDebt.
	overdraft   = time.Second
	longestDebt = 10 * time.Second
	// longestCharge keeps a stall of the machine from being charged to whoever was running.
	longestCharge = 20 * time.Millisecond
	// longestInterval keeps the arithmetic of an absurdly low rate from overflowing.
	longestInterval = 24 * time.Hour
	usualRate       = 1000
)

// Account is what one token has used of one server, or one named caller's part of that. See Named.
type Account struct {
	// parent is the token's account if this is a named caller's, which then uses only the rate and the fields from held to favour.
	parent *Account

	rate     float64       // requests a second
	interval time.Duration // between them, at that rate
	burst    time.Duration // of intervals

	// Each of these is the time until which the account has used up its share.
	requests    atomic.Int64
	short, bulk atomic.Int64 // apart, so that an edge server's monitoring cannot set back its lookups

	held [pools]atomic.Int64 // bytes

	backlog atomic.Int64 // the cost of its lookups that wait at the gate
	lookups habit
	lines   [lanes][]*waiter // all its work that waits there, guarded by each lane's queue
	favour  [lanes]int32     // the weight of each of those lines among its token's; likewise

	callers [lanes]atomic.Int32 // counts the token's lines that are not empty
	favours [lanes]int32        // sums their weights, guarded by each lane's queue
	names   names
	shared  atomic.Bool // it has had more than one name

	prepare  sync.Once
	awaiting *host.Slots // see Await

	guests atomic.Pointer[Account]
}

// NewAccount returns the account of a token that may make some requests a second, and save up a burst of them.
func NewAccount(rate float64, burst int) *Account {
	interval := time.Duration(min(float64(time.Second)/rate, float64(longestInterval)))
	return &Account{rate: rate, interval: interval, burst: max(time.Duration(burst)*interval, time.Second)}
}

// Rate returns the requests that the account may make in a second.
func (a *Account) Rate() float64 { return a.rate }

// Guests returns the account of the requests with unverified tokens on the pipelines that this account's token opened.
// A forged token costs its sender nothing, so forgeries must share an account with nobody else's requests.
func (a *Account) Guests() *Account {
	a = a.token()
	if a.guests.Load() == nil {
		a.guests.CompareAndSwap(nil, NewAccount(a.rate, 0))
	}
	return a.guests.Load()
}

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

// share returns the processors that the account may use before others go ahead of it.
func (a *Account) share() float64 { return a.rate * costPerRequest.Seconds() }

func (a *Account) meter(class Class) *atomic.Int64 {
	if class.bulk() {
		return &a.token().bulk
	}
	return &a.token().short
}

// overdrawn returns the uptime until which the account is overdrawn, or zero if it is not.
func (a *Account) overdrawn(class Class, now time.Duration) time.Duration {
	if a == nil {
		return 0
	}
	until := time.Duration(a.meter(class).Load()) - overdraft
	if until <= now {
		return 0
	}
	return until
}

// charge counts time on a processor.
func (a *Account) charge(class Class, now, used time.Duration) {
	if a == nil {
		return
	}
	meter, owed := a.meter(class), time.Duration(min(float64(min(used, longestCharge))/a.share(), float64(longestDebt)))
	for {
		before := meter.Load()
		after := min(max(time.Duration(before), now)+owed, now+longestDebt)
		if meter.CompareAndSwap(before, int64(after)) {
			return
		}
	}
}
