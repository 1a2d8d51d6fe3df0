package follow

import (
	"bytes"
	"context"
	"slices"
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

// Leaderless reports whether the last call to the leader failed.
func (f *Follower) Leaderless() bool { return f.leases.failing.Load() }

// Untouched does without the leader, while a lease runs. It returns a view, and for each label whether no head
// after that view's had written it, or sealed the log, before the call. Without those words it returns no view.
// Nor does it once the log has halted, since that may have signed a head which no cell holds.
func (f *Follower) Untouched(ctx context.Context, labels [][]byte, hashes []epoch.LabelHash, limit time.Duration) (*View, []bool) {
	if f.successor() == nil || f.leases.halted.Load() || !f.SeemsLeased(epoch.EndRank) {
		return nil, nil
	}
	deadline := f.env.Host.Uptime() + limit
	left := func() time.Duration { return max(deadline-f.env.Host.Uptime(), 0) }
	tickets := make([]host.Ticket[inquiry, []bool], len(labels))
	for i, label := range labels {
		tickets[i] = f.inquiries.Enter(inquiry{bytes.Clone(label), deadline})
	}
	voters, err := f.polls.ask(ctx, left())
	if err != nil {
		return nil, nil
	}
	v, pending := f.catchUpWith(ctx, voters, left())
	if v == nil {
		return nil, nil
	}
	untouched := make([]bool, len(labels))
	for i, ticket := range tickets {
		vacant, place, err := ticket.Wait(ctx, left())
		if err != nil {
			break
		}
		untouched[i] = vacant[place] && (pending == nil || !f.touches(pending, hashes[i]))
	}
	return v, untouched
}

// successor returns the log that the latest head names, or nil.
func (f *Follower) successor() *layout.Log {
	next := f.Place().Cluster.Successor(f.env.Self.Log)
	if next == nil || next.ID() != f.State().Marks.Successor {
		return nil
	}
	return next
}

// catchUpWith returns a view, and perhaps the epoch after it, that together have every epoch that some voters hold.
// That epoch may have a head which has not come this far. If the time runs out, there is no view.
func (f *Follower) catchUpWith(ctx context.Context, voters []*protocol.ReplicaState, limit time.Duration) (v *View, pending *epoch.Epoch) {
	if f.until(ctx, limit, func() bool {
		if v = f.view.Load(); v == nil {
			return true
		}
		chain := v.Head.Chain()
		if pending = f.incomingAfter(epoch.Cursor{Epochs: v.Size(), Heads: v.Size()}); pending != nil {
			chain = pending.Chain()
		}
		return !slices.ContainsFunc(voters, func(s *protocol.ReplicaState) bool { return !s.Within(v.Size(), chain) })
	}) != nil {
		return nil, nil
	}
	return v, pending
}

// touches reports whether an epoch may take a label out of the log. A server's epochs have the writes of all labels that it holds.
func (f *Follower) touches(e *epoch.Epoch, hash epoch.LabelHash) bool {
	p := f.Place().Log.PartitionBits.OfLabel(hash)
	return e.Final || !e.Range.Contains(p) ||
		slices.ContainsFunc(e.Slices[p-e.Range.First].Writes, func(w epoch.Write) bool { return w.Hash == hash })
}

// askSuccessor reports which labels have no version in the next log. It leaves out those whose callers have gone.
func (f *Follower) askSuccessor(inquiries []inquiry) ([]bool, error) {
	var labels protocol.Labels
	var places []int
	for i, in := range inquiries {
		if f.env.Host.Uptime() < in.until {
			labels.Each, places = append(labels.Each, in.label), append(places, i)
		}
	}
	if len(places) == 0 {
		return nil, host.ErrTimeout
	}
	used, err := protocol.Used.CallBest(context.Background(), f.env.Net, &f.successors, f.Place().Counterparts(f.successor()), &labels, successorLimit)
	if err != nil || len(*used) != len(places) {
		return nil, api.Errorf(api.Unavailable, "the next log did not say which labels it has")
	}
	vacant := make([]bool, len(inquiries))
	for i, place := range places {
		vacant[place] = !(*used)[i]
	}
	return vacant, nil
}
