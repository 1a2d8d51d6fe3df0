package cell

import (
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
)

// pendingRead is some of a Reader's searches, on their way to one peer.
type pendingRead struct {
	Group
	ticket host.Ticket[blobs, []blobs]
}

// fetch finishes the searches that other replicas hold. While the peers answer in time,
// that takes no task but the caller's.
func (r *Reader) fetch(bits epoch.Bits) error {
	c := r.cell
	partition := func(i int) epoch.Partition { return bits.OfKey(&r.searches[i].key) }
	slow := patience[r.lane][0] / 2
	pending, failed := make([]pendingRead, 0, 8), []int(nil)
	for _, g := range split(c.Place().Own(), r.remote, partition) {
		if c.peers.Slower(g.Holder.Name, slow) {
			failed = append(failed, g.Members...)
			r.probe(g)
		} else {
			pending = append(pending, r.send(g))
		}
	}
	deadline := c.env.Host.Uptime() + patience[r.lane][0]
	for _, e := range pending {
		if r.receive(e, bits, max(deadline-c.env.Host.Uptime(), 0)) != nil {
			failed = append(failed, e.Members...)
		}
	}
	if len(failed) == 0 {
		return nil
	}
	return c.Scatter(r.ctx, Scatter{
		Pieces: failed, Partition: partition, Patience: patience[r.lane][1:], Slow: slow,
		Do: func(g Group, limit time.Duration) error { return r.receive(r.send(g), bits, limit) },
	})
}

// probe asks a peer that has failed or is slow, one call at a time, and waits for no answer.
// So no lookup has to find out whether the peer is back.
func (r *Reader) probe(g Group) {
	if r.cell.batcher(route{peer: g.Holder.Name, lane: r.lane}).Idle() {
		r.send(g)
	}
}

func (r *Reader) send(g Group) pendingRead {
	asked := make(blobs, len(g.Members))
	for i, member := range g.Members {
		asked[i] = wire.Append(make([]byte, 0, 96), &r.searches[member])
	}
	return pendingRead{g, r.cell.batcher(route{peer: g.Holder.Name, lane: r.lane}).Enter(asked)}
}

func (r *Reader) receive(e pendingRead, bits epoch.Bits, limit time.Duration) error {
	answers, index, err := e.ticket.Wait(r.ctx, limit)
	if err != nil {
		return r.cell.peers.Judge(r.ctx, e.Holder.Name, err)
	}
	for i, answer := range answers[index] {
		if err := wire.Parse(answer, &bottom{paths: r.searches[e.Members[i]].paths, depth: int(bits)}); err != nil {
			return err
		}
	}
	return nil
}
