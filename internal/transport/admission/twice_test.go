package admission_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
)

// modelEdge holds back its searches as a pipeline does: within the server's grant, and for half a second at most.
type modelEdge struct {
	*tier
	account       *admission.Account
	window, taken int
	held          []*heldSearch
	shedUntil     time.Duration
}

type heldSearch struct {
	since  time.Duration
	placed chan struct{}
}

// tier is some edges, and the one server that they ask.
type tier struct {
	*core
	random *rand.Rand
	sent   int
}

const tierLookup, tierCapacity = 4 * lookupCost, int(time.Second / lookupCost / 4)

func (e *modelEdge) fill() {
	for ; len(e.held) > 0 && (e.window == 0 || e.taken < e.window); e.taken++ {
		at := 0
		if e.Uptime()-e.held[0].since > 375*time.Millisecond || e.Uptime() < e.shedUntil {
			at = len(e.held) - 1
		}
		close(e.held[at].placed)
		e.held = slices.Delete(e.held, at, at+1)
	}
}

func (e *modelEdge) search() error {
	search := &heldSearch{e.Uptime(), make(chan struct{})}
	e.held = append(e.held, search)
	if e.fill(); e.Wait(ctx, search.placed, 500*time.Millisecond) != nil {
		if at := slices.Index(e.held, search); at >= 0 {
			e.held = slices.Delete(e.held, at, at+1)
			e.shedUntil = e.Uptime() + 500*time.Millisecond
			return host.ErrTimeout
		}
	}
	defer e.fill()
	e.sent++
	ticket, err := e.Open(admission.Lookup, e.account), e.Screen(admission.Lookup, e.account)
	if err == nil {
		err = e.submitTicket(ticket, tierLookup)
	}
	if err != nil {
		e.book(tierLookup / 8) // reading it, and writing its refusal
	}
	e.sleep(2 * time.Millisecond) // the round trip
	if e.taken--; err == nil {
		e.window = ticket.Window()
	}
	return err
}

// edges returns a function that has one of some new edges search, at random.
func (r *tier) edges(token *admission.Account, n int) func() error {
	edges := make([]modelEdge, n)
	for i := range edges {
		edges[i] = modelEdge{tier: r, account: token.Named(fmt.Sprint(i))}
	}
	return func() error { return edges[r.random.IntN(n)].search() }
}

// newTier returns a function that has one of some edges search, once they have had a calm second.
func newTier(t *testing.T, edges int) (*tier, func() error) {
	r := &tier{core: newCore(t), random: rand.New(rand.NewPCG(1, 2))}
	search := r.edges(edgeToken(), edges)
	r.run(t, r.offer(tierCapacity*7/10, time.Second, new(outcome), search))
	r.sent = 0
	return r, search
}

func TestTheExcessOfTwiceTheCapacityStaysAtItsEdges(t *testing.T) {
	const seconds = 2
	for _, edges := range []int{2, 200} {
		r, search := newTier(t, edges)
		var o outcome
		r.run(t, r.offer(2*tierCapacity, seconds*time.Second, &o, search))
		if o.answered < seconds*tierCapacity*9/10 || r.sent > o.answered*11/10 {
			t.Errorf("%d edges sent %d lookups, which came to %+v", edges, r.sent, o)
		}
	}
}

// The least window is divided among the edges that wait, and must still not hold back those that ask for no more than usual.
func TestManySteadyEdgesKeepTheirLookupsBesideManyThatFlood(t *testing.T) {
	const edges, d = 200, 2 * time.Second
	r, search := newTier(t, edges)
	var steady outcome
	r.run(t, r.offer(tierCapacity*7/10, d, &steady, search), r.offer(tierCapacity*13/10, d, new(outcome), r.edges(edgeToken(), edges)))
	if steady.refused > 0 {
		t.Errorf("%s: they came to %+v", missedBystanders, steady)
	}
}
