// Package witness is a log's memory outside its own machines. A witness stores each head before the log signs it,
// and keeps the latest signed one, so that a log which was restored from a backup, or cloned, cannot fork.
package witness

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/audit"
	"keyferry.example/keyferry/internal/erasures"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// callLimit leaves room for a new connection to a sequencer on another continent.
const callLimit = 2 * time.Second

// maxWaiting bounds the changes that wait for the disk.
const maxWaiting = 16

// looksPerPeriod bounds how often the witness asks for a head. A replica holds the question until
// the next head comes, so at the usual period one is nearly always waiting.
const looksPerPeriod = 4

type witness struct {
	env     *role.Env
	config  *kt.Configuration
	auditor *audit.Auditor
	saving  *host.Slots                           // one, so that each change sees the one before
	seen    atomic.Pointer[protocol.WitnessState] // only ever what is on disk
	changed host.Signal                           // fires when seen does
	lists   atomic.Pointer[map[string][]string]   // see learnLists

	broken  chan struct{} // closed once a save has failed
	failure error         // that save's, guarded by saving
}

// Run witnesses the node's log until ctx ends or the disk fails.
func Run(ctx context.Context, env *role.Env) error {
	w, err := open(env)
	if err != nil {
		return err
	}
	protocol.WitnessStatus.Handle(env.Mux, func(context.Context, *rpc.None) (*protocol.WitnessState, error) {
		return w.seen.Load(), nil
	})
	protocol.ServeClock(env.Mux, env.Host.Now)
	protocol.Reserve.Handle(env.Mux, w.reserve)
	protocol.SetClosure.Handle(env.Mux, w.setClosure)
	w.observe()
	keepErasures := func(ctx context.Context) error { return erasures.Keep(ctx, env, nil) }
	if err := host.All(ctx, env.Host, w.join, w.follow, w.report, w.learnLists, w.watchDisk, keepErasures); ctx.Err() == nil {
		return err
	}
	return nil
}

func open(env *role.Env) (*witness, error) {
	config := env.Log().Config()
	seen, err := Check(env.Disk)
	if err != nil {
		return nil, err
	}
	if seen.Head.Size > 0 && config.VerifyHead(seen.Head) != nil {
		return nil, fmt.Errorf("the folder holds a head of another log than %s: give each witness its own", env.Self.Log)
	}
	w := &witness{env: env, config: config, saving: host.NewSlots(env.Host, 1, maxWaiting), broken: make(chan struct{})}
	seen.Incarnation = drawNonzero()
	w.seen.Store(&seen)
	w.auditor, err = audit.New(env, config)
	return w, err
}

// drawNonzero returns an incarnation or a stamp. Zero stands for none.
func drawNonzero() uint64 {
	var drawn [8]byte
	_, _ = rand.Read(drawn[:]) // never fails
	return binary.BigEndian.Uint64(drawn[:]) | 1
}

// change stores what a function makes of the witness's state, and returns the state then.
func (w *witness) change(ctx context.Context, apply func(protocol.WitnessState) protocol.WitnessState) (*protocol.WitnessState, error) {
	if err := w.saving.Take(ctx, host.Forever); err != nil {
		return nil, err
	}
	defer w.saving.Release()
	if w.failure != nil {
		return nil, w.failure
	}
	held := w.seen.Load()
	next := apply(*held)
	if !bytes.Equal(wire.Append(nil, (*record)(held)), wire.Append(nil, (*record)(&next))) {
		if w.failure = save(w.env.Disk, &next); w.failure != nil {
			close(w.broken)
			return nil, w.failure
		}
		if w.env.Witnessed != nil {
			w.env.Witnessed(next.Latest().Size)
		}
	} else if next.Warm == held.Warm && next.Joined == held.Joined && next.ClosureStamp == held.ClosureStamp {
		return held, nil
	}
	w.seen.Store(&next)
	w.changed.Fire()
	return &next, nil
}

// watchDisk stops the witness after a failed save, since its file may then hold either state.
func (w *witness) watchDisk(ctx context.Context) error {
	if err := w.env.Host.Wait(ctx, w.broken, host.Forever); err != nil {
		return err
	}
	return w.failure
}

