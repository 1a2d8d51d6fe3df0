package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client/internal/clock"
	"keyferry.example/keyferry/client/internal/fetch"
)

// ErrPaused reports that [Client.MonitorWithin] has used up its budget. Its next call goes on from there.
var ErrPaused = lasting(api.Unfinished, "monitoring has used up its budget; call it again to go on")

// Budget bounds one call of [Client.MonitorWithin]. A zero field sets no bound.
type Budget struct {
	// Time ends the call, even in the middle of a round trip, which is then lost. A log or an archive that
	// does not answer is given up after a third of it, so that the others are still checked.
	Time time.Duration
	// Bytes ends the call between round trips, once their bodies add up to this much. A call that has saved
	// nothing new goes on until it has, so that any budget finishes in the end.
	Bytes int64
	// Progress, if set, is called before each round trip, and once at the end.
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
func (c *Client) MonitorWithin(ctx context.Context, budget Budget) (Report, error) {
	m := &meter{Budget: budget, before: c.ownersProgress(), finished: map[int]bool{}}
	limited, stop := context.WithCancelCause(context.WithValue(ctx, meterKey{}, m))
	defer stop(nil)
	if budget.Time != 0 {
		limited = fetch.WithShare(limited, budget.Time)
		clock.After(limited, c.options.Runtime, budget.Time, func() { stop(ErrPaused) })
	}
	report, err := c.Monitor(limited)
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(limited), ErrPaused) {
		err = ErrPaused
	}
	// A log that keeps failing must not leave the others' contacts counted as checked for ever.
	if err == nil || !m.paused && limited.Err() == nil {
		c.endPasses(func(l *logState) bool { return err == nil || m.finished[l.Index] })
	}
	m.announce()
	return report, worse(err, c.flush(context.WithoutCancel(ctx)))
}

// meter follows one call of MonitorWithin. A nil one stands for any other call, and does nothing.
type meter struct {
	Budget
	before uint64 // Client.ownersProgress at the start

	mu       sync.Mutex
	progress Progress
	advanced bool // this call has checked some contact
	paused   bool
	finished map[int]bool // by log
}

type meterKey struct{}

func meterOf(ctx context.Context) *meter {
	m, _ := ctx.Value(meterKey{}).(*meter)
	return m
}

// announce must be called without Client.mu, since the app may call the client.
func (m *meter) announce() {
	if m.Progress == nil {
		return
	}
	m.mu.Lock()
	progress := m.progress
	m.mu.Unlock()
	m.Progress(progress)
}

// send is d.Send, announced and counted.
func (m *meter) send(ctx context.Context, d *delivery, request *api.Request) (*api.Reply, error) {
	if m == nil {
		return d.Send(ctx, request)
	}
	m.announce()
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

// metered returns p.plan, made to stop at the budget.
func (m *meter) metered(p *monitorPass) func(*round) error {
	if m == nil {
		return p.plan
	}
	lastLeft := -1
	return func(r *round) error {
		if err := p.plan(r); err != nil {
			return err
		}
		left := p.contacts.left(r.c, r.log)
		advanced := left < lastLeft
		lastLeft = left
		return m.allow(r, left+p.ownedLeft(r), advanced)
	}
}

// allow notes what is left before a round that has been planned, and says whether it may be sent.
func (m *meter) allow(r *round, left int, advanced bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.progress.Log, m.progress.Left, m.advanced = r.log.Log, left, m.advanced || advanced
	m.finished[r.log.Index] = len(r.questions) == 0
	spent := m.Bytes != 0 && m.progress.Bytes >= m.Bytes
	if len(r.questions) == 0 || !spent || !m.advanced && r.c.ownersMark() == m.before {
		return nil
	}
	m.paused = true
	return ErrPaused
}

// ownedLeft counts the user's labels that have yet to be monitored in the round's log.
func (p *monitorPass) ownedLeft(r *round) (left int) {
	for label, e := range p.tasks {
		if a := r.c.accounts[label]; a != nil && !a.reserved() && a.track(r.log.Index) != nil && !e.monitored {
			left++
		}
	}
	return left
}

func (c *Client) ownersProgress() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ownersMark()
}

// ownersMark changes when the device learns of a version of an owned label, or monitors a further entry.
// Client.mu must be held.
func (c *Client) ownersMark() (sum uint64) {
	for _, a := range c.accounts {
		for _, t := range a.tracks {
			if t.owner != nil {
				sum += t.versions() + uint64(t.owner.Verified().Value)
			}
		}
	}
	return sum
}
