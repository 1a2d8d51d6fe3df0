package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A phone's monitoring request is answered mostly by other servers, so the queue for this server's cores cannot tell how
// many such requests the cluster can finish. If too many begin, the calls for them time out, and their work is lost.
// journal/monitoring-passes-a-gate.md has the measurements.
const (
	// gateTarget is the mean time that requests should take past the gate. It is a quarter of the shortest patience of their calls.
	gateTarget = 500 * time.Millisecond
	// gateStep is the most by which one request changes the number of places.
	gateStep = 0.5
	// longestPlace is how long one request can keep others out.
	longestPlace = 2 * time.Second
	// A request waits for up to gateWaits periods, which leaves time for the answer before the phone asks another server as well.
	// It gives up sooner after a period in which no request has passed, since the server's peers are then stuck.
	gatePeriod, gateWaits = 400 * time.Millisecond, 4
	// A gate starts with firstPlacesPerCore. It never has under leastPlacesPerCore, nor under leastPlaces.
	firstPlacesPerCore, leastPlacesPerCore, leastPlaces = 16, 4, 8
	// laterRoundsInARow is how many later rounds pass while a first round waits. A call has one or two.
	laterRoundsInARow = 3
	// arrearsPerCore requests of phones in arrears may await their first turn. That is enough that no turn goes unused.
	arrearsPerCore = 4
)

// Round says how far a phone's call of Monitor has come.
type Round int

// The rounds.
const (
	FirstRound Round = iota
	LaterRound
	// InArrears is for a phone that has long been away. Such phones cost the most, and come in crowds. Their requests join
	// the queue for turns only a few at a time, so that it stays short for the others.
	InArrears
	rounds
)

// Gate bounds the monitoring requests that one server has under way for phones, to as many as end promptly. Later rounds
// go before first ones, so a cluster that is short of time finishes the calls that it has begun. It is safe for concurrent use.
type Gate struct {
	scheduler   *Scheduler
	least       float64 // places
	mostWaiting int     // in each line
	passed      atomic.Uint64

	mu     sync.Mutex
	places float64
	taken  int
	extra  int // of those, all but each token's first
	lines  [rounds][]*visitor
	streak int   // later rounds that have passed since a first one did
	first  Round // of FirstRound and InArrears, which take turns, the one that is due
	// entering counts the requests in arrears that have a place, and await their first turn.
	entering int
	tokens   map[*Account]*gateUse
}

// gateUse counts one token's requests at a gate.
type gateUse struct{ waiting, inside int }

// visitor is one request at a gate.
type visitor struct {
	token  *Account
	use    *gateUse
	inside bool
	ready  chan struct{}
}

// NewGate returns a gate for one log's monitoring.
func (s *Scheduler) NewGate() *Gate {
	return &Gate{
		scheduler: s, least: float64(max(leastPlacesPerCore*s.cores, leastPlaces)), places: float64(firstPlacesPerCore * s.cores),
		// Monitoring has a quarter of the memory for requests, and each line may take about a third of that.
		mostWaiting: int(max(s.Memory()/12/(2*RequestCost), 2*leastPlaces)), tokens: map[*Account]*gateUse{},
	}
}

// Pass waits for a place for the request whose ticket ctx carries, or refuses it. The caller must call leave once it has the answer.
func (g *Gate) Pass(ctx context.Context, round Round) (leave func(), err error) {
	h, ticket, v := g.scheduler.host, TicketOf(ctx), &visitor{ready: make(chan struct{})}
	if account := ticket.Account(); account != nil {
		v.token = account.token()
	}
	inside, queued := g.join(v, round)
	if queued {
		began := h.Monotonic()
		ticket.countQueued(1, began)
		inside = g.await(ctx, v) || !g.withdraw(v, round)
		now := h.Monotonic()
		ticket.countQueued(-1, now)
		g.scheduler.stats.waited[Monitor].Add(int64(now - began))
	}
	if !inside {
		return nil, g.scheduler.refuse(Monitor, errNoSpare)
	}
	began, stop := h.Monotonic(), h.After(longestPlace, func() { g.release(v, longestPlace) })
	leave = func() {
		if stop() {
			g.release(v, h.Monotonic()-began)
		}
	}
	if round == InArrears {
		if err := g.enter(ctx); err != nil {
			leave()
			return nil, err
		}
	}
	return leave, nil
}

