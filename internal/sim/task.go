package sim

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
)

// task is a coroutine and the work that it is doing. Coroutines are reused, since growing a new
// stack costs more than all the rest of a simulated call.
type task struct {
	process *process
	serial  uint64
	work    func()
	failure string // the panic that ended the work

	next  func() (struct{}, bool)
	yield func(struct{}) bool
	stop  func()

	// While the task waits:
	done, cancelled <-chan struct{}
	limit           event
}

// killed is the panic that unwinds the tasks of a dead process.
type killed struct{}

// process is one run of a machine's program, from start to death. It is that run's host.Host.
type process struct {
	connected map[string]*process // by name, the last that it called

	machine *Machine
	env     *role.Env
	mount   *mount
	ctx     context.Context
	cancel  context.CancelFunc
	dead    bool

	// Every task but the running one is in one of these, or in World.ready.
	waiting []*task
	held    []*task // ready, on a paused machine

	serving []*call // calls that it has received and not answered
}

// Now implements host.Host.
func (p *process) Now() time.Time { return p.machine.world.Now().Add(p.machine.Skew) }

// Uptime implements host.Host.
func (p *process) Uptime() time.Duration { return p.machine.world.now + p.machine.booted }

// Monotonic implements host.Host.
func (p *process) Monotonic() time.Duration { return p.Uptime() }

// Go implements host.Host.
func (p *process) Go(work func()) {
	if p.dead {
		return
	}
	w := p.machine.world
	t := w.idleTask()
	w.serial++
	t.process, t.serial, t.work = p, w.serial, work
	w.ready = append(w.ready, t)
}

// After implements host.Host.
func (p *process) After(delay time.Duration, work func()) (stop func() bool) {
	stopped, started := make(chan struct{}), false
	p.Go(func() {
		if _ = p.Wait(context.Background(), stopped, max(delay, 0)); !closed(stopped) {
			started = true
			work()
		}
	})
	return func() bool {
		close(stopped)
		return !started
	}
}

// Wait implements host.Host. Other tasks may run first even if the wait is already over.
// As in a select, any of the reasons to stop waiting may be the one that is reported.
func (p *process) Wait(ctx context.Context, done <-chan struct{}, limit time.Duration) error {
	w := p.machine.world
	t, doneBefore, deadline := w.current, closed(done), w.now+limit
	t.done, t.cancelled = done, ctx.Done()
	t.suspend(limit)
	expired := limit != host.Forever && w.now >= deadline
	switch cancelled := closed(t.cancelled); {
	case doneBefore, closed(done) && (!cancelled && !expired || w.Chance(0.5)):
		return nil
	case cancelled:
		return ctx.Err()
	default:
		return host.ErrTimeout
	}
}

// Yield implements host.Host.
func (p *process) Yield() { _ = p.Wait(context.Background(), nil, 0) } // it can only time out

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (t *task) suspend(limit time.Duration) {
	p := t.process
	w := p.machine.world
	if p.dead {
		panic(killed{})
	}
	p.waiting = append(p.waiting, t)
	if limit != host.Forever {
		if t.limit.fire == nil {
			t.limit.fire = t.wake
		}
		w.schedule(&t.limit, max(limit, 0))
	}
	if t == w.test {
		w.run()
	} else if !t.yield(struct{}{}) || p.dead {
		panic(killed{})
	}
}

// wake makes a waiting task ready.
func (t *task) wake() {
	p := t.process
	w := p.machine.world
	i, last := slices.Index(p.waiting, t), len(p.waiting)-1
	p.waiting[i], p.waiting = p.waiting[last], p.waiting[:last]
	w.unschedule(&t.limit)
	w.ready = append(w.ready, t)
}

func (p *process) wakeSignalled() {
	for i := len(p.waiting) - 1; i >= 0; i-- {
		if t := p.waiting[i]; closed(t.done) || closed(t.cancelled) {
			t.wake()
		}
	}
}

func (w *World) idleTask() *task {
	if last := len(w.idle) - 1; last >= 0 {
		t := w.idle[last]
		w.idle = w.idle[:last]
		return t
	}
	t := &task{}
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		debug.SetPanicOnFault(true) // a read of a view after Close
		t.yield = yield
		for more := true; more; more = yield(struct{}{}) {
			t.perform()
			w.idle = append(w.idle, t)
		}
	})
	return t
}

func (t *task) perform() {
	defer func() {
		t.work = nil
		if r := recover(); r != nil && !t.process.dead {
			t.failure = fmt.Sprintf("%v\n%s", r, debug.Stack())
		} else if _, ok := r.(killed); r != nil && !ok {
			t.failure = fmt.Sprintf("%v, while it was being killed\n%s", r, debug.Stack())
		}
	}()
	if !t.process.dead {
		t.work()
	}
}

// resume runs t until it waits or ends.
func (w *World) resume(t *task) {
	w.current = t
	defer func() { w.current = w.test }()
	t.next()
	if t.failure != "" {
		w.t.Fatalf("at %v: %s panicked: %s", w.now, t.process.machine.Name, t.failure)
	}
}

// reap unwinds the tasks of the processes that died in the last step.
// Their deferred calls run, but can reach neither the disk nor the network.
func (w *World) reap() {
	for len(w.dying) > 0 {
		p := w.dying[0]
		w.dying = w.dying[1:]
		doomed := slices.Concat(p.waiting, p.held)
		w.ready = slices.DeleteFunc(w.ready, func(t *task) bool {
			if t.process == p {
				doomed = append(doomed, t)
			}
			return t.process == p
		})
		p.cancel()
		for _, t := range doomed {
			w.unschedule(&t.limit)
			if t != w.test {
				w.resume(t)
			}
		}
		p.waiting, p.held = nil, nil
		p.mount.closeFiles()
	}
}
