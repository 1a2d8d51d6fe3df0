package peer_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/transport/peer"
)

// farm is edges that send searches in packets to servers of unequal speed. Each search may go to two of them.
type farm struct {
	clock
	random  *rand.Rand
	names   []string
	servers map[string]*machine
	waits   []time.Duration
	hedges  int
}

type machine struct {
	speed      float64       // searches a second
	distance   time.Duration // beyond the least round trip
	stalls     bool          // it runs for only the first third of each stallPeriod
	free, busy time.Duration
}

type edge struct {
	table  peer.Table
	timer  peer.Timer
	budget peer.Budget
	phase  time.Duration
}

const gather, roundTrip, stallPeriod = 6 * ms, 2 * ms, 100 * ms

// runFarm offers the servers a share of their capacity, and measures after the first three seconds.
func runFarm(speeds []float64, load float64, edges int, span time.Duration, stalling ...int) *farm {
	f, rate := &farm{random: rand.New(rand.NewPCG(3, 4)), servers: map[string]*machine{}}, 0.0
	for i, speed := range speeds {
		f.names = append(f.names, strconv.Itoa(i))
		f.servers[f.names[i]], rate = &machine{speed: speed, distance: time.Duration(i%2) * ms / 3, stalls: slices.Contains(stalling, i)}, rate+load*speed
	}
	all := make([]edge, edges)
	for i := range all {
		all[i].phase = time.Duration(f.random.Int64N(int64(gather)))
	}
	for _, end := range []time.Duration{3 * time.Second, 3*time.Second + span} {
		f.waits, f.hedges = nil, 0
		for _, m := range f.servers {
			m.busy = 0
		}
		for f.now < end {
			f.advance(time.Duration(f.random.ExpFloat64() / rate * float64(time.Second)))
			a, b := f.random.IntN(len(speeds)), 1+f.random.IntN(len(speeds)-1)
			f.search(&all[f.random.IntN(edges)], []string{f.names[a], f.names[(a+b)%len(speeds)]})
		}
	}
	slices.Sort(f.waits)
	return f
}

func (f *farm) search(e *edge, holders []string) {
	began, done := f.now, false
	extra := roundTrip
	switch n := f.random.IntN(2000); {
	case n == 0:
		extra += 200 * ms // it waits for a head
	case n < 50:
		extra += 5 * ms // for a lease
	}
	ask := func() {
		name := e.table.Choose(f.now, e.timer.Usual(), slices.Values(holders))
		holders = slices.DeleteFunc(holders, func(other string) bool { return other == name })
		call, m, sent := e.table.Begin(name, f.now), f.servers[name], f.now
		f.after(gather-(f.now+e.phase)%gather, func() {
			cost := time.Duration(float64(time.Second) / m.speed)
			if m.free = max(m.free, f.now); m.stalls && m.free%stallPeriod > stallPeriod/3 {
				m.free += stallPeriod - m.free%stallPeriod
			}
			m.free, m.busy = m.free+cost, m.busy+cost
			f.after(m.free-f.now+m.distance+extra, func() {
				if call.End(f.now, peer.Answered); !done {
					done, f.waits = true, append(f.waits, f.now-began)
					e.timer.Measure(f.now - sent)
				}
			})
		})
	}
	e.budget.Earn()
	ask()
	f.after(max(e.timer.Late(), 10*ms), func() {
		if !done && e.budget.Spend(f.now) {
			f.hedges++
			ask()
		}
	})
}

// The slowest two would be offered 106% of what they can do. Leaving them only once they were clearly slower
// kept them 99% busy, with a p99 of 13.5 ms.
func TestSlowerServersKeepRoom(t *testing.T) {
	const span = time.Second
	f := runFarm([]float64{32e3, 32e3, 40e3, 40e3, 48e3, 48e3}, 0.85, 32, span)
	p99, hedged := f.waits[len(f.waits)*99/100], float64(f.hedges)/float64(len(f.waits))
	if t.Logf("p99 %v, with %.1f%% hedged", p99, 100*hedged); p99 > 12*ms || hedged > 0.01 {
		t.Error("the waits are long")
	}
	for name, m := range f.servers {
		if busy := 100 * m.busy / span; busy > 97 {
			t.Errorf("server %s was %d%% busy", name, busy)
		}
	}
}

// Six servers are offered 70% of what they can do when well, which gives a p99 of 11 ms. Each search has two holders.
func TestOneServerAtAThirdOfItsSpeedDoesNotSetTheP99(t *testing.T) {
	well := slices.Repeat([]float64{12e3}, 6)
	for name, f := range map[string]*farm{
		"evenly slow": runFarm(append([]float64{4e3}, well[1:]...), 0.7*72/64, 28, time.Second),
		"stalling":    runFarm(well, 0.7, 28, time.Second, 0),
	} {
		p99, hedged := f.waits[len(f.waits)*99/100], float64(f.hedges)/float64(len(f.waits))
		if t.Logf("%s: p99 %v, with %.1f%% hedged", name, p99, 100*hedged); p99 > 14*ms || hedged > 0.02 {
			t.Error("the waits are long")
		}
	}
}

func TestBulkCallsKeepEveryServerBusy(t *testing.T) { loadWithBulkCalls(t, nil) }

// After a seal an edge's last searches meet a crowd, and from then on it passes on only closings, which are not timed.
func TestTheWaitsOfLongAgoKeepNoServerFromBulkCalls(t *testing.T) {
	loadWithBulkCalls(t, []time.Duration{10 * ms, 20 * ms, 600 * ms, 100 * ms, 900 * ms, 300 * ms})
}

// loadWithBulkCalls expects six servers to be kept busy, whose last timed calls had some waits.
func loadWithBulkCalls(t *testing.T, waits []time.Duration) {
	t.Helper()
	const inFlight, span = 500, 5 * time.Second
	costs := []time.Duration{6 * ms, 6 * ms, 5 * ms, 5 * ms, 4 * ms, 4 * ms}
	var (
		c     clock
		table peer.Table
		free  [6]time.Duration
		ended [6]time.Duration // the cost of the calls that have
		ask   func()
	)
	for i, wait := range waits {
		table.Begin(strconv.Itoa(i), time.Second).End(time.Second+wait, peer.Answered)
	}
	c.advance(10 * time.Second)
	random := rand.New(rand.NewPCG(5, 6))
	ask = func() {
		order := random.Perm(len(costs))
		name := table.ChooseForBulk(c.now, 0, slices.Values([]string{strconv.Itoa(order[0]), strconv.Itoa(order[1])}))
		i, _ := strconv.Atoi(name)
		call := table.BeginBulk(name)
		free[i] = max(free[i], c.now) + costs[i]
		c.after(free[i]-c.now+roundTrip, func() {
			call.End(c.now, peer.Answered)
			ended[i] += costs[i]
			ask()
		})
	}
	for range inFlight {
		ask()
	}
	c.advance(span)
	if least := slices.Min(ended[:]); least < span*99/100 {
		t.Errorf("the servers worked for %v of %v", ended, span)
	}
}

func TestABulkCallAvoidsARefusalForAMoment(t *testing.T) {
	var table peer.Table
	table.BeginBulk("a").End(time.Second, peer.Busy)
	for now, want := range map[time.Duration]string{1050 * ms: "b", 1150 * ms: "a"} {
		if got := table.ChooseForBulk(now, 0, slices.Values([]string{"a", "b"})); got != want {
			t.Errorf("at %v it chose %s", now, got)
		}
	}
}
