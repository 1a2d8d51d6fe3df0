// Package auditor is the draft's third-party auditor. Another organisation runs it, with a key of its own.
//
// It also serves as the closing auditor of a log in contact-monitoring mode, where only what it signs differs.
//
// It checks that each entry of a log only adds leaves, and signs the heads that it has reached that
// way. It sees search keys and commitments, but no label or value. It trusts nothing that a replica
// says, and never leaves the branch that it has signed.
package auditor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

const (
	// checkpointInterval is how much of a long replay a restart can lose.
	checkpointInterval = 30 * time.Second
	pause              = 100 * time.Millisecond
	callLimit          = protocol.PullWait + 600*time.Millisecond
	// The limit on a call for updates doubles each time that every replica has failed. A dead replica
	// then costs little, and a pass over a large tree for an old entry still gets its time.
	minUpdateLimit, maxUpdateLimit = 3 * time.Second, 10 * time.Minute
)

// Signer is the auditor's key. *kt.SigningKey is one.
type Signer interface {
	Public() []byte
	SignAudit(config *kt.Configuration, at kt.Timestamp, size kt.Size, root kt.Hash) kt.AuditorHead
	SignReplay(config *kt.Configuration, size kt.Size, root kt.Hash) kt.SignedRoot
}

// Auditor audits one log.
type Auditor struct {
	env    *role.Env
	config *kt.Configuration
	signer Signer

	state  State                          // as on disk; used only by the task that audits
	saved  time.Duration                  // the uptime of the last save; likewise
	signed atomic.Pointer[kt.AuditorHead] // the latest, or nil
	grown  host.Signal

	refusals prometheus.Counter
	reached  prometheus.Gauge
}

// New returns the auditor of the node's log, with the state that its disk holds.
func New(env *role.Env, signer Signer) (*Auditor, error) {
	config := env.Log().Config()
	if !bytes.Equal(protocol.AuditorKey(env.Log(), config), signer.Public()) {
		return nil, fmt.Errorf("log %q does not name this auditor's key", env.Self.Log)
	}
	state, err := Check(env.Disk, config)
	a := &Auditor{env: env, config: config, signer: signer, state: state}
	a.observe()
	return a, err
}

// Run audits until ctx ends or the disk fails.
func (a *Auditor) Run(ctx context.Context) error {
	if err := host.All(ctx, a.env.Host, a.audit, a.publish); ctx.Err() == nil {
		return err
	}
	return nil
}

// Ready reports whether the auditor has signed a head since it started. Nothing waits for a closing
// auditor, whose replay may take a day, so that one is always ready.
func (a *Auditor) Ready() bool { return a.config.Auditor == nil || a.signed.Load() != nil }

// voters returns the replicas that the auditor calls.
func (a *Auditor) voters() []*layout.Node { return layout.ReplicasOf(a.env.Log().VotingCells()) }

// audit stays with a replica for as long as that brings progress, and about as fast as the log grows.
func (a *Auditor) audit(ctx context.Context) error {
	if err := a.recall(ctx); err != nil {
		return err
	}
	a.sign()
	r, limit := a.newReplay(), minUpdateLimit
	if a.state.Checkpoint.Log.Size > r.Log.Size {
		r.Audit = a.state.Checkpoint
	}
	var lost time.Duration // by how much the log has outrun the present replica
	for choice, failures := 0, 0; ; {
		before, voters := r.Log.Size, a.voters()
		if len(voters) > 0 {
			waited, err := a.pull(ctx, r, voters[choice%len(voters)].Name, limit)
			switch {
			case err == nil && r.Log.Size > before:
				failures = 0
				if r.proven.Size == r.Log.Size {
					limit = minUpdateLimit
				}
				if err := a.commit(r); err != nil {
					return err
				}
				lost = max(lost+waited-time.Duration(r.Log.Size-before)*a.env.Log().Period, 0)
				if lost < limit { // which is what trying a dead replica would cost
					continue
				}
			case errors.Is(err, errRefused):
				r = a.newReplay()
			case errors.Is(err, host.ErrTimeout):
				failures++
				if failures%len(voters) == 0 {
					limit = min(2*limit, maxUpdateLimit)
				}
			}
		}
		choice, lost = choice+1, 0
		if err := host.Sleep(ctx, a.env.Host, pause); err != nil {
			return err
		}
	}
}

