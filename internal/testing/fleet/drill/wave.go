package drill

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// The wave is the drill in which phones that slept through a move all return at once.
//
// Each sleeper is a real client that was run at a past head of the old log, and kept nothing but
// its exported state. After the seal it must prove that head against the final one, close the old
// log's history, and find every version that its account gained meanwhile.

// fullSleepers is the size of the wave at scale 1.
const fullSleepers = 2_000_000

// WaveOptions describe a wave.
type WaveOptions struct {
	// Sleepers counts those of all shards together. Zero means 2 million times the drill's scale.
	Sleepers uint
	// PerHead is how many last monitored at the same head. Replicas then work out its trees once for all
	// of them, which makes them far cheaper to prepare. Each goes on to a head of its own. Zero means one.
	PerHead uint
	// Contacts is how many labels each had looked up just before it slept.
	Contacts uint
	// InFlight is how many of one shard's sleepers are served at a time, as by an edge server with
	// that many connections. The others' waits run meanwhile. Zero means all.
	InFlight uint
	// Patience is how long after its return a sleeper that has not closed counts as stranded.
	Patience time.Duration
}

// Wave returns the drill's steps, which can be run once. It reads the options when they run.
func Wave(o *WaveOptions) *Scenario {
	w := &wave{WaveOptions: o}
	return &Scenario{Name: "wave", Prepare: w.prepare, Play: w.play, Finish: w.finish}
}

// wave is one shard's part of the drill.
type wave struct {
	*WaveOptions
	*Drill
	calendar
	sleepers []sleeper
	cost     *cost
}

func (w *wave) prepare(ctx context.Context, d *Drill) (err error) {
	began := time.Now()
	w.Drill = d
	w.calendar, err = readCalendar(ctx, d)
	if err != nil {
		return err
	}
	w.enrol(ctx, cmp.Or(int(w.Sleepers), int(math.Ceil(d.Scale*fullSleepers))))
	if err := w.each(ctx, "asleep", w.lull); err != nil {
		return err
	}
	// Those with the same head must not return together, or they would warm the caches for each other.
	w.random(orderStream, d.Shard.Index).Shuffle(len(w.sleepers), reflect.Swapper(w.sleepers))
	d.Record.Note(func(run *measure.Run) {
		run.Wave.Sleepers, run.Wave.Prepared = uint64(len(w.sleepers)), time.Since(began)
	})
	return nil
}

// enrol lists this shard's part of all the sleepers, in groups that hold one head.
func (w *wave) enrol(ctx context.Context, all int) {
	var shared sleeper
	for n, perHead := w.Shard.Index, int(max(w.PerHead, 1)); n < all; n += w.Shard.Count {
		if len(w.sleepers)%perHead == 0 {
			size := w.bedtime(w.random(headStream, len(w.sleepers)/perHead*w.Shard.Count+w.Shard.Index))
			shared = sleeper{checked: size, evening: sync.OnceValues(func() (*evening, error) { return w.eveningAt(ctx, size) })}
		}
		shared.number = n
		w.sleepers = append(w.sleepers, shared)
	}
}

func (w *wave) play(ctx context.Context, d *Drill) error {
	if err := d.At(ctx, d.Calm); err != nil {
		return err
	}
	if err := w.leaveOldLog(ctx); err != nil {
		return err
	}
	if err := w.awaitAuditor(ctx); err != nil {
		return err
	}
	return w.wake(ctx)
}

// awaitAuditor returns once every replica of the old log holds its closing auditor's word on the final
// head, if it has such an auditor. Sleepers that came sooner would close without.
func (w *wave) awaitAuditor(ctx context.Context) error {
	old, began := w.Site.Layout().Logs[0], time.Now()
	if old.ClosingAuditor == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, w.Patience)
	defer cancel()
	before := w.Watch.State().Head.Size - 1
	for _, replica := range old.Replicas() {
		for {
			heads, err := protocol.AuditorHeads.Call(ctx, w.Site.Net(), replica.Name, &before, time.Second)
			if err == nil && len(*heads) > 0 {
				break
			}
			if err := load.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)); err != nil {
				return fmt.Errorf("waiting for the auditor to replay the old log: %w", err)
			}
		}
	}
	w.Say("%4.0f s: the auditor has signed the final head, %.1f s after the seal", w.Elapsed().Seconds(), time.Since(began).Seconds())
	return nil
}

// leaveOldLog moves and seals, unless an earlier drill has. So one cluster can take many waves.
func (w *wave) leaveOldLog(ctx context.Context) error {
	if w.sealed {
		return w.Watch.Until(ctx, w.Patience, func(s *protocol.ReplicaState) bool { return s.Sealed })
	}
	if err := w.Move(ctx); err != nil {
		return err
	}
	return w.Seal(ctx)
}

// stream keeps one kind of random draw apart from the others, and from the load's.
type stream uint64

const (
	headStream stream = (iota + 1) << 56
	accountStream
	orderStream
)

func (w *wave) random(s stream, n int) *rand.Rand {
	return rand.New(rand.NewPCG(w.Seed, uint64(s)|uint64(n)))
}

const waveProgressPeriod = 5 * time.Second

// each takes every sleeper through a step, in order, and stops at the first error.
func (w *wave) each(ctx context.Context, state string, step func(context.Context, *sleeper) error) error {
	var taken, done atomic.Int64
	tasks, ctx := errgroup.WithContext(ctx)
	for range min(cmp.Or(w.InFlight, math.MaxUint), uint(len(w.sleepers))) {
		tasks.Go(func() error {
			for i := taken.Add(1) - 1; i < int64(len(w.sleepers)); i = taken.Add(1) - 1 {
				if err := step(ctx, &w.sleepers[i]); err != nil {
					return fmt.Errorf("%v: %w", &w.sleepers[i], err)
				}
				done.Add(1)
			}
			return nil
		})
	}
	ended := make(chan error)
	go func() { ended <- tasks.Wait() }()
	for began, tick := time.Now(), time.Tick(waveProgressPeriod); ; {
		select {
		case err := <-ended:
			w.Say("%d sleepers %s in %.1f s", done.Load(), state, time.Since(began).Seconds())
			return err
		case <-tick:
			w.Say("%d of %d sleepers %s", done.Load(), len(w.sleepers), state)
		}
	}
}
