// Package retire decides when a sealed log may go. A Registrar keeps the cohorts and counts their
// devices' statements. An Operator enrols them, records the receipt and exports the log's archive.
//
// The registrar is trusted only to make progress. Whatever it acknowledges is in a log first, so its
// disk is only a copy, and the Operator checks the list and every statement before it records them.
package retire

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

const (
	// maxChecking bounds the phones' requests that want a core: about half a second of one core's work.
	maxChecking = 8192
	// maxInFlight bounds those and the statements that wait for a log's next head.
	maxInFlight = 1 << 16
	// reconcileLimit is how long a question waits for the registrar to read the logs after a start.
	reconcileLimit = 5 * time.Second
	// maxWaiting bounds the operators' calls that wait for their turn.
	maxWaiting = 256
	retryAfter = time.Second
	// eraEvery is how often an idle registrar looks whether a log has left the cluster file.
	eraEvery = 2 * time.Second
)

// Registrar is the node that keeps cohorts and statements, for every log of a cluster.
type Registrar struct {
	env      *role.Env
	manifest atomic.Pointer[manifest]
	outcomes *prometheus.CounterVec

	logs Operator
	// life ends with Run. Work that several callers share, or that should outlast one, is done under it.
	life context.Context
	stop context.CancelFunc

	inFlight, checking *host.Slots
	ledgers            sync.Map    // from a log's hash to its *ledger
	changed            host.Signal // there may be something to reconcile or to tally
	tallying           *host.Slots // one

	caughtUp   atomic.Bool
	complaints map[string]string // the last that Run logged about each log

	changing *host.Slots // one, see alone
	uploads  map[protocol.CohortID]*upload
}

// NewRegistrar reads and checks all of env.Disk, and makes env.Mux answer an operator's calls.
func NewRegistrar(env *role.Env) (*Registrar, error) {
	m, err := openFolder(env.Host, env.Disk)
	if errors.Is(err, durable.ErrDamaged) {
		env.Logger.Error("the folder is damaged, so its files are renamed to damaged-*, and the records are read from the logs", "error", err)
		if err = setAside(env.Disk); err == nil {
			m, err = openFolder(env.Host, env.Disk)
		}
	}
	if err != nil {
		return nil, err
	}
	r := &Registrar{
		env:        env,
		logs:       Operator{Host: env.Host, Net: env.Net, Layout: env.Layout, copies: env.Disk},
		inFlight:   host.NewSlots(env.Host, maxInFlight, 0),
		checking:   host.NewSlots(env.Host, maxChecking, 0),
		tallying:   host.NewSlots(env.Host, 1, maxWaiting),
		changing:   host.NewSlots(env.Host, 1, maxWaiting),
		complaints: map[string]string{},
		uploads:    make(map[protocol.CohortID]*upload),
	}
	r.life, r.stop = context.WithCancel(context.Background())
	r.manifest.Store(m)
	r.publishMetrics()
	r.handle(env.Mux)
	return r, nil
}

func (r *Registrar) handle(mux *rpc.Mux) {
	protocol.Upload.Handle(mux, asStep(r, step.upload))
	protocol.Enrol.Handle(mux, asStep(r, step.enrol))
	protocol.Except.Handle(mux, asStep(r, step.except))
	protocol.Freeze.Handle(mux, asStep(r, step.freeze))
	protocol.Draft.Handle(mux, r.draft)
	protocol.UnbrakedDraft.Handle(mux, r.recordedOnly)
	protocol.Evidence.Handle(mux, r.evidence)
	protocol.Cohorts.Handle(mux, func(ctx context.Context, log *kt.Hash) (*protocol.Roll, error) {
		if _, err := r.await(ctx, *log, reconcileLimit); err != nil {
			return nil, err
		}
		return r.manifest.Load().roll(*log), nil
	})
}

// Run reconciles the disk with the logs, and tallies each cohort when it finishes, until ctx ends.
// Then it closes the files.
func (r *Registrar) Run(ctx context.Context) error {
	defer r.close()
	for ctx.Err() == nil {
		next, era, pause := r.changed.Next(), r.era(), host.Forever
		if !r.reconcileAll(ctx) {
			pause = retryAfter
		}
		if err := r.tallyAhead(ctx); err != nil && ctx.Err() == nil {
			r.env.Logger.Error("could not put a cohort's statements in order", "error", err)
			pause = 10 * time.Second
		}
		if pause != host.Forever {
			_ = r.env.Host.Wait(ctx, next, pause) // any reason to wake is a reason to look again
			continue
		}
		for r.era() == era { // nothing fires when the cluster file changes
			if !errors.Is(r.env.Host.Wait(ctx, next, eraEvery), host.ErrTimeout) {
				break
			}
		}
	}
	return nil
}

