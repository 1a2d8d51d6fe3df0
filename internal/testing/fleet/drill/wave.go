package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/testing/fleet/dormant"
	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/testing/fleet/site"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// The wave is the drill in which phones that slept through a move all return at once. After the seal each must
// prove its head against the final one, close the old log's history, and find every version that its account gained.

const (
	// fullSleepers is the size of the wave at scale 1.
	fullSleepers = 2_000_000
	// The sleepers were last online between these two times ago.
	shortestSleep, longestSleep = 14 * 24 * time.Hour, 274 * 24 * time.Hour
	waveProgressPeriod          = 5 * time.Second
	longestCalm                 = 6 * time.Second // after the wave
	// lastWord is how long after the patience a live process has told of every step. A call of the client takes two minutes at most.
	lastWord = 3 * time.Minute
	// sleepersProofWait fills the vector code's lanes at a tenth of a full-size shard's rate. Half-empty ones take as long.
	sleepersProofWait = 25 * time.Millisecond
)

// WaveOptions describe a wave.
type WaveOptions struct {
	// Sleepers counts those of all shards together. Zero means 2 million times the drill's scale.
	Sleepers uint
	// InFlight is how many of one shard's sleepers are served at a time. The others' waits run meanwhile.
	// Zero means enough to keep the servers busy.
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
	devices []dormant.Device
	process *site.Child
	roll    *roll
	// returned is set once the sleepers are back. Until then the roll lends nothing.
	returned atomic.Pointer[comeback]

	// These change only while the recorder is held.
	failed  int
	refusal string // the last
}

// comeback is the moment of the sleepers' return.
type comeback struct {
	final kt.SignedRoot
	at    time.Time
}

func (w *wave) prepare(ctx context.Context, d *Drill) (err error) {
	began := time.Now()
	w.Drill = d
	if !d.source.HasPast() {
		return errors.New("sleepers need a log with 18 months of heads: let the drill start its own cluster, or build one with `machine build`")
	}
	count := cmp.Or(int(w.Sleepers), int(math.Ceil(d.Scale*fullSleepers)))
	w.devices, err = d.MakeDevices(ctx, "sleepers", dormant.Group{Count: count, Shortest: shortestSleep, Longest: longestSleep})
	if err != nil {
		return err
	}
	if w.HurryTo > 0 {
		if err := w.hurryMove(ctx); err != nil {
			return err
		}
	}
	room, err := w.openRoll()
	if err != nil {
		return err
	}
	w.process, err = site.StartChild(ctx, sleepersRole, startIdle)
	if err != nil {
		return err
	}
	d.later(w.process.Stop)
	if err := w.process.Ask(room, new(bool)); err != nil {
		return fmt.Errorf("starting the sleepers' process: %w", err)
	}
	d.Record.Note(func(run *measure.Run) {
		run.Wave.Sleepers, run.Wave.Prepared = uint64(len(w.devices)), time.Since(began)
	})
	return nil
}

// openRoll moves the sleepers' states to a roll, which it serves until the run ends, and returns what their process must know.
func (w *wave) openRoll() (*bedroom, error) {
	// One in 120 can each take a second, and all will still have closed in two minutes.
	inFlight := cmp.Or(int(w.InFlight), max(len(w.devices)/120, 32*runtime.GOMAXPROCS(0)))
	room := &bedroom{Dir: w.Dir, Access: w.Access, InFlight: inFlight, Patience: w.Patience, SharedBudget: w.SharedBudget}
	room.Access.MemoEntries = min(w.Access.MemoEntries, 1<<16+16*len(w.devices))
	room.Access.ProofWait = sleepersProofWait
	if w.Profile != "" {
		room.Profile = w.Profile + ".sleepers"
	}
	states := make([][]byte, len(w.devices))
	for i := range w.devices {
		states[i], w.devices[i].State = w.devices[i].State, nil
	}
	w.roll, room.Rolls = newRoll(states), []string{"127.0.0.1:0"}
	if len(w.Rolls) == w.Shard.Count {
		room.Rolls, room.Own = slices.Clone(w.Rolls), w.Shard.Index
	}
	listener, err := net.Listen("tcp", room.Rolls[room.Own])
	if err != nil {
		return nil, fmt.Errorf("serving the sleepers' roll: %w", err)
	}
	room.Rolls[room.Own] = listener.Addr().String()
	calls := http.NewServeMux()
	calls.Handle("POST "+lendPath, serveGob(w.lend))
	calls.Handle("POST "+settlePath, serveGob(func(told *outcomes) (bool, error) { return true, w.settle(told, told.Name.Shard != room.Own) }))
	server := &http.Server{Handler: calls, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // which ends only when it is closed
	w.later(server.Close)
	return room, nil
}

func (w *wave) lend(q *request) (loan, error) {
	if w.returned.Load() == nil {
		q.Most = 0
	}
	return w.roll.lend(*q), nil
}

// settle judges what a process has done for this shard's sleepers.
func (w *wave) settle(told *outcomes, elsewhere bool) error {
	returned := w.returned.Load()
	if returned == nil || slices.ContainsFunc(told.All, func(o outcome) bool { return o.Sleeper < 0 || o.Sleeper >= len(w.devices) }) {
		return errors.New("no such sleeper has returned")
	}
	if !w.roll.hear(told.Name) {
		return nil
	}
	w.Record.Note(func(run *measure.Run) { run.Wave.OwnCPU += told.CPU })
	for i := range told.All {
		w.take(&told.All[i], returned, elsewhere)
	}
	return nil
}

func (w *wave) play(ctx context.Context, d *Drill) error {
	return inTurn(ctx, d.calm, w.leaveOldLog, w.awaitAuditor, w.wake)
}

// finish lets the load go on alone for a while, so that its part of what the servers used is known.
func (w *wave) finish(ctx context.Context) error { return w.Sleep(ctx, min(w.Calm, longestCalm)) }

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
	if w.Watch.State().Sealed {
		return nil
	}
	return inTurn(ctx, w.Move, w.Seal)
}

