// Package witness is a log's memory outside its own machines. A witness follows the signed heads
// and keeps the latest, so that a log restored from a backup halts instead of forking.
package witness

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/audit"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const callLimit = 500 * time.Millisecond

// looksPerPeriod bounds how often the witness asks for a head. A replica holds the question until
// the next head comes, so at the usual period one is nearly always waiting.
const looksPerPeriod = 4

type witness struct {
	env     *role.Env
	auditor *audit.Auditor
	seen    atomic.Pointer[protocol.WitnessState] // only ever what is on disk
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
	w.observe()
	if err := host.All(ctx, env.Host, w.follow, w.report); ctx.Err() == nil {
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
	w := &witness{env: env}
	w.seen.Store(&seen)
	w.auditor, err = audit.New(env, config)
	return w, err
}

// follow keeps the latest head, until it meets a fork. The evidence is then never overwritten.
func (w *witness) follow(ctx context.Context) error {
	for held := w.seen.Load(); len(held.Fork) == 0; held = w.seen.Load() {
		due := w.env.Host.Uptime() + w.env.Log().Period/looksPerPeriod
		next, err := w.auditor.Await(ctx, held.Head)
		if err != nil {
			w.env.Logger.Debug("no head from a replica", "error", err)
		} else if next.Head.Size > held.Head.Size || len(next.Fork) > 0 {
			if err := file.Save(w.env.Disk, (*record)(&next)); err != nil {
				return err
			}
			w.seen.Store(&next)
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
		_, err := protocol.ReportFork.CallAny(ctx, w.env.Net, &leader, layout.Names(log.Sequencers), w.seen.Load(), 2*callLimit)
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
		if _, err := protocol.Report.CallAny(ctx, w.env.Net, &leader, sequencers, &before.Head, 2*callLimit); err != nil {
			w.env.Logger.Debug("head not accepted", "error", err)
		}
	}
}

func (w *witness) observe() {
	gauge := func(name, help string, read func() float64) {
		promauto.With(w.env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "keyferry_witness_" + name, Help: help}, read)
	}
	gauge("size", "Size of the latest head on the witness's disk.", func() float64 { return float64(w.seen.Load().Head.Size) })
	gauge("forked", "1 once the witness holds evidence of a fork.", func() float64 { return float64(min(len(w.seen.Load().Fork), 1)) })
}

var file = durable.File{Name: "witnessed", Magic: "keyferry witness 1\n"}

type record protocol.WitnessState

func (r *record) Code(c *wire.Codec) {
	protocol.CodeSignedRoot(&r.Head, c)
	c.Bytes(&r.Fork)
}

// Check returns what a witness's folder holds, which is nothing if the folder is new.
func Check(disk host.Disk) (seen protocol.WitnessState, err error) {
	switch err = file.Load(disk, (*record)(&seen)); {
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case errors.Is(err, durable.ErrDamaged):
		err = fmt.Errorf("%w: remove it while the log is running, and the witness starts again from the present head", err)
	}
	if len(seen.Fork) == 0 {
		seen.Fork = nil
	}
	return seen, err
}
