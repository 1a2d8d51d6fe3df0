package retire

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/receipt"
)

// ledger is the registrar's link to what the logs hold about one retiring log.
//
// The logs are the truth, and the registrar's disk is a copy of them that may be old or empty.
// So nothing is answered from the disk until it has been reconciled with them since the start, and since a log last
// left the cluster file, as a recovery may have taken that log's latest records with it.
type ledger struct {
	id      kt.Hash
	history *history // guarded by Registrar.changing

	reconciled atomic.Int64 // the era in which it was, or zero
	// gone says that its records have left with a later log, so it can never be reconciled.
	gone       atomic.Bool
	reconciler *host.Rounds[struct{}, struct{}]
	final      fact[kt.SignedRoot]
	receipt    fact[recordedReceipt]
}

var errReconciling = &api.Error{Code: api.Unavailable, Message: "the registrar is still reading its records from the logs", RetryAfter: retryAfter}

// errGone is lasting, so that a phone stops asking about that log, and goes on to the others.
var errGone = api.Errorf(api.Retired, "the registrar no longer has what it takes to say how that log's receipt counted a device: the published folder of the receipt shows it")

var errUnknownLog = api.Errorf(api.NotFound, "the registrar's cluster file has no such log")

func (r *Registrar) ledger(id kt.Hash) (*ledger, error) {
	if l, ok := r.ledgers.Load(id); ok {
		return l.(*ledger), nil
	}
	if r.env.Layout().LogWithID(id) == nil {
		return nil, errUnknownLog
	}
	l := &ledger{id: id}
	l.final.search = host.NewRounds(r.env.Host, func([]struct{}) (kt.SignedRoot, error) { return r.readFinal(id) })
	l.receipt.search = host.NewRounds(r.env.Host, func([]struct{}) (recordedReceipt, error) { return r.readReceipt(l) })
	l.reconciler = host.NewRounds(r.env.Host, func([]struct{}) (struct{}, error) {
		return struct{}{}, r.alone(r.life, func() error { return r.reconcile(l) })
	})
	first, _ := r.ledgers.LoadOrStore(id, l)
	return first.(*ledger), nil
}

// era changes whenever a log loses its replicas, and is never zero.
func (r *Registrar) era() int64 {
	era := int64(1)
	for _, log := range r.env.Layout().Logs {
		if len(log.Cells) == 0 {
			era++
		}
	}
	return era
}

func (r *Registrar) isReconciled(l *ledger) bool { return l.reconciled.Load() == r.era() }

// await returns a log's ledger once it is reconciled. That work goes on past the limit.
func (r *Registrar) await(ctx context.Context, id kt.Hash, limit time.Duration) (*ledger, error) {
	l, err := r.ledger(id)
	if err != nil || r.isReconciled(l) {
		return l, err
	}
	_, _, err = l.reconciler.Join(ctx, struct{}{}, limit)
	if errors.Is(err, host.ErrTimeout) {
		return nil, errReconciling
	}
	return l, err
}

// alone runs something that changes the manifest, a history or the uploads.
func (r *Registrar) alone(ctx context.Context, run func() error) error {
	if err := r.changing.Take(ctx, host.Forever); err != nil {
		return err
	}
	defer r.changing.Release()
	return run()
}

// reconcile gives the disk all that the logs have, and the logs all that only the disk has, which
// is what release 0.2.0 was told. It must run alone. It may be cut short and repeated.
func (r *Registrar) reconcile(l *ledger) error {
	log, era := r.env.Layout().LogWithID(l.id), r.era()
	if log == nil {
		return errUnknownLog
	} else if l.reconciled.Load() == era {
		return nil
	}
	h, recorded, err := r.logs.replay(r.life, log)
	if l.gone.Store(api.Is(err, api.Retired)); err != nil {
		return err
	}
	if err := r.publish(h, recorded); err != nil {
		return err
	}
	m := r.manifest.Load().clone()
	m.adopt(l.id, recorded)
	for _, e := range m.of(l.id) {
		if err := r.recoverCohort(h, m, e); err != nil {
			return err
		}
	}
	if err := r.commit(m); err != nil {
		return err
	}
	l.history = h
	if h.receipt != nil {
		l.receipt.known.Store(new(newRecordedReceipt(h.receipt)))
	} else { // a recovery may have lost one that was known
		l.receipt.known.Store(nil)
	}
	l.reconciled.Store(era)
	r.changed.Fire()
	return nil
}