// join sets Joined once this incarnation awaits no seat. It asks the sequencers in turn, since any one may be cut off.
// It asks again while heads are signed without it. It clears Joined once most sequencers deny it a seat, since one may be stale.
func (w *witness) join(ctx context.Context) error {
	denying := map[int]bool{} // by their places in the layout
	for turn := 0; ; turn++ {
		if err := w.changed.Until(ctx, w.env.Host, host.Forever, w.doubtsSeat); err != nil {
			return err
		}
		sequencers := max(len(w.env.Log().Sequencers), 1)
		switch awaits, err := w.awaitsSeat(ctx, turn); {
		case err != nil:
		case !awaits:
			clear(denying)
			w.setJoined(ctx, true)
		case w.seen.Load().Joined:
			if denying[turn%sequencers] = true; 2*len(denying) > sequencers {
				w.env.Logger.Warn("this process no longer counts, since the sequencers have seated another under its name: turn one of them off")
				w.setJoined(ctx, false)
			}
		}
		if err := host.Sleep(ctx, w.env.Host, w.env.Log().Period/looksPerPeriod); err != nil {
			return err
		}
	}
}

func (w *witness) setJoined(ctx context.Context, joined bool) {
	_, _ = w.change(ctx, func(held protocol.WitnessState) protocol.WitnessState { // the next turn tries again
		held.Joined = joined
		return held
	})
}

// missedHeads is how many heads in a row a witness may miss only because it is slower than the others.
const missedHeads = 3

func (w *witness) doubtsSeat() bool {
	held := w.seen.Load()
	return !held.Joined || held.Warm && held.Head.Size > held.Reserved.Size+missedHeads
}

// awaitsSeat asks one sequencer. A log reserves no heads if it has no sequencers.
func (w *witness) awaitsSeat(ctx context.Context, turn int) (bool, error) {
	sequencers := w.env.Log().Sequencers
	if len(sequencers) == 0 {
		return false, nil
	}
	awaits, err := protocol.AwaitsSeat.Call(ctx, w.env.Net, sequencers[turn%len(sequencers)].Name, &w.seen.Load().Incarnation, callLimit)
	return err == nil && *awaits, err
}

// follow keeps the latest head, until it meets a fork. The evidence is then never overwritten.
func (w *witness) follow(ctx context.Context) error {
	for held := w.seen.Load(); len(held.Fork) == 0; held = w.seen.Load() {
		due := w.env.Host.Uptime() + w.env.Log().Period/looksPerPeriod
		next, err := w.auditor.Await(ctx, held.Head)
		if err == nil {
			_, err = w.change(ctx, func(now protocol.WitnessState) protocol.WitnessState { return followed(now, held.Head, next) })
		}
		if err != nil {
			w.env.Logger.Debug("no head from a replica", "error", err)
		}
		if err := host.Sleep(ctx, w.env.Host, due-w.env.Host.Uptime()); err != nil {
			return err
		}
	}
	w.env.Logger.Error("the log has forked; the evidence is in this node's folder", "size", w.seen.Load().Head.Size)
	return w.reportFork(ctx)
}

// reportFork returns once the evidence has halted the log. The witness's own head may be on the
// sequencers' side of the fork, so showing them that is not enough.
func (w *witness) reportFork(ctx context.Context) error {
	var leader rpc.Rotation
	for {
		log := w.env.Log()
		_, err := protocol.ReportFork.CallAny(ctx, w.env.Net, &leader, layout.Names(log.Sequencers), w.seen.Load(), callLimit)
		if api.Is(err, api.Halted) {
			return nil
		}
		if err := host.Sleep(ctx, w.env.Host, log.Period/looksPerPeriod); err != nil {
			return err
		}
	}
}

// report shows the sequencers the witness's head whenever it stands still, which halts the log
// if they lack it.
func (w *witness) report(ctx context.Context) error {
	var leader rpc.Rotation
	for {
		before := w.seen.Load()
		if err := host.Sleep(ctx, w.env.Host, 2*w.env.Log().Period); err != nil {
			return err
		}
		if before.Head.Size == 0 || w.seen.Load() != before {
			continue
		}
		sequencers := layout.Names(w.env.Log().Sequencers)
		if _, err := protocol.Report.CallAny(ctx, w.env.Net, &leader, sequencers, &before.Head, callLimit); err != nil {
			w.env.Logger.Debug("head not accepted", "error", err)
		}
	}
}

func (w *witness) observe() {
	gauge := func(name, help string, read func() float64) {
		promauto.With(w.env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "keyferry_witness_" + name, Help: help}, read)
	}
	gauge("size", "Size of the latest head on the witness's disk.", func() float64 { return float64(w.seen.Load().Head.Size) })
	gauge("reserved_size", "Size of the latest head that the witness has reserved.", func() float64 { return float64(w.seen.Load().Reserved.Size) })
	gauge("forked", "1 once the witness holds evidence of a fork.", func() float64 { return float64(min(len(w.seen.Load().Fork), 1)) })
}
