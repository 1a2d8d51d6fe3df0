package erasure

import (
	"context"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// end is where a reading ended: the target has been given every record before number next of the running log.
type end struct {
	target Target
	log    string
	next   int
}

// noteEnd needs the turn.
func (r *Reader) noteEnd() { r.end.Store(&end{r.target, r.running, r.next[r.running]}) }

// Check is Renew for a request that waits. It asks only the running log, side by side, whether that has a further record
// or a seal, and reads on only if so. It therefore waits for no dead log and no other reading.
func (r *Reader) Check(ctx context.Context, target Target) error {
	last, place := r.end.Load(), r.locator.Place()
	if last == nil || last.target != target || place.Cluster.Log(last.log) == nil {
		return r.Renew(ctx, target)
	}
	running := place.Cluster.Log(last.log)
	labels := [][]byte{chain.TopicSealed.Label(running.ID()), protocol.ErasuresLabel(place.Log.ID(), last.next)}
	found := make([]bool, len(labels))
	err := host.Each(r.env.Host, len(labels), len(labels), func(i int) error {
		record, err := r.read(ctx, running, labels[i])
		found[i] = record != nil
		return err
	})
	if err == nil && slices.Contains(found, true) {
		return r.Renew(ctx, target)
	}
	return err
}
