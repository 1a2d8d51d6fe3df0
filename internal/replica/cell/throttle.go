package cell

import (
	"context"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
)

// Throttle keeps monitoring to half of the cores while there are lookups, and to an eighth while those
// are slow. Go has no priorities, and a task that waits for a mapped page keeps its core. So it is not
// enough to admit few requests: what counts is how many tasks compute, for this replica or its mates.
type Throttle struct {
	host    host.Host
	turns   *host.Slots
	crowded func() bool
	many    int64 // lookups in one count

	lookups, slow        atomic.Int64
	counting             atomic.Int64 // the uptime at which the count began
	busyUntil, slowUntil atomic.Int64
	owed                 atomic.Int64 // of rest
}

const (
	// Lookups want the cores from busyLookups for each in busyPeriod, and for busyFor after that.
	busyLookups = 25
	busyPeriod  = 100 * time.Millisecond
	busyFor     = time.Second

	// They are slow if one in slowShare takes slowLookup, and for slowFor after that.
	slowLookup = 40 * time.Millisecond
	slowShare  = 10
	slowFor    = 100 * time.Millisecond

	// While they are slow, or close to being refused, a turn is followed by a rest this many times as long.
	crowdedRest  = 3
	shortestRest = 4 * time.Millisecond
	longestRest  = 50 * time.Millisecond
	turnPatience = 4 * time.Second
	maxTurnQueue = 1 << 12
)

var errThrottled = &api.Error{Code: api.Overloaded, Message: "lookups leave no time for monitoring", RetryAfter: 2 * time.Second}

// NewThrottle returns the throttle for some cores. crowded may be nil.
func NewThrottle(h host.Host, cores int, crowded func() bool) *Throttle {
	return &Throttle{host: h, turns: host.NewSlots(h, max(cores/2, 1), maxTurnQueue), crowded: crowded, many: int64(cores) * busyLookups}
}

// NoteLookup counts one that began at some uptime, and has ended.
func (t *Throttle) NoteLookup(began time.Duration) {
	now := t.host.Uptime()
	if now-began >= slowLookup {
		t.slow.Add(1)
	}
	if t.lookups.Add(1)%t.many != 0 {
		return
	}
	if now-time.Duration(t.counting.Swap(int64(now))) <= busyPeriod {
		t.busyUntil.Store(int64(now + busyFor))
	}
	if t.slow.Swap(0)*slowShare >= t.many {
		t.slowUntil.Store(int64(now + slowFor))
	}
}

// turn is leave to compute. The zero value needed none.
type turn struct {
	throttle *Throttle
	began    time.Duration
}

func (t *Throttle) enter(ctx context.Context, lane Lane) (turn, error) {
	if lane != Background || int64(t.host.Uptime()) >= t.busyUntil.Load() {
		return turn{}, nil
	}
	if t.turns.Take(ctx, turnPatience) != nil {
		return turn{}, errThrottled
	}
	return turn{t, t.host.Uptime()}, nil
}

// tasks returns how many of the tasks wanted may share the turn.
func (u *turn) tasks(wanted int) int {
	if u.throttle != nil {
		return 1
	}
	return wanted
}

func (u *turn) leave(ctx context.Context) {
	t := u.throttle
	if u.throttle = nil; t == nil {
		return
	}
	defer t.turns.Release()
	if now := t.host.Uptime(); int64(now) < t.slowUntil.Load() || t.crowded != nil && t.crowded() {
		t.rest(ctx, crowdedRest*(now-u.began))
	}
}

// rest saves up rests that are shorter than a sleep can be.
func (t *Throttle) rest(ctx context.Context, d time.Duration) {
	if time.Duration(t.owed.Add(int64(d))) >= shortestRest {
		_ = host.Sleep(ctx, t.host, min(time.Duration(t.owed.Swap(0)), longestRest)) // the caller sees ctx end
	}
}

// each runs a mate's jobs on some tasks, or in one turn.
func (t *Throttle) each(ctx context.Context, lane Lane, jobs, tasks int, job func(int) error) error {
	u, err := t.enter(ctx, lane)
	if err != nil {
		return err
	}
	defer u.leave(ctx)
	return host.Each(t.host, jobs, u.tasks(tasks), job)
}
