package replica

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// The old log alone says where a label lives. So until it is sealed, a label's first write in
// this log, other than its copy, needs the old log's word that the label has left.

const (
	leftLimit = 1500 * time.Millisecond
	sealPoll  = 2 * time.Second
)

// gated reports whether a change needs that word. A label with two versions has had it.
func (c *change) gated() bool {
	p := c.proposal
	return c.due && !c.cleared && p.First <= 1 && len(p.Values) > 0 && (p.Kind == epoch.Value || p.Kind == epoch.Erase)
}

// gate stops the changes to labels that still live in the previous log.
func (w *writer) gate(ctx context.Context, changes []*change) error {
	if w.cell.Place().Log.Predecessor == "" || w.predecessorSealed.Load() {
		return nil
	}
	changes = slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return !c.gated() })
	if len(changes) == 0 {
		return nil
	}
	var labels protocol.Labels
	for _, c := range changes {
		labels.Each = append(labels.Each, c.label)
	}
	left, err := protocol.Left.CallBest(ctx, w.env.Net, w.cell.Peers(), w.predecessorReplicas(), &labels, leftLimit)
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
// or the notice that ends it.
func (w *writer) watchPredecessor(ctx context.Context) error {
	for wait := resubmit; ; {
		place := w.cell.Place()
		before := place.Cluster.Log(place.Log.Predecessor)
		if before == nil {
			return nil
		}
		_, err := w.serveReadRecord(ctx, &protocol.Labels{Each: [][]byte{chain.TopicFinal.Label(before.ID())}})
		if api.Is(err, api.NotFound) {
			_, err = w.serveReadRecord(ctx, &protocol.Labels{Each: [][]byte{chain.TopicRecovery.Label(place.Log.ID())}})
		}
		if err == nil {
			w.predecessorSealed.Store(true)
			return nil
		}
		if api.Is(err, api.NotFound) {
			wait = sealPoll
		}
		if err := host.Sleep(ctx, w.env.Host, wait); err != nil {
			return err
		}
	}
}
