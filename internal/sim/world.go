// Package sim is a deterministic world for code written against host.Host, host.Disk and
// rpc.Network. It runs one task at a time, in an order drawn from a seed, on a virtual clock.
//
// The test's own goroutine is a task of the world's operator: the world advances whenever it waits.
// The operator's tasks may share channels and contexts with any machine. Machines share none.
package sim

import (
	"container/heap"
	"context"
	"io"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
)

// maxStepsAtOnce is how many steps may pass in no time before the world calls it a busy loop.
const maxStepsAtOnce = 1 << 20

// origin is what a true wall clock reads when a world begins.
var origin = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// World is a set of machines, the network between them, and their time.
type World struct {
	// Seed is the one that Rand began with.
	Seed uint64
	// Rand is the source of every choice in the world. A test may draw from it too.
	Rand *rand.Rand
	// Layout is what every Env reports. It may be replaced at any time.
	Layout *layout.Cluster
	// Logs, if it is set before a process starts, receives what the process logs.
	Logs io.Writer
	// Operator is the test's own surroundings. Its machine never fails.
	Operator *role.Env
	Net      Network

	t        *testing.T
	machines map[string]*Machine
	ordered  []*Machine
	operator *process

	now     time.Duration
	events  events
	ready   []*task
	dying   []*process
	idle    []*task // whose coroutines await new work
	test    *task   // stands for the test's goroutine
	current *task

	serial      uint64
	stepsAtOnce int
	trace       uint64
}

// New returns an empty world that lasts until the test ends. It seeds crypto/rand for the whole
// process, so the test cannot be a parallel one.
func New(t *testing.T, seed uint64) *World {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed)
	w := &World{t: t, Seed: seed, Rand: rand.New(rand.NewPCG(seed, 0)), machines: map[string]*Machine{}}
	w.Net = Network{MinDelay: 100 * time.Microsecond, MaxDelay: 2 * time.Millisecond, world: w, cut: map[link]bool{}}
	w.operator = w.Add(layout.Identity{Name: "operator", Role: layout.Operator}).boot()
	w.Operator = w.operator.env
	w.test = &task{process: w.operator}
	w.current = w.test
	t.Cleanup(w.end)
	return w
}

// Elapsed returns the time since the world began.
func (w *World) Elapsed() time.Duration { return w.now }

// Now reads a wall clock that is never wrong.
func (w *World) Now() time.Time { return origin.Add(w.now) }

// Trace returns a digest of every step and message so far. Equal seeds give equal traces.
func (w *World) Trace() uint64 { return w.trace }

func (w *World) record(x uint64) { w.trace = (w.trace ^ x) * 0x100000001b3 }

// Sleep lets the world run for d. Any task may call it.
func (w *World) Sleep(d time.Duration) {
	_ = w.current.process.Wait(context.Background(), nil, max(d, 0))
}

// Until lets the world run until ready reports true, which it is asked every 10 ms.
// It reports false if limit passes first.
func (w *World) Until(limit time.Duration, ready func() bool) bool {
	for deadline := w.now + limit; !ready(); w.Sleep(10 * time.Millisecond) {
		if w.now >= deadline {
			return false
		}
	}
	return true
}

// Between draws a duration of at least least and at most most.
func (w *World) Between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Rand.Int64N(int64(most-least)+1))
}

// Chance reports true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// run takes steps until the test's goroutine is drawn.
func (w *World) run() {
	for last := w.operator; ; {
		w.reap()
		w.wakeAfter(last)
		next := w.draw()
		if next == w.test {
			return
		}
		last = next.process
		w.resume(next)
	}
}

// wakeAfter wakes the tasks whose channels a step of p may have closed.
func (w *World) wakeAfter(p *process) {
	if p != w.operator {
		p.wakeSignalled()
		w.operator.wakeSignalled()
		return
	}
	for _, m := range w.ordered {
		if m.Up() {
			m.process.wakeSignalled()
		}
	}
}

// draw picks the next task to run, and lets time pass until there is one.
func (w *World) draw() *task {
	for {
		for len(w.ready) == 0 {
			w.advance()
		}
		i, last := w.Rand.IntN(len(w.ready)), len(w.ready)-1
		t := w.ready[i]
		w.ready[i], w.ready = w.ready[last], w.ready[:last]
		if p := t.process; p.machine.paused {
			p.held = append(p.held, t)
			continue
		}
		w.stepsAtOnce++
		if w.stepsAtOnce > maxStepsAtOnce {
			w.t.Fatalf("at %v: %s never lets time pass", w.now, t.process.machine.Name)
		}
		w.record(t.serial + uint64(w.now))
		return t
	}
}

// advance fires the earliest event.
func (w *World) advance() {
	if len(w.events) == 0 {
		w.t.Fatalf("at %v: every task waits for ever", w.now)
	}
	e := heap.Pop(&w.events).(*event)
	if e.at > w.now {
		w.now, w.stepsAtOnce = e.at, 0
	}
	e.fire()
	w.reap()
}

func (w *World) end() {
	for _, m := range w.ordered {
		m.Kill()
	}
	w.reap()
	for _, t := range w.idle {
		t.stop()
	}
}

// event is something that happens at a set time, outside any task.
type event struct {
	at     time.Duration
	serial uint64 // orders events of one instant
	fire   func()
	slot   int // one more than its index in the heap, or zero outside it
}

// After calls fire once d has passed. It must not wait.
func (w *World) After(d time.Duration, fire func()) { w.schedule(&event{fire: fire}, d) }

func (w *World) schedule(e *event, d time.Duration) {
	w.serial++
	e.at, e.serial = w.now+d, w.serial
	heap.Push(&w.events, e)
}

func (w *World) unschedule(e *event) {
	if e.slot > 0 {
		heap.Remove(&w.events, e.slot-1)
	}
}

// events is a heap, earliest first.
type events []*event

func (h *events) Len() int { return len(*h) }

func (h *events) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.at < b.at || a.at == b.at && a.serial < b.serial
}

func (h *events) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].slot, s[j].slot = i+1, j+1
}

func (h *events) Push(x any) {
	e := x.(*event)
	*h = append(*h, e)
	e.slot = len(*h)
}

func (h *events) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	*h, e.slot = (*h)[:last], 0
	return e
}
