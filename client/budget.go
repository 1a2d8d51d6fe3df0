package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/fetch"
	"keyferry.example/keyferry/client/internal/monitor"
	"keyferry.example/keyferry/client/internal/state"
	"keyferry.example/keyferry/kt"
)

// ErrPaused reports that [Client.MonitorWithin] has used up its budget. Its next call goes on from there.
var ErrPaused = lasting(api.Unfinished, "monitoring has used up its budget; call it again to go on")

// Budget bounds one call of [Client.MonitorWithin]. A zero field sets no bound.
type Budget struct {
	// Time ends the call, even in the middle of a round trip, which is then lost. A log or an archive that
	// does not answer is given up after a third of it, and one that is slow has the later logs checked beside it.
	Time time.Duration
	// Bytes ends the call between round trips, once their bodies add up to this much. A call that has saved
	// nothing new goes on until it has, so that any budget finishes in the end. The bytes of contacts do not stop the checking
	// of the device's own labels, so in a move a call can use up to twice as many.
	Bytes int64
	// Progress, if set, is called before each round trip of monitoring, and once at the end. Its calls never
	// overlap, but may come from any goroutine. It may call the client. If it panics, the call does its work and then fails.
	Progress func(Progress)
}

// Progress is how far one call of [Client.MonitorWithin] has got.
type Progress struct {
	Log        Log // the one being monitored
	Left       int // how many labels have yet to be checked in it; checking some can add others
	RoundTrips int
	Bytes      int64
}

// MonitorWithin is [Client.Monitor] in parts, for a phone's background task. If the budget runs out it
// returns [ErrPaused], and the next call goes on from there, even in another process. So does the next call
// after any other failure. Each call checks the device's own labels afresh, and then the contacts that are left.
// After a busy log has put a call off, the next in the same process repeats only the searches for those labels.
func (c *Client) MonitorWithin(ctx context.Context, budget Budget) (Report, error) {
	m := &meter{Budget: budget, runtime: c.d.options.Runtime, before: read(c.d, monitor.OwnersMark), finished: map[int]bool{}}
	m.hurried = budget.Time != 0 && read(c.d, func(s *state.State) bool { return s.Logs[0].OutOfTime })
	m.passes, m.earlier = passes{}, *cmp.Or(c.d.postponed.Swap(nil), new(passes))
	resumes := m.earlier != nil
	limited, stop := context.WithCancelCause(context.WithValue(ctx, meterKey{}, m))
	defer stop(nil)
	if budget.Time != 0 {
		limited = fetch.WithShare(limited, c.d.options.Runtime, budget.Time)
		clock.After(limited, c.d.options.Runtime, budget.Time, func() { stop(ErrPaused) })
	}
	report, err := c.Monitor(limited)
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(limited), ErrPaused) {
		err = ErrPaused
	}
	// A budget that has no time for the last step of a resumed call may still be enough for a call that starts afresh.
	if api.Is(err, api.Overloaded) || resumes && errors.Is(err, ErrPaused) && (!m.hurried || !m.inLastStep) {
		c.d.postponed.Store(&m.passes)
	}
	// A log that keeps failing, or using up the time, must not leave the others' contacts counted as checked for ever.
	// But a call that has got on with the pass keeps it, since the next may finish with the time that this frees.
	failed := !m.paused && (limited.Err() == nil || !m.rechecked)
	c.d.edit(func(s *state.State) {
		if first, late := s.Logs[0], errors.Is(context.Cause(limited), ErrPaused); first.OutOfTime != late && (late || err == nil) {
			first.OutOfTime = late
			s.TouchLog(first)
		}
		for _, l := range s.Logs {
			if err == nil || failed && m.finished[l.Index] {
				monitor.EndPass(s, l)
			}
		}
	})
	m.announce(context.WithoutCancel(ctx))
	err = worse(err, c.d.flush(context.WithoutCancel(ctx)))
	m.mu.Lock()
	defer m.mu.Unlock()
	return report, worse(err, m.panicked)
}

// meter follows one call of MonitorWithin. A nil one stands for any other call, and does nothing.
type meter struct {
	Budget
	runtime Runtime
	before  uint64 // monitor.OwnersMark at the start
	// hurried says that the last call ran out of time. This one then asks everything as early as it can, at the cost of
	// doing some of it twice, so that it finishes if its time holds one round trip for each label that the device owns.
	hurried bool

	mu              sync.Mutex
	progress        Progress
	panicked        error // Progress has
	paused          bool
	advanced        bool         // this call has checked some contact
	rechecked       bool         // see monitor.Pass.Rechecked
	inLastStep      bool         // see monitor.Pass.Renew
	finished        map[int]bool // by log
	passes, earlier passes       // this call's, and those that it has yet to resume
	// onContacts counts the bytes of rounds about no owned label. If the last was one, contactsSince is the total before it.
	onContacts    int64
	contactsSince kt.Optional[int64]

	announcing clock.Gates // since two logs may be checked at once
}