// enter waits for the first turn of a request in arrears. Its later turns keep that place in the queue.
func (g *Gate) enter(ctx context.Context) error {
	err := g.scheduler.Enter(ctx, Monitor)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.entering--
	g.admit()
	return err
}

// join lets a visitor in, or queues it, or does neither if its line is full. As with memory, a token may take no more of a line than remains free.
func (g *Gate) join(v *visitor, round Round) (inside, queued bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if v.use = g.tokens[v.token]; v.use == nil {
		v.use = new(gateUse)
	}
	if len(g.lines[round])+v.use.waiting >= g.mostWaiting {
		return false, false
	}
	g.tokens[v.token], g.lines[round] = v.use, append(g.lines[round], v)
	v.use.waiting++
	g.admit()
	return v.inside, !v.inside
}

// await reports whether a queued visitor has been seen to get a place.
func (g *Gate) await(ctx context.Context, v *visitor) bool {
	for range gateWaits {
		before := g.passed.Load()
		if err := g.scheduler.host.Wait(ctx, v.ready, gatePeriod); err == nil || g.passed.Load() == before {
			return err == nil
		}
	}
	return false
}

// withdraw takes a visitor out of its line, and reports false if it has got a place meanwhile.
func (g *Gate) withdraw(v *visitor, round Round) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if v.inside {
		return false
	}
	g.lines[round] = slices.DeleteFunc(g.lines[round], func(other *visitor) bool { return other == v })
	v.use.waiting--
	g.forgetIdle(v)
	return true
}

// release frees a place, and moves the number of places towards that at which requests take gateTarget.
// The number grows only while requests wait, so a quiet time does not open the gate to the next crowd.
func (g *Gate) release(v *visitor, took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if spare := max(1-took.Seconds()/gateTarget.Seconds(), -1); spare < 0 || len(g.line(FirstRound))+len(g.line(LaterRound))+len(g.line(InArrears)) > 0 {
		g.places = max(g.places+gateStep*spare, g.least)
	}
	g.taken--
	if v.use.inside--; v.use.inside > 0 {
		g.extra--
	}
	g.forgetIdle(v)
	g.admit()
}

func (g *Gate) forgetIdle(v *visitor) {
	if *v.use == (gateUse{}) {
		delete(g.tokens, v.token)
	}
}

// admit hands out the free places.
func (g *Gate) admit() {
	for g.taken < int(g.places) {
		due := [...]Round{LaterRound, g.first, g.first.rival()}
		if g.streak >= laterRoundsInARow {
			due = [...]Round{g.first, g.first.rival(), LaterRound}
		}
		if !slices.ContainsFunc(due[:], g.admitFrom) {
			return
		}
	}
}

func (r Round) rival() Round {
	if r == FirstRound {
		return InArrears
	}
	return FirstRound
}

// line returns the visitors of a round that wait only for a place.
func (g *Gate) line(round Round) []*visitor {
	if round == InArrears && g.entering >= arrearsPerCore*g.scheduler.cores {
		return nil
	}
	return g.lines[round]
}

// admitFrom gives a place to the oldest visitor of a line that may have one, and reports whether there was one.
// Tokens that already have a place get only half of the places between them, since most phones have a token each.
func (g *Gate) admitFrom(round Round) bool {
	line, roomy := g.line(round), g.extra < int(g.places)/2
	i := slices.IndexFunc(line, func(v *visitor) bool { return v.use.inside == 0 || roomy })
	if i < 0 {
		return false
	}
	v := line[i]
	if g.lines[round], g.streak = slices.Delete(line, i, i+1), g.streak+1; round != LaterRound {
		g.streak, g.first = 0, round.rival()
	}
	if round == InArrears {
		g.entering++
	}
	g.taken++
	g.passed.Add(1)
	v.use.waiting--
	if v.use.inside++; v.use.inside > 1 {
		g.extra++
	}
	v.inside = true
	close(v.ready)
	return true
}
