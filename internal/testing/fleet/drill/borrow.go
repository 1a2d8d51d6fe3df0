package drill

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/testing/fleet/site"
)

// borrower takes errands from the shards' rolls for one sleepers' process.
type borrower struct {
	*morning
	own    *lender
	others []*lender
	start  func(*lender, errand)
	tasks  sync.WaitGroup
}

// feed starts errands until every roll has finished. Each sleeper asks first for the final head and then catches up, so an
// edge that serves them in order makes all the first requests before any of the second.
func (b *borrower) feed(ctx context.Context) {
	others := slices.Clone(b.others)
	for latest := proving; !b.own.done.Load() || !allDone(others); latest = closing {
		borrow := func(l *lender) bool { return b.borrow(ctx, l, request{Latest: latest, Most: b.loanSize()}) }
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		for borrow(b.own) {
		}
		for _, other := range others {
			for borrow(other) {
				for borrow(b.own) {
				}
			}
		}
		if latest == closing && host.Sleep(ctx, host.OS{}, idlePause*time.Duration(1+len(others))) != nil {
			return
		}
	}
}

// scout helps the rolls that are well behind the process's own. A starved shard needs seconds to send its
// sleepers' states and take their outcomes, so it must not begin that only once the others have finished.
func (b *borrower) scout(ctx context.Context) {
	for !allDone(b.others) && host.Sleep(ctx, host.OS{}, idlePause) == nil {
		other := b.others[rand.N(len(b.others))]
		for unlent := b.own.unlent.Load(); unlent > 0; unlent = b.own.unlent.Load() {
			if !b.borrow(ctx, other, request{Latest: closing, Most: loansPerScout * b.loanSize(), Unlent: int(unlent)}) {
				break
			}
		}
	}
}

func allDone(lenders []*lender) bool {
	return !slices.ContainsFunc(lenders, func(l *lender) bool { return !l.done.Load() })
}

func (b *borrower) loanSize() int { return 1 + b.InFlight/loansInFlight }

// borrow starts the errands that one request gets, and reports whether there were any.
func (b *borrower) borrow(ctx context.Context, l *lender, q request) (found bool) {
	if l.done.Load() || l.unanswered.Load() > 0 {
		return false
	}
	if q.Name, q.Most = b.newMessage(), b.hands.awaitRoom(ctx, q.Most); q.Most == 0 {
		return false
	}
	if lent := new(loan); l.call(ctx, lendPath, borrowLimit, q, lent) {
		return b.begin(l, lent)
	}
	l.unanswered.Add(1)
	b.tasks.Go(func() { // the roll may have given this request some steps, which nobody else will get
		defer l.unanswered.Add(-1)
		if lent := new(loan); l.insist(ctx, lendPath, q, lent) {
			b.begin(l, lent)
		}
	})
	return false
}

func (b *borrower) begin(l *lender, lent *loan) (found bool) {
	l.done.Store(lent.Last)
	l.unlent.Store(int64(lent.Unlent))
	b.hands.held.Add(int64(len(lent.Errands)))
	for _, e := range lent.Errands {
		b.start(l, e)
	}
	return len(lent.Errands) > 0
}

const (
	// stepsPerCore is about what a core does in a second. A machine that is full still shows idleWhenFull of its time as idle.
	stepsPerCore, idleWhenFull = 400, 1.0 / 16
	leastSteps                 = 8
	sparePeriod, roomPause     = time.Second, 2 * time.Millisecond
)

// hands bounds the steps that a process holds, since nobody else can do those, by the processor time that its machine
// has to spare. How the servers answer has no part in that. Its zero value has no bound.
type hands struct{ held, most atomic.Int64 }

// watch follows the machine's spare time for as long as the process lives.
func (h *hands) watch() {
	machine, own := site.OwnMachine(), host.ProcessorTime()
	for last := time.Now(); machine.Total() > 0; last = time.Now() { // it is zero on a system that does not tell
		time.Sleep(sparePeriod)
		before, ownBefore := machine, own
		machine, own = site.OwnMachine(), host.ProcessorTime()
		spent := machine.Plus(before, -1)
		h.allow((spent.Idle + spent.DiskWait - idleWhenFull*spent.Total() + (own - ownBefore).Seconds()) / time.Since(last).Seconds())
	}
}

func (h *hands) allow(spareCores float64) {
	h.most.Store(max(int64(spareCores*stepsPerCore), leastSteps))
}

// awaitRoom waits until the process may take more steps, and returns how many, up to some. It returns zero if ctx ends first.
func (h *hands) awaitRoom(ctx context.Context, wanted int) int {
	for ; ctx.Err() == nil; time.Sleep(roomPause) {
		most := h.most.Load()
		if most == 0 {
			return wanted
		}
		if share := min(int64(wanted), most/(feeders+scouts)+1); h.held.Load()+share <= most {
			return int(share)
		}
	}
	return 0
}
