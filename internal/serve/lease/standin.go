package lease

import (
	"bytes"
	"context"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// No lease covers a label below the announced rank, which may get its tombstone at any time. With no leader, the
// server needs two other words for it, both given after the request arrived.
//
// Most voting cells hold every epoch that has a head, so they can show that this server lacks none. But only the
// leader knows for certain which cells vote. So the next log must also have no version of the label. Whoever
// voted, the label then has neither a copy nor a sign-up, and nothing that was saved is hidden.

// successorLimit is how long each of the next log's replicas has to answer.
const successorLimit = 500 * time.Millisecond

// inquiry is a label that the next log is to be asked about, and the uptime at which its caller gives up.
type inquiry struct {
	label []byte
	until time.Duration
}

// askStandIns sets the Index of each label for which it gets both words by the deadline, which is an uptime.
func (k *Keeper) askStandIns(ctx context.Context, labels []Label, sent time.Time, indexes []Index, deadline time.Duration) {
	if k.successor() == nil || !k.Snapshot().allowsStandIns(sent) {
		return
	}
	tickets := make([]host.Ticket[inquiry, []bool], len(labels))
	for i, label := range labels {
		tickets[i] = k.inquiries.Enter(inquiry{bytes.Clone(label.Bytes), deadline})
	}
	voters, err := k.polls.ask(ctx, k.timeUntil(deadline))
	if err != nil {
		return
	}
	size, pending := k.server.CatchUpWith(ctx, voters, k.timeUntil(deadline))
	if size == 0 {
		return
	}
	for i, ticket := range tickets {
		vacant, place, err := ticket.Wait(ctx, k.timeUntil(deadline))
		if err != nil {
			return
		}
		if vacant[place] && (pending == nil || !k.touches(pending, labels[i].Hash)) {
			indexes[i] = IndexAt(size)
		}
	}
}

// successor returns the log that the latest head names, or nil.
func (k *Keeper) successor() *layout.Log {
	next := k.server.Place().Cluster.Successor(k.env.Self.Log)
	if next == nil || next.ID() != k.server.State().Marks.Successor {
		return nil
	}
	return next
}

// touches reports whether an epoch may take a label out of the log.
func (k *Keeper) touches(e *epoch.Pulled, hash epoch.LabelHash) bool {
	return e.Final || e.MayWrite(k.server.Place().Log.PartitionBits, hash)
}

// askSuccessor reports which labels have no version in the next log. It leaves out those whose callers have gone.
func (k *Keeper) askSuccessor(inquiries []inquiry) ([]bool, error) {
	var labels protocol.Labels
	var places []int
	for i, in := range inquiries {
		if k.env.Host.Uptime() < in.until {
			labels.Each, places = append(labels.Each, in.label), append(places, i)
		}
	}
	if len(places) == 0 {
		return nil, host.ErrTimeout
	}
	used, err := protocol.Used.CallBest(context.Background(), k.env.Net, &k.successors, k.server.Place().Counterparts(k.successor()), &labels, successorLimit)
	if err != nil || len(*used) != len(places) {
		return nil, api.Errorf(api.Unavailable, "the next log did not say which labels it has")
	}
	vacant := make([]bool, len(inquiries))
	for i, place := range places {
		vacant[place] = !(*used)[i]
	}
	return vacant, nil
}
