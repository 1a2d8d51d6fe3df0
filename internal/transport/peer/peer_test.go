package peer_test

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/peer"
)

const ms = time.Millisecond

// world is one caller and nine servers on a simulated clock. Each call may go to two of them.
type world struct {
	clock
	random *rand.Rand
	// serve returns how long a server takes over a call that is sent now, and how that ends.
	serve func(server string) (time.Duration, peer.Outcome)

	table  peer.Table
	timer  peer.Timer
	budget peer.Budget

	waits  []time.Duration
	calls  map[string]int // first choices, by server
	extras int
}

type clock struct {
	now    time.Duration
	events events
}

func (c *clock) after(d time.Duration, do func()) { heap.Push(&c.events, event{c.now + d, do}) }

func (c *clock) advance(d time.Duration) {
	next := c.now + d
	for len(c.events) > 0 && c.events[0].at <= next {
		e := heap.Pop(&c.events).(event)
		c.now = e.at
		e.do()
	}
	c.now = next
}

type event struct {
	at time.Duration
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at < e[j].at }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func newWorld() *world {
	w := &world{random: rand.New(rand.NewPCG(1, 2))}
	w.serve = w.healthy
	w.run(time.Second, w.anyTwo)
	return w
}

// healthy has a median of 6 ms, and one call in 50 takes 40 ms longer.
func (w *world) healthy(string) (time.Duration, peer.Outcome) {
	wait := 4*ms + time.Duration(w.random.ExpFloat64()*2.9*float64(ms))
	if w.random.IntN(50) == 0 {
		wait += 40 * ms
	}
	return wait, peer.Answered
}

func (w *world) anyTwo() []string {
	order := w.random.Perm(9)
	return []string{string(rune('a' + order[0])), string(rune('a' + order[1]))}
}

// run makes 10,000 lookups a second for a while, and forgets the results of any run before.
func (w *world) run(span time.Duration, holders func() []string) {
	w.waits, w.calls, w.extras = nil, map[string]int{}, 0
	for end := w.now + span; w.now < end; {
		w.advance(time.Duration(w.random.ExpFloat64() * float64(ms/10)))
		w.lookUp(holders())
	}
	slices.Sort(w.waits)
}

func (w *world) lookUp(holders []string) {
	began, done := w.now, false
	var ask func(extra bool)
	ask = func(extra bool) {
		if done || len(holders) == 0 || extra && !w.budget.Spend(w.now) {
			return
		}
		server := w.table.Choose(w.now, w.timer.Usual(), slices.Values(holders))
		holders = slices.DeleteFunc(holders, func(name string) bool { return name == server })
		call := w.table.Begin(server, w.now)
		wait, outcome := w.serve(server)
		if extra {
			w.extras++
		} else {
			w.calls[server]++
		}
		w.after(wait, func() {
			call.End(w.now, outcome)
			if outcome != peer.Answered {
				ask(true)
			} else if !done {
				done, w.waits = true, append(w.waits, w.now-began)
				w.timer.Measure(wait)
			}
		})
	}
	w.budget.Earn()
	ask(false)
	w.after(max(w.timer.Late(), 10*ms), func() { ask(true) })
}

func (w *world) p99() time.Duration { return w.waits[len(w.waits)*99/100] }

func (w *world) sent() (calls int) {
	for _, n := range w.calls {
		calls += n
	}
	return calls
}

func TestHedgesCutTheTailForFewExtraCalls(t *testing.T) {
	w := newWorld()
	w.run(3*time.Second, w.anyTwo)
	extra := float64(w.extras) / float64(w.sent())
	t.Logf("p99 %v, with %.1f%% more calls", w.p99(), 100*extra)
	if w.p99() > 30*ms || extra > 0.1 {
		t.Error("without hedges the p99 is 46 ms")
	}
}

func TestABadServerLosesItsShareAndWinsItBack(t *testing.T) {
	for name, fault := range map[string]struct {
		wait    time.Duration
		outcome peer.Outcome
	}{
		"dead": {ms, peer.Failed}, "silent": {2 * time.Second, peer.Failed},
		"slow": {66 * ms, peer.Answered}, "overloaded": {ms, peer.Busy},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			w.serve = func(server string) (time.Duration, peer.Outcome) {
				if server == "a" {
					return fault.wait, fault.outcome
				}
				return w.healthy(server)
			}
			w.run(3*time.Second, w.anyTwo)
			t.Logf("p99 %v, and %d of %d calls went to it", w.p99(), w.calls["a"], w.sent())
			if w.p99() > 55*ms || w.calls["a"] > w.sent()/100 {
				t.Error("it costs too much")
			}
			w.serve = w.healthy
			w.run(2*time.Second, w.anyTwo)
			w.run(time.Second, w.anyTwo)
			if w.calls["a"] < w.sent()/11 {
				t.Errorf("two seconds after it recovered, it has %d of %d calls", w.calls["a"], w.sent())
			}
		})
	}
}

func TestLoadLevelsItselfBetweenTwoHolders(t *testing.T) {
	w := newWorld()
	costs := map[string]time.Duration{"a": ms / 3, "b": ms / 10} // so a cannot take half
	free := map[string]time.Duration{}
	w.serve = func(server string) (time.Duration, peer.Outcome) {
		free[server] = max(free[server], w.now) + costs[server]
		return 5*ms + free[server] - w.now, peer.Answered
	}
	w.run(3*time.Second, func() []string { return [][]string{{"a", "b"}, {"b", "a"}}[w.random.IntN(2)] })
	t.Logf("p99 %v, calls %v", w.p99(), w.calls)
	if w.p99() > 25*ms || w.calls["a"] < 7000 {
		t.Error("the weaker holder should be nearly full, with a short queue")
	}
}

func TestTheFirstChoiceIsKeptWhileItIsAboutAsQuick(t *testing.T) {
	var table peer.Table
	table.Begin("a", 0).End(120*ms, peer.Answered)
	table.Begin("b", 0).End(100*ms, peer.Answered)
	for now := time.Second; now < 2*time.Second; now += ms {
		if chosen := table.Choose(now, 110*ms, slices.Values([]string{"a", "b", "c"})); chosen != "a" {
			t.Fatalf("it chose %s", chosen)
		}
	}
}

func TestSomeoneIsChosenWhenAllHaveFailed(t *testing.T) {
	var table peer.Table
	table.Report("a", 0, peer.Failed)
	table.Report("b", 0, peer.Failed)
	if chosen := table.Choose(ms, 0, slices.Values([]string{"a", "b"})); chosen != "a" {
		t.Errorf("it chose %q", chosen)
	}
}
