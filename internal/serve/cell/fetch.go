package cell

import (
	"slices"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// fetch finishes the searches that other replicas hold. That takes no task but the caller's.
func (r *Reader) fetch(bits epoch.Bits) error {
	c, limits := r.cell, patience[r.lane]
	s := Scatter{Partition: func(i int) epoch.Partition { return bits.OfKey(r.keyOf(i)) }, class: &c.classes[r.lane], stripe: c.stripe(), key: r.keyOf}
	slow := func(peer string) bool { return c.peers.Slower(peer, limits[0]/2) }
	avoid := func(n *layout.Node) bool {
		if !slow(n.Name) {
			return false
		}
		r.probe(n, bits)
		return true
	}
	first := r.shareWithRoom(&s, avoid)
	if first == nil {
		return s.class.Refuse()
	}
	return c.peers.Scatter(r.ctx, rpc.Job{
		Pieces: r.remote, Patience: limits,
		Split: func(pieces []int, tried []string) []rpc.Share {
			if len(tried) == 0 {
				return first
			}
			return c.share(&s, pieces, tried, avoid)
		},
		Send: func(share *rpc.Share) func(time.Duration) error {
			least := r.travel(share.Node)
			if slow(share.Node) { // there is no quicker peer, so giving up early would gain nothing
				least += limits[1]
			}
			in, entered := r.intake(share.Node), c.env.Host.Uptime()
			in.enter(entered)
			ticket := r.send(share.Node, share.Pieces)
			return func(limit time.Duration) error {
				err := r.receive(ticket, share.Pieces, bits, max(limit, least))
				in.leave(entered, c.env.Host.Uptime(), err != nil)
				return err
			}
		},
	})
}

// shareWithRoom divides the remote searches among peers whose intakes are not full. It returns nil if some search has
// none. A full peer is well, so neither one that has failed nor a lookup server's last resort takes its place.
func (r *Reader) shareWithRoom(s *Scatter, avoid func(*layout.Node) bool) []rpc.Share {
	var full []string
	unfit := func(share rpc.Share) bool {
		return share.Node == nobody || slices.Contains(full, share.Node) || r.cell.peers.Slower(share.Node, rpc.AnyWait)
	}
	for {
		shares := r.cell.share(s, r.remote, full, avoid)
		if len(full) > 0 && slices.ContainsFunc(shares, unfit) {
			return nil
		}
		i := slices.IndexFunc(shares, func(share rpc.Share) bool { return r.intake(share.Node).full() })
		if i < 0 {
			return shares
		}
		full = append(full, shares[i].Node)
	}
}

// travel returns how long a search may spend on the network, since it waits for the call under way and then for its own.
// A replica of a cell that is not like this one and in its region may be far away, until it has answered.
func (r *Reader) travel(peer string) time.Duration {
	nearest := time.Duration(r.cell.batcher(route{peer: peer, lane: r.lane}).nearest.Load())
	if place := r.cell.Place(); nearest == 0 && place.Self.Role == layout.Replica {
		if c := place.Log.CellOf(peer); c != nil && (!place.AtHome(c) || c.Lookups != place.Own().Lookups) {
			nearest = slices.Max(patience[r.lane])
		}
	}
	return nearest * 9 / 4
}

func (r *Reader) intake(peer string) *intake {
	return &r.cell.batcher(route{peer: peer, lane: r.lane}).intake
}

// probeGap is the least time between a slow peer's last call and its next probe. In a wide cell a batcher is
// nearly always idle, so the peer would otherwise get all the calls that it had lost, and win them back with any quick answer.
const probeGap = time.Second

// probe asks a peer that has failed or is slow, one call at a time, and waits for no answer.
// So no lookup has to find out whether the peer is back.
func (r *Reader) probe(peer *layout.Node, bits epoch.Bits) {
	i := slices.IndexFunc(r.remote, func(i int) bool { return peer.Partitions.Contains(bits.OfKey(&r.searches[i].key)) })
	calls := r.cell.batcher(route{peer: peer.Name, lane: r.lane})
	if i >= 0 && calls.Idle() && r.cell.env.Host.Uptime()-time.Duration(calls.ended.Load()) >= probeGap {
		r.send(peer.Name, r.remote[i:i+1])
	}
}

func (r *Reader) send(peer string, searches []int) host.Ticket[blobs, []blobs] {
	asked := make(blobs, len(searches))
	for i, search := range searches {
		asked[i] = wire.Append(make([]byte, 0, 96), &r.searches[search])
	}
	return r.cell.batcher(route{peer: peer, lane: r.lane}).Enter(asked)
}

func (r *Reader) receive(ticket host.Ticket[blobs, []blobs], searches []int, bits epoch.Bits, limit time.Duration) error {
	answers, index, err := ticket.Wait(r.ctx, limit)
	if err != nil {
		return err
	}
	for i, answer := range answers[index] {
		s := &r.searches[searches[i]]
		if err := wire.Parse(answer, &bottom{paths: s.paths, depth: int(bits), unread: s.leastKnown()}); err != nil {
			return err
		}
	}
	return nil
}
