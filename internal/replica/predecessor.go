package replica

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt/chain"
)

// The old log alone says where a label lives. So until it is sealed, a label's first write in
// this log, other than its copy, needs the old log to confirm that the label has left.

const (
	leftLimit = 1500 * time.Millisecond
	sealPoll  = 2 * time.Second
	// mostLeftCalls may wait for one of the old log's replicas. It is more than the updates that a replica usually holds.
	mostLeftCalls = 4096
)

// needsMoveCheck reports whether the previous log must confirm that the label has left. A label with two versions has been
// confirmed already, unless the last is a mark of erasure, which a recovery's copy can get while the label still lives in that log.
func (c *change) needsMoveCheck() bool {
	p := c.proposal
	return c.due && !c.cleared && (p.First <= 1 || c.onlyBars || c.afterMark) && (p.Kind == epoch.Value || p.Kind == epoch.Erase && len(p.Values) > 0)
}

// gate stops the changes to labels that still live in the previous log.
func (w *writer) gate(ctx context.Context, changes []*change) error {
	if w.cell.Place().Log.Predecessor == "" || w.predecessorSealed.Load() {
		return nil
	}
	changes = slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return !c.needsMoveCheck() })
	if len(changes) == 0 {
		return nil
	}
	var labels protocol.Labels
	for _, c := range changes {
		labels.Each = append(labels.Each, c.label)
	}
	left, err := protocol.Left.CallHedged(ctx, w.env.Net, &w.gatePeers, rpc.Tier{Nodes: w.predecessorReplicas(), Class: &w.gateCalls}, &labels, leftLimit)
	if err != nil || len(*left) != len(changes) {
		return api.Errorf(api.Unavailable, "the previous log did not say where the label lives")
	}
	for i, c := range changes {
		c.cleared = (*left)[i]
		c.settled, c.notMoved = !c.cleared, !c.cleared
	}
	return nil
}

func (w *writer) predecessorReplicas() []string {
	place := w.cell.Place()
	return place.Counterparts(place.Cluster.Log(place.Log.Predecessor))
}

// watchPredecessor opens the gate for good once this log records the previous one's final head,
// or the notice that ends it. It records that head itself when the previous log is sealed.
func (w *writer) watchPredecessor(ctx context.Context) error {
	unrecorded := promauto.With(w.env.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "keyferry_replica_seal_unrecorded", Help: "1 while the previous log is sealed, and this one has yet to record its final head.",
	})
	defer unrecorded.Set(0)
	for wait := resubmit; ; {
		place := w.cell.Place()
		before := place.Cluster.Log(place.Log.Predecessor)
		if before == nil {
			return nil
		}
		err := w.openGate(ctx, before)
		if err == nil {
			return nil
		}
		if api.Is(err, api.NotFound) {
			if wait = sealPoll; w.takeOver(ctx, unrecorded) {
				wait = resubmit
			}
		}
		if err := host.Sleep(ctx, w.env.Host, wait); err != nil {
			return err
		}
	}
}

// openGate sets predecessorSealed if this log has the previous one's final head or the notice that ends it, and is api.NotFound otherwise.
func (w *writer) openGate(ctx context.Context, before *layout.Log) error {
	_, err := w.serveReadRecord(ctx, &protocol.Labels{Each: [][]byte{chain.TopicFinal.Label(before.ID())}})
	if api.Is(err, api.NotFound) {
		_, err = w.serveReadRecord(ctx, &protocol.Labels{Each: [][]byte{chain.TopicRecovery.Label(w.cell.Place().Log.ID())}})
	}
	if err == nil {
		w.predecessorSealed.Store(true)
	}
	return err
}

func (w *writer) askForSeal(ctx context.Context) (*protocol.Blob, error) {
	proof, err := protocol.ProveSeal.CallBest(ctx, w.env.Net, &w.sealers, w.predecessorReplicas(), &rpc.None{}, leftLimit)
	w.predecessorSilent.Store(!rpc.Answered(err))
	return proof, err
}

// reachesPredecessor implements protocol.ReachesPredecessor. It tries again before it says no.
func (w *writer) reachesPredecessor(ctx context.Context, _ *rpc.None) (*bool, error) {
	if w.predecessorSealed.Load() || !w.predecessorSilent.Load() {
		return new(true), nil
	}
	_, err := w.askForSeal(ctx)
	return new(rpc.Answered(err)), nil
}

// takeOver records the previous log's final head if that can be proved, and reports whether it has.
func (w *writer) takeOver(ctx context.Context, unrecorded prometheus.Gauge) bool {
	proof, err := w.askForSeal(ctx)
	if err == nil || api.Is(err, api.Unfinished) {
		unrecorded.Set(1)
	}
	if err != nil {
		return false
	}
	log := w.cell.Place().Log
	_, err = operator.Operator{Host: w.env.Host, Net: w.env.Net, Layout: w.env.Layout}.Conclude(ctx, log, *proof, func(ctx context.Context, items ...protocol.Item) error {
		results, err := w.servePut(ctx, &protocol.Puts{Intent: protocol.Record, Items: items})
		if err != nil {
			return err
		}
		return operator.CheckRecorded(log, results)
	})
	if err != nil && ctx.Err() == nil {
		w.env.Logger.Warn("could not record the final head of the previous log", "error", err)
	}
	return err == nil
}

// proveSeal implements protocol.ProveSeal.
func (r *Replica) proveSeal(ctx context.Context, _ *rpc.None) (*protocol.Blob, error) {
	search := chain.TopicSealed.Request(r.cell.Place().Log.ID())
	if _, err := r.serveReadRecord(ctx, &protocol.Labels{Each: [][]byte{search.Label}}); err != nil {
		return nil, err
	}
	answer, err := r.router.ServeAsk(ctx, r.env.Self, &protocol.Question{Request: api.Request{Op: api.OpSearch, Body: search.Encode()}})
	switch {
	case err != nil && !r.follower.Audits.Current():
		return nil, api.Errorf(api.Unfinished, "the log is sealed, but its auditor has not signed the final head")
	case err != nil:
		return nil, err
	case answer.Absent:
		return nil, api.Errorf(api.Behind, "the final head has not reached this replica")
	}
	return (*protocol.Blob)(&answer.Body), nil
}
