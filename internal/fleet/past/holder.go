package past

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/rpc"
	"keyferry.example/keyferry/internal/store"
)

// holder fills the folders of one machine's replicas. What several of them hold, it builds once.
type holder struct {
	*build
	fail       context.CancelCauseFunc
	partitions map[epoch.Partition]*partition
	entries    *logTree
}

func newHolder(b *build, fail context.CancelCauseFunc, mux *rpc.Mux) (h *holder, err error) {
	h = &holder{build: b, fail: fail, partitions: map[epoch.Partition]*partition{}}
	if len(b.replicas) == 0 {
		return h, nil
	}
	first := host.Dir(b.data(b.replicas[0]))
	for _, n := range b.replicas {
		for p := n.Partitions.First; p < n.Partitions.End; p++ {
			if h.partitions[p] == nil {
				h.partitions[p] = newPartition(b, p, first)
			}
			h.partitions[p].replicas = append(h.partitions[p].replicas, n)
		}
	}
	deliverCall.Handle(mux, h.deliver)
	changesCall.Handle(mux, h.changes)
	appendCall.Handle(mux, h.append)
	h.entries, err = newLogTree(b, first)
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

// each visits the partitions of a range that a caller believes to be held here.
func (h *holder) each(r epoch.Range, visit func(*partition) error) error {
	for p := r.First; p < r.End; p++ {
		if h.partitions[p] == nil {
			return fmt.Errorf("partition %d is not held here", p)
		}
		if err := visit(h.partitions[p]); err != nil {
			return err
		}
	}
	return nil
}

func (h *holder) deliver(_ context.Context, q *parcel) (*rpc.None, error) {
	return &rpc.None{}, h.fatal(h.each(q.Range, func(p *partition) error {
		return p.receive(q.Job, q.Pieces[p.number-q.Range.First])
	}))
}

func (h *holder) changes(_ context.Context, q *changesRequest) (*rootChanges, error) {
	var changes rootChanges
	err := h.each(q.Range, func(p *partition) error {
		changes = p.appendChanges(changes, q.From, q.To)
		return nil
	})
	return &changes, h.fatal(err)
}

func (h *holder) append(ctx context.Context, run *entryRun) (*rpc.None, error) {
	if err := h.entries.awaitTurn(ctx, run.Job); err != nil {
		return nil, err
	}
	return &rpc.None{}, h.fatal(h.entries.append(run))
}

// buildTrees builds each partition, and reports its state in the name of each cell that holds it.
func (h *holder) buildTrees(ctx context.Context) error {
	numbers := slices.Sorted(maps.Keys(h.partitions))
	return host.Each(host.OS{}, len(numbers), h.Workers, func(i int) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		p := h.partitions[numbers[i]]
		state, err := p.apply()
		for _, n := range p.replicas {
			if err == nil {
				_, err = call(ctx, h.net, voteCall, h.foremanNode(), &vote{h.log.CellOf(n.Name).Name, p.number, state})
			}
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
	logFile := filepath.Join(h.data(h.replicas[0]), store.LogFile)
	return host.Each(host.OS{}, len(h.replicas), h.Workers, func(i int) error {
		n := h.replicas[i]
		if i > 0 {
			if err := copyFile(logFile, filepath.Join(h.data(n), store.LogFile)); err != nil {
				return err
			}
		}
		return store.FinishBuild(host.Dir(h.data(n)), store.Config{Bits: h.log.PartitionBits, Range: n.Partitions}, head)
	})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close())
}