// hurryMove takes a model through the first part of the move, with no load and no limits.
func (w *wave) hurryMove(ctx context.Context) error {
	if err := w.MoveAt(ctx, operator.Pace{Rate: operator.DefaultRate, Percent: w.HurryTo}); err != nil {
		return err
	}
	_, err := w.Site.Operator.Await(ctx, w.Site.Logs()[0], func(operator.Progress) {})
	w.moveBegan = time.Time{} // the report times only the rest
	return err
}

// describe says how far the sleepers have come, and what has happened since the last call.
func (w *wave) describe(last *measure.Wave) (text string) {
	w.Record.Note(func(run *measure.Run) {
		now, period := &run.Wave, waveProgressPeriod.Seconds()
		text = fmt.Sprintf("%d proved, %d closed (%.0f/s), %d failed; they use %.1f cores",
			now.Proved, now.Closed, float64(now.Closed-last.Closed)/period, w.failed, (now.OwnCPU-last.OwnCPU).Seconds()/period)
		if now.Elsewhere > 0 {
			text += fmt.Sprintf("; other shards closed %d", now.Elsewhere)
		}
		if now.Repeats > last.Repeats {
			text += fmt.Sprintf("; %d calls repeated, the last after: %s", now.Repeats-last.Repeats, w.refusal)
		}
		*last = *now
	})
	return text
}

// wake brings every sleeper back now, and judges each as it closes.
func (w *wave) wake(ctx context.Context) error {
	final, began, last := w.Watch.State().Head, w.Elapsed(), new(measure.Wave)
	w.Say("%4.0f s: %d sleepers return", began.Seconds(), len(w.devices))
	w.returned.Store(&comeback{final, time.Now()})
	if err := w.process.Encode(final); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, w.process.HangUp)()
	defer w.Traffic.Share()()
	defer w.every(ctx, waveProgressPeriod, func() { w.Say("%4.0f s: sleepers: %s", w.Elapsed().Seconds(), w.describe(last)) })()
	before := site.OwnMachine()
	defer func() {
		spent := site.OwnMachine().Plus(before, -1)
		w.Record.Note(func(run *measure.Run) { run.Waving, run.OwnMachine = measure.Span{From: began, To: w.Elapsed()}, spent })
	}()
	ended := make(chan error, 1)
	go func() { ended <- w.process.Decode(new(bool)) }() // it sends nothing more
	select {
	case err := <-ended:
		return cmp.Or(ctx.Err(), fmt.Errorf("the sleepers' process has ended: %w", err))
	case <-time.After(w.Patience + lastWord):
		return fmt.Errorf("some steps of sleepers have no outcome; by the shards that took them: %v", w.roll.holders())
	case <-w.roll.finished:
	}
	var closed, failed int
	w.Record.Note(func(run *measure.Run) { closed, failed = int(run.Wave.Closed), w.failed })
	w.Say("%4.0f s: %d sleepers closed and %d failed in %.1f s", w.Elapsed().Seconds(), closed, failed, (w.Elapsed() - began).Seconds())
	return nil
}

// take turns a sleeper's failure into a violation, so that the others go on. It counts every step that ends, so a second end of one would show.
func (w *wave) take(o *outcome, returned *comeback, elsewhere bool) {
	if o.Failure == "" && o.Refusal == "" && o.Step == closing {
		if err := w.daily.Judge.CheckClosed(&w.devices[o.Sleeper], cmp.Or(o.Report, new(client.Report)), returned.final); err != nil {
			o.Failure = err.Error()
		}
	}
	if o.Failure != "" {
		w.Record.Violate("P4: a sleeper, %v: %s", &w.devices[o.Sleeper], o.Failure)
	}
	w.Record.Note(func(run *measure.Run) {
		now := time.Now()
		run.Wave.FinalSize = uint64(returned.final.Size)
		if o.Refusal == "" {
			run.Wave.Step(elsewhere)
		}
		switch first := w.roll.settle(o); {
		case o.Refusal != "":
			run.Wave.Repeats, w.refusal = run.Wave.Repeats+1, o.Refusal
		case !first:
			run.Wave.Twice++
		case o.Failure != "":
			w.failed++
		case o.Step == proving:
			run.Wave.Proved, run.WaveProof = run.Wave.Proved+1, now.Sub(returned.at)
		default:
			run.WaveClosed = now.Sub(returned.at)
			run.Wave.Close(o.Bytes, len(o.Report.Changes), elsewhere)
		}
	})
}