// publish records what the disk has and the logs lack.
func (r *Registrar) publish(h *history, recorded *manifest) error {
	id, held := h.log.ID(), r.manifest.Load()
	if err := h.noteImport(r.life, held, recorded); err != nil {
		return err
	}
	for _, e := range held.of(id) {
		if err := r.publishCohort(h, recorded, e); err != nil {
			return err
		}
	}
	operator, isFrozen := held.operator(id)
	if isFrozen && !recorded.frozen(id) {
		return h.record(r.life, recorded, change{kind: frozen, operator: operator})
	}
	return nil
}

func (r *Registrar) publishCohort(h *history, recorded *manifest, e *entry) error {
	known := recorded.named(e.Log, e.Cohort.Name)
	if known == nil && recorded.frozen(e.Log) || known != nil && known.Cohort != e.Cohort {
		return api.Errorf(api.Invalid, "the registrar's folder has a cohort %q that the logs rule out: to go on without it, start the registrar on an empty folder", e.Cohort.Name)
	}
	if e.open != nil && (known == nil || !known.replicated) {
		if err := h.enrol(r.life, recorded, e.Cohort, e.open.roster); err != nil {
			return err
		}
	}
	if e.Exception.Reason != "" && recorded.add(e.Log, e.Cohort).Exception.Reason == "" {
		return h.record(r.life, recorded, change{kind: excepted, cohort: e.Cohort, exception: e.Exception})
	}
	return nil
}

// adopt takes a log's cohorts, exceptions and freezing from another manifest, and keeps its own files.
func (m *manifest) adopt(log kt.Hash, recorded *manifest) {
	for _, from := range recorded.of(log) {
		to := m.add(log, from.Cohort)
		to.Exception, to.replicated = from.Exception, from.replicated
	}
	m.Frozen = slices.DeleteFunc(m.Frozen, func(f protocol.Freezing) bool { return f.Log == log })
	m.Frozen = append(m.Frozen, recorded.Frozen...)
}

// recoverCohort fetches whatever the disk lacks of a cohort of m, and readies it for statements.
func (r *Registrar) recoverCohort(h *history, m *manifest, e *entry) error {
	if e.open == nil {
		// With a receipt, the log that held the roster may have been stopped for good.
		if err := r.fetchRoster(h, e); err != nil && h.receipt == nil {
			return fmt.Errorf("the roster of cohort %q: %w", e.Cohort.Name, err)
		}
		if e.open == nil {
			return nil
		}
		if err := r.commit(m.clone()); err != nil {
			e.open.close()
			return err
		}
	}
	if b := e.open.batcher.Load(); b != nil {
		return r.level(b, h, e)
	}
	b, err := r.newBatcher(h, e)
	e.open.batcher.Store(b)
	return err
}

func (h *history) rosterSeries(c receipt.Cohort) *series {
	return h.changes.logs.series("roster-1", h.log, c.Roster[:])
}

// enrol records a roster and then its cohort. A roster's records depend on its keys alone, so a
// second attempt writes the same ones.
func (h *history) enrol(ctx context.Context, m *manifest, c receipt.Cohort, roster *table) error {
	const rowsAtOnce = uint32(recordsAtOnce * (maxRecord / receipt.KeyRow))
	parts := h.rosterSeries(c)
	for first := uint64(0); first < uint64(c.Devices) && h.receipt == nil; first += uint64(rowsAtOnce) {
		keys, err := roster.read(uint32(first), rowsAtOnce)
		if err != nil {
			return err
		}
		if err := parts.append(ctx, packRows(keys, receipt.KeyRow)...); err != nil {
			return err
		}
	}
	return h.record(ctx, m, change{kind: enrolled, cohort: c})
}

// fetchRoster makes an entry's files from the logs, if those have its whole roster.
func (r *Registrar) fetchRoster(h *history, e *entry) error {
	keys, err := newSorter(r.env.Disk, receipt.KeyRow)
	if err != nil {
		return err
	}
	defer keys.discard()
	err = h.rosterSeries(e.Cohort).read(r.life, func(part []byte) error {
		if len(part)%receipt.KeyRow != 0 {
			return malformed("roster")
		}
		return keys.gather(part)
	})
	if err != nil || keys.empty() {
		return err
	}
	files, c, err := r.createCohort(keys)
	if err != nil {
		return err
	}
	if c.describe(e.Cohort.Name) != e.Cohort {
		r.discard(files, c)
		return nil
	}
	e.Files, e.open = files, c
	return nil
}
