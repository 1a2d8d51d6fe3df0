package admission_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/admission"
)

// modelEdge holds back its searches as a pipeline does: within the server's grant, for half a second, and then the newest first.
type modelEdge struct {
	*tier
	account       *admission.Account
	window, taken int
	held          []*heldSearch
	level         float64
}

type heldSearch struct {
	since  time.Duration
	placed chan struct{}
}

// tier is some edges, and the one server that they ask.
type tier struct {
	*core
	random    *rand.Rand
	roundTrip time.Duration
	levels    bool
	sent      int
	waits     []time.Duration // of the answers
}

const tierLookup, tierCapacity = 4 * lookupCost, int(time.Second / lookupCost / 4)

func (e *modelEdge) fill() {
	for ; len(e.held) > 0 && (e.window == 0 || e.taken < e.window); e.taken++ {
		at := 0
		if e.Uptime()-e.held[0].since > 50*time.Millisecond {
			at = len(e.held) - 1
		}
		close(e.held[at].placed)
		e.held = slices.Delete(e.held, at, at+1)
	}
}

func (e *modelEdge) search() error {
	if e.random.Float64() < e.level {
		return context.Canceled
	}
	search := &heldSearch{e.Uptime(), make(chan struct{})}
	e.held = append(e.held, search)
	if e.fill(); e.Wait(ctx, search.placed, 500*time.Millisecond) != nil {
		if at := slices.Index(e.held, search); at >= 0 {
			e.held = slices.Delete(e.held, at, at+1)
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
	e.sleep(e.roundTrip)
	if e.taken--; err == nil {
		if e.waits = append(e.waits, e.Uptime()-search.since); e.levels {
			e.level = ticket.Level()
		} else {
			e.window = ticket.Window()
		}
	}
	return err
}

// edges returns a function that has one of some new edges search, at random.
func (r *tier) edges(token *admission.Account, prefix string, n int) func() error {
	edges := make([]modelEdge, n)
	for i := range edges {
		edges[i] = modelEdge{tier: r, account: token.Named(fmt.Sprint(prefix, i))}
	}
	return func() error { return edges[r.random.IntN(n)].search() }
}

func TestCompareWindowsAndLevels(t *testing.T) {
	const d = 4 * time.Second
	for _, load := range []string{"twice", "stall", "flood"} {
		for _, edges := range []int{2, 200} {
			for _, roundTrip := range []time.Duration{2 * time.Millisecond, 70 * time.Millisecond} {
				for _, levels := range []bool{false, true} {
					t.Run(fmt.Sprint(load, edges, "/", roundTrip, "/level=", levels), func(t *testing.T) {
						r, token := &tier{core: newCore(t), random: rand.New(rand.NewPCG(1, 2)), roundTrip: roundTrip, levels: levels}, edgeToken()
						search := r.edges(token, "steady", edges)
						r.run(t, r.offer(tierCapacity*7/10, time.Second, new(outcome), search))
						r.sent, r.waits = 0, nil
						var o outcome
						switch load {
						case "twice":
							r.run(t, r.offer(2*tierCapacity, d, &o, search))
						case "stall":
							r.Go(func() { r.sleep(time.Second); r.compute(200 * time.Millisecond) })
							r.run(t, r.offer(tierCapacity*85/100, d, &o, search))
						case "flood":
							r.run(t, r.offer(tierCapacity*7/10, d, &o, search), r.offer(tierCapacity*13/10, d, new(outcome), r.edges(edgeToken(), "flood", edges)))
						}
						slices.Sort(r.waits)
						n := len(r.waits)
						fmt.Printf("%-50s answered %3d%% sent/answered %.2f p50 %4d p99 %4d missed %.2f%%\n", t.Name()[28:], 100*n/tierCapacity/4, float64(r.sent)/float64(n),
							r.waits[n/2].Milliseconds(), r.waits[n*99/100].Milliseconds(), 100*float64(o.refused)/float64(o.refused+o.answered))
					})
				}
			}
		}
	}
}
