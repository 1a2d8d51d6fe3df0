package lease

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const (
	// leastNotice is how long a lookup waits for the leader, unless the leader is known to be far away.
	leastNotice = 300 * time.Millisecond
	// batchStandIn is the least time that the stand-ins have for several labels. It leaves a holder that
	// has waited for the leader time to answer its caller's first attempt.
	batchStandIn = 250 * time.Millisecond
	// disputesGap is the mean time between all servers' questions for phones whose clocks dispute a lease, until one
	// server's are mostDisputesGap apart. That leaves such a lookup most of leastNotice for its answer.
	disputesGap, mostDisputesGap = 200 * time.Microsecond, 100 * time.Millisecond
)

// Label is a label that the server is to answer for.
type Label struct {
	Bytes []byte
	Hash  epoch.LabelHash
}

// Indexes returns an Index for each label of a request that a phone sent at some time. It comes from the leader or, if that is lost or slow, from its stand-ins.
// The stand-ins are asked while the leader still has time. The error is the refusal for those whose Index is not known.
//
// An election often outlasts a phone's patience with a lookup. So a server that has just lost its leader
// refuses with api.ErrLeaderless while the phone still listens, and the phone then keeps asking.
func (k *Keeper) Indexes(ctx context.Context, labels []Label, sent time.Time) ([]Index, error) {
	indexes := make([]Index, len(labels))
	limit := k.Notice()
	headStart := limit * 2 / 3
	if k.Leaderless() {
		headStart = 0
	}
	asking := k.renewals
	if k.Snapshot().Disputed(sent) {
		asking = k.disputes
	}
	renewal, deadline := asking.next(), k.env.Host.Uptime()+limit
	promise, err := renewal.await(ctx, headStart)
	if err != nil {
		until := deadline
		if len(labels) > 1 {
			until = max(until, k.env.Host.Uptime()+batchStandIn)
		}
		if k.raceStandIns(ctx, renewal, labels, sent, indexes, until); !slices.Contains(indexes, Index{}) {
			return indexes, nil
		}
		promise, err = renewal.await(ctx, k.timeUntil(deadline))
	}
	if err == nil {
		return k.indexesFrom(&promise, labels), nil
	}
	if lost := k.state.Load().lostAt; !api.Is(err, api.Halted) && (lost == 0 || k.env.Host.Uptime()-lost < api.ElectionLimit) {
		return indexes, api.ErrLeaderless
	}
	return indexes, errCannotTell(err)
}

// disputesRest returns the time between a server's questions for disputed leases. Some phones' clocks are always fast,
// so the leader's load must follow the number of servers, and not the number of such phones.
func (k *Keeper) disputesRest(time.Duration) time.Duration {
	return min(max(disputesGap*time.Duration(k.quorum().servers), renewalGap), mostDisputesGap)
}

// raceStandIns is askStandIns, but gives up once the leader has answered. A distant leader
// often answers just after its head start, and the stand-ins would then take a further round trip.
func (k *Keeper) raceStandIns(ctx context.Context, renewal *question[protocol.Promise], labels []Label, sent time.Time, indexes []Index, until time.Duration) {
	_ = host.All(ctx, k.env.Host, func(ctx context.Context) error { // the error only ends the other task
		k.askStandIns(ctx, labels, sent, indexes, until)
		return errAnswered
	}, func(ctx context.Context) error {
		if _, err := renewal.await(ctx, host.Forever); err != nil {
			return nil
		}
		return errAnswered
	})
}

// indexesFrom returns each label's Index by the leader's word. A label that the latest head's epoch does not touch is
// in the same log as at the head before. So a server that is still applying that epoch need not wait for it.
func (k *Keeper) indexesFrom(promise *protocol.Promise, labels []Label) []Index {
	indexes, e := make([]Index, len(labels)), k.server.Incoming()
	applying := e != nil && k.server.State().Cursor.Heads < promise.Size && e.Chain() == promise.Chain
	for i, label := range labels {
		indexes[i] = Index{Known: true, Size: promise.Size, Fenced: promise.Fenced}
		if applying && !k.touches(e, label.Hash) {
			indexes[i].Size--
		}
	}
	return indexes
}

func (k *Keeper) timeUntil(uptime time.Duration) time.Duration {
	return max(uptime-k.env.Host.Uptime(), 0)
}
