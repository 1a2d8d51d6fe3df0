package past

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// holder fills the folders of one machine's replicas.
type holder struct {
	*build
	fail       context.CancelCauseFunc
	partitions map[epoch.Partition]*partition // that they build
	entries    *logTree
}

func newHolder(b *build, fail context.CancelCauseFunc, mux *rpc.Mux) (h *holder, err error) {
	h = &holder{build: b, fail: fail, partitions: map[epoch.Partition]*partition{}}
	if len(b.replicas) == 0 {
		return h, nil
	}
	for _, s := range b.shares {
		for _, p := range s.partitions {
			if slices.Contains(b.replicas, s.builder) {
				h.partitions[p] = newPartition(b, p, s.builder)
			}
		}
	}
	copyCall.Handle(mux, h.receiveFile)
	deliverCall.Handle(mux, h.deliver)
	changesCall.Handle(mux, h.changes)
	appendCall.Handle(mux, h.append)
	h.entries, err = newLogTree(b, host.Dir(b.data(b.replicas[0])))
	return h, err
}

func (h *holder) close() {
	for _, p := range h.partitions {
		p.close()
	}
}

// fatal ends the build if err is set. A caller must not repeat what may have been half written.
func (h *holder) fatal(err error) error {
	if err == nil {
		return nil
	}
	h.fail(err)
	return api.Errorf(api.Invalid, "%v", err)
}

// partition returns one that a caller believes to be built here.
func (h *holder) partition(p epoch.Partition) (*partition, error) {
	if h.partitions[p] == nil {
		return nil, fmt.Errorf("partition %d is not built here", p)
	}
	return h.partitions[p], nil
}

func (h *holder) deliver(_ context.Context, q *parcel) (*rpc.None, error) {
	for _, piece := range q.Pieces {
		p, err := h.partition(piece.Partition)
		if err == nil {
			err = p.receive(q.Job, &piece)
		}
		if err != nil {
			return nil, h.fatal(err)
		}
	}
	return &rpc.None{}, nil
}

func (h *holder) changes(_ context.Context, q *changesRequest) (*rootChanges, error) {
	var changes rootChanges
	for _, number := range q.Partitions {
		p, err := h.partition(number)
		if err != nil {
			return nil, h.fatal(err)
		}
		changes = p.appendChanges(changes, q.From, q.To)
	}
	return &changes, nil
}

func (h *holder) append(ctx context.Context, run *entryRun) (*rpc.None, error) {
	if err := h.entries.awaitTurn(ctx, run.Job); err != nil {
		return nil, err
	}
	return &rpc.None{}, h.fatal(h.entries.append(run))
}

// buildTrees builds each partition, reports its state, and queues it to be copied.
func (h *holder) buildTrees(ctx context.Context, toCopy chan<- *partition) error {
	numbers := slices.Sorted(maps.Keys(h.partitions))
	return host.Each(host.OS{}, len(numbers), h.Workers, func(i int) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		p := h.partitions[numbers[i]]
		state, err := p.write()
		if err == nil {
			toCopy <- p
			_, err = call(ctx, h.net, builtCall, h.foremanNode(), &built{p.number, state})
		}
		return h.fatal(err)
	})
}

// sign makes the last head. No epoch went through the sequencers, so it starts their chain afresh.
func (h *holder) sign(states []epoch.State) *genesis {
	frontier := h.entries.frontier()
	last := frontier.Size.Last()
	signed := h.signer.Sign(h.config, frontier.Size, frontier.Root())
	header := epoch.Header{Position: last, Timestamp: h.Timeline.Timestamp(last)}
	return &genesis{epoch.Head{Header: header, States: states, Root: signed.Root, Signature: signed.Signature}, frontier}
}

// finish makes each replica's folder a store.
func (h *holder) finish(head *epoch.Head) error {
	if len(h.replicas) == 0 {
		return nil
	}
	return host.Each(host.OS{}, len(h.replicas), h.Workers, func(i int) error {
		n := h.replicas[i]
		if i > 0 {
			if err := copyFile(h.store(h.replicas[0]), h.store(n), store.LogFile); err != nil {
				return err
			}
		}
		return store.FinishBuild(h.store(n), store.Config{Bits: h.log.PartitionBits, Range: n.Partitions}, head)
	})
}