// pull has one replica take a replay further, and returns how long the replica took.
func (a *Auditor) pull(ctx context.Context, r *replay, replica string, limit time.Duration) (time.Duration, error) {
	began := a.env.Host.Uptime()
	page, err := protocol.AuditorUpdates.Call(ctx, a.env.Net, replica, new(r.Log.Size), limit)
	waited := a.env.Host.Uptime() - began
	if err != nil {
		a.env.Logger.Debug("no updates from a replica", "replica", replica, "error", err)
		return waited, err
	}
	if err := r.absorb(page); err != nil {
		a.refusals.Inc()
		a.env.Logger.Error("refusing what a replica shows", "replica", replica, "cause", err,
			"size", page.Head.Size, "root", fmt.Sprintf("%x", page.Head.Root), "signature", fmt.Sprintf("%x", page.Head.Signature))
		return waited, errors.Join(errRefused, host.Sleep(ctx, a.env.Host, a.env.Log().Period))
	}
	return waited, nil
}

var errRefused = errors.New("refused")

// commit saves what a replay has proven, and only then signs it. A crash between the two loses
// nothing, since the next start signs the same bytes.
func (a *Auditor) commit(r *replay) error {
	a.reached.Set(float64(r.Log.Size))
	now := a.env.Host.Uptime()
	if r.proven.Size <= a.state.Head.Size && now-a.saved < checkpointInterval {
		return nil
	}
	a.state.Audit, a.state.Head, a.state.Checkpoint, a.saved = r.provenAudit, r.proven, r.Audit, now
	if err := file.Save(a.env.Disk, &a.state); err != nil {
		return err
	}
	a.sign()
	return nil
}

func (a *Auditor) sign() {
	head, at := a.state.Head, a.state.Audit.Last.Timestamp
	switch {
	case head.Size == 0, head.Size < a.state.Recalled.Size:
		return
	case a.config.Auditor != nil:
		a.signed.Store(new(a.signer.SignAudit(a.config, at, head.Size, head.Root)))
	default:
		a.signed.Store(&kt.AuditorHead{Timestamp: at, SignedRoot: a.signer.SignReplay(a.config, head.Size, head.Root)})
	}
	a.grown.Fire()
}

// publish shows the voting replicas each new head, and the latest again every period.
func (a *Auditor) publish(ctx context.Context) error {
	for ctx.Err() == nil {
		grown, head, voters := a.grown.Next(), a.signed.Load(), a.voters()
		if head != nil {
			_ = host.Each(a.env.Host, len(voters), len(voters), func(i int) error { // the replicas pass it on to those that missed it
				_, err := protocol.ShowAudit.Call(ctx, a.env.Net, voters[i].Name, head, callLimit)
				return err
			})
		}
		_ = a.env.Host.Wait(ctx, grown, a.env.Log().Period) // the loop sees ctx end
	}
	return ctx.Err()
}

func (a *Auditor) observe() {
	metrics := promauto.With(a.env.Metrics)
	a.refusals = metrics.NewCounter(prometheus.CounterOpts{
		Name: "keyferry_auditor_refusals_total", Help: "Answers from replicas that broke the rules, or left the branch that the auditor has signed.",
	})
	a.reached = metrics.NewGauge(prometheus.GaugeOpts{Name: "keyferry_auditor_replayed_size", Help: "Entries that the auditor has checked, signed or not."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keyferry_auditor_size", Help: "Size of the latest head that the auditor has signed."}, func() float64 {
		if head := a.signed.Load(); head != nil {
			return float64(head.Size)
		}
		return 0
	})
}
