package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/dormant"
	"keyferry.example/keyferry/internal/testing/fleet/phone"
	"keyferry.example/keyferry/internal/testing/fleet/population"
)

// Daily is the devices that monitor. They take turns, and each turn starts from the day-old state again.
type Daily struct {
	Devices []dormant.Device
	Judge   *dormant.Judge

	turns, waiting atomic.Int64
}

// Waiting returns how many are monitoring now.
func (d *Daily) Waiting() int64 { return d.waiting.Load() }

// turn is one device's coming online.
type turn struct {
	*dormant.Device
	number int64
}

func (l *Load) nextTurn() (t turn) {
	l.inFocus(nil, func(*rand.Rand) population.Account {
		n := l.Daily.turns.Add(1)
		t = turn{&l.Daily.Devices[n%int64(len(l.Daily.Devices))], n}
		return t.Account
	})
	return t
}

// updatersFirst is how many devices a second save an update and then monitor. They are part of both rates.
func (m Mix) updatersFirst() float64 { return min(updatedShare*m.Monitors, m.Updates) }

func (l *Load) wake(t turn) phone.Phone {
	return l.restore(fmt.Sprintf("d%d.%d.%d", l.Index, l.surge, t.number), t.State)
}

func (l *Load) monitor(ctx context.Context, _ *rand.Rand) job {
	t := l.nextTurn()
	return func(scheduled time.Time) { l.catchUp(ctx, t, l.wake(t), scheduled) }
}

// updateThenMonitor returns nil if the next device's account is busy.
func (l *Load) updateThenMonitor(ctx context.Context) job {
	t := l.nextTurn()
	if _, busy := l.busy.Load(t.Account); busy {
		return nil
	}
	l.claim(t.Account)
	return l.saveAndCatchUp(ctx, t)
}

func (l *Load) saveAndCatchUp(ctx context.Context, t turn) job {
	return func(scheduled time.Time) {
		device := l.wake(t)
		l.save(ctx, t.Account, scheduled, device)
		l.busy.Delete(t.Account)
		l.catchUp(ctx, t, device, time.Now())
	}
}

func (l *Load) catchUp(ctx context.Context, t turn, device phone.Phone, scheduled time.Time) {
	l.Daily.waiting.Add(1)
	defer l.Daily.waiting.Add(-1)
	report, err := l.Observer.Monitor(ctx, device, scheduled)
	if err != nil {
		return // a miss, or else a violation already
	}
	if err := l.Daily.Judge.Check(t.Device, &report); err != nil {
		l.Observer.Record.Violate("%s, %v, monitoring: %v", device.Name, t.Device, err)
	}
}