type meterKey struct{}

func meterOf(ctx context.Context) *meter {
	m, _ := ctx.Value(meterKey{}).(*meter)
	return m
}

func (m *meter) hurries() bool { return m != nil && m.hurried }

// each runs some steps: side by side in a hurried call, and otherwise in turn.
func (m *meter) each(ctx context.Context, d *device, steps ...func()) {
	if m.hurries() && len(steps) > 1 {
		fetch.Overtake(ctx, d.options.Runtime, true, steps[0], func() { m.each(ctx, d, steps[1:]...) })
		return
	}
	for _, step := range steps {
		step()
	}
}

// passes has a call's latest pass of each log.
type passes map[kt.Hash]*monitor.Pass

// beginPass returns a new pass. The first of each log resumes any that a busy log has put off.
func (m *meter) beginPass(log kt.Hash) *monitor.Pass {
	pass := monitor.NewPass(m.pace())
	if m == nil {
		return pass
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if earlier := m.earlier[log]; earlier != nil {
		pass.Resume(earlier)
		delete(m.earlier, log)
	}
	m.passes[log] = pass
	return pass
}

// renews reports whether a log's pass has a last step to take. It is called once no pass is running.
func (m *meter) renews(log kt.Hash) bool {
	if m == nil || m.passes[log] == nil || !m.passes[log].Renew() {
		return false
	}
	m.inLastStep = true
	return true
}

func (m *meter) pace() monitor.Pace {
	switch {
	case m == nil:
		return monitor.Whole
	case m.hurried:
		return monitor.Hurried
	}
	return monitor.InParts
}

// announce must be called with no lock or gate of the device, since the app may call the client. Such a call may
// follow a notice, and so wait for this one to end. So the app runs on a task of its own, and is awaited only while ctx lasts.
func (m *meter) announce(ctx context.Context) {
	if m.Progress == nil || ctx.Value(unannouncedKey{}) != nil {
		return
	}
	leave, err := m.announcing.Enter(ctx, m.runtime, "")
	if err != nil {
		return
	}
	m.mu.Lock()
	progress := m.progress
	m.mu.Unlock()
	done := make(chan struct{})
	m.runtime.Go(func() {
		defer close(done)
		defer leave()
		var failure error
		if clock.Contain(&failure, func() { m.Progress(progress) }); failure != nil {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.panicked = failure
		}
	})
	_ = clock.Pause(ctx, m.runtime, done, clock.Forever)
}

type unannouncedKey struct{}

// unannounced returns a context whose round trips report no progress, for a caller that holds a gate. See announce.
func unannounced(ctx context.Context) context.Context {
	return context.WithValue(ctx, unannouncedKey{}, true)
}

// send is d.Send, announced and counted.
func (m *meter) send(ctx context.Context, d *delivery, request *api.Request) (*api.Reply, error) {
	if m == nil {
		return d.Send(ctx, request)
	}
	d.Excuse(func() { m.announce(ctx) })
	var received atomic.Int64
	request.Received = func(bytes int) { received.Add(int64(bytes)) }
	reply, err := d.Send(ctx, request)
	if reply != nil { // for a Transport that does not say
		received.CompareAndSwap(0, int64(len(reply.Body)))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.progress.RoundTrips++
	m.progress.Bytes += int64(len(request.Body)) + received.Load()
	return reply, err
}

// metered returns p.Plan, made to stop at the budget.
func (m *meter) metered(p *monitor.Pass) monitor.Task {
	if m == nil {
		return p.Plan
	}
	return func(r *monitor.Round) error {
		if err := p.Plan(r); err != nil {
			return err
		}
		left, owned := p.Left(r.State, r.Log)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.advanced, m.rechecked = m.advanced || p.Advanced(), m.rechecked || p.Rechecked()
		return m.allow(r, left+owned, owned > 0 || r.Owner != nil)
	}
}

// allow notes what is left before a round that has been planned, and says whether it may be sent. What was spent on contacts alone
// does not stop a round about an owned label, or in a move the old log's contacts would put off the finding of a forged key.
func (m *meter) allow(r *monitor.Round, left int, owned bool) error {
	m.progress.Log, m.progress.Left, m.finished[r.Log.Index] = Log(r.Log.Name), left, r.Empty()
	if m.contactsSince.Set {
		m.onContacts += m.progress.Bytes - m.contactsSince.Value
	}
	used := m.progress.Bytes
	if m.contactsSince = (kt.Optional[int64]{Value: used, Set: !owned}); owned {
		used -= m.onContacts
	}
	spent := m.Bytes != 0 && used >= m.Bytes
	if r.Empty() || !spent || !m.advanced && monitor.OwnersMark(r.State) == m.before {
		return nil
	}
	m.paused = true
	return ErrPaused
}