// reconcileAll reports whether no ledger is left to try again.
func (r *Registrar) reconcileAll(ctx context.Context) (done bool) {
	logs := r.env.Layout().Logs
	done = true
	for i, log := range logs {
		if l, err := r.ledger(log.ID()); err != nil || !l.gone.Load() {
			_, err := r.await(ctx, log.ID(), host.Forever)
			if err != nil && ctx.Err() == nil && r.complaints[log.Name] != err.Error() {
				r.env.Logger.Warn("could not compare the disk with the logs", "about", log.Name, "error", err)
				r.complaints[log.Name] = err.Error()
			}
			done = done && (err == nil || api.Is(err, api.Retired))
		}
		if done && i >= len(logs)-2 { // no phone has anything to say of the newest log
			r.caughtUp.Store(true)
		}
	}
	return done
}

// Ready reports whether the registrar has caught up with the logs since it started.
func (r *Registrar) Ready() bool { return r.caughtUp.Load() }

// tally returns the tally of a cohort's first so many statements.
func (r *Registrar) tally(ctx context.Context, e *entry, closed uint32) (*table, error) {
	if e.open.journal.count() < closed {
		return nil, api.Errorf(api.Unfinished, "the registrar lacks some statements of cohort %q", e.Cohort.Name)
	}
	if err := r.tallying.Take(ctx, host.Forever); err != nil {
		return nil, err
	}
	defer r.tallying.Release()
	if l, err := r.ledger(e.Log); err == nil { // a cohort has one tally at a time, and phones need that of the recorded receipt
		if recorded := l.receipt.known.Load(); recorded != nil && recorded.Closed(recorded.index[e.Cohort.Name]) != closed {
			return nil, api.Errorf(api.Unfinished, "another receipt has been recorded meanwhile: run this again to get that one")
		}
	}
	return e.open.makeTally(r.env.Disk, e.Files, closed)
}

// tallyAhead makes the tallies that a recorded receipt counts, and until then those of finished cohorts.
func (r *Registrar) tallyAhead(ctx context.Context) error {
	for _, e := range r.manifest.Load().held().Entries {
		l, err := r.ledger(e.Log)
		if err != nil || !r.isReconciled(l) {
			continue
		}
		var closed uint32
		if recorded := l.receipt.known.Load(); recorded != nil {
			closed = recorded.Closed(recorded.index[e.Cohort.Name])
		} else if e.open.finished() && e.open.tally.Load() == nil {
			closed = e.Cohort.Devices
		}
		if closed == 0 || closed > e.open.journal.count() {
			continue
		}
		if _, err := r.tally(ctx, &e, closed); err != nil {
			return err
		}
	}
	return nil
}

func (r *Registrar) close() {
	r.stop()
	r.manifest.Load().close()
}

func (r *Registrar) publishMetrics() {
	r.outcomes = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "keyferry_registrar_statements_total", Help: "Closing statements received, by outcome: counted (repeats too), forged, unenrolled or other-head.",
	}, []string{"outcome"})
	for _, outcome := range []string{outcomeCounted, outcomeForged, outcomeUnenrolled, outcomeOtherHead} {
		r.outcomes.WithLabelValues(outcome)
	}
	if r.env.Metrics != nil {
		r.env.Metrics.MustRegister(r.outcomes, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "keyferry_registrar_awaited_devices", Help: "Devices without a statement, in cohorts without an exception.",
		}, r.awaited), prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "keyferry_registrar_missing_rosters", Help: "Frozen cohorts whose rosters neither the registrar nor a log has.",
		}, r.missingRosters))
	}
}

func (r *Registrar) missingRosters() (cohorts float64) {
	for _, e := range r.manifest.Load().Entries {
		if e.progress().Missing {
			cohorts++
		}
	}
	return cohorts
}

func (r *Registrar) awaited() (devices float64) {
	for _, e := range r.manifest.Load().Entries {
		if c := e.progress(); !c.Settled() {
			devices += float64(c.Devices - c.Closed)
		}
	}
	return devices
}
