package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const (
	// upstreamPatience is how long a follower lets its upstream finish copying. Otherwise, when a
	// whole tree starts empty, the first cell to finish would serve all its tier's followers.
	upstreamPatience = time.Minute
	// sampledCells is how many cells a voting replica asks at a time, beyond those that vote.
	sampledCells = 8
)

// rebuild returns once there is a store to open again, or the replica is given other partitions than
// it has in some place. Until then it goes on telling its peers how far it had come.
func (f *Follower) rebuild(ctx context.Context, failed *cell.Place) (err error) {
	defer func() { f.wait(""); f.sample = 0 }()
	files, onDisk := f.options.Storage.(Files)
	if !onDisk {
		if head := f.options.Storage.(Loader).Head(); head != nil && f.State().Cursor.Heads == 0 {
			f.update(func(s *protocol.ReplicaState) {
				s.Cursor, s.Chain = epoch.Cursor{Epochs: head.Size(), Heads: head.Size()}, head.Chain()
				describe(s, head)
			})
		}
		return f.keepTrying(ctx, f.load)
	}
	salvage, err := store.OpenSalvage(f.env.Host, f.env.Disk, files.configAt(failed))
	if err != nil {
		return err
	}
	defer func() { f.salvage.Store(nil); err = errors.Join(err, salvage.Close()) }()
	if err := f.recall(salvage); err != nil {
		return err
	}
	f.salvage.Store(salvage)
	return f.keepTrying(ctx, func(ctx context.Context) error {
		place := f.Place()
		if place.Self.Partitions != failed.Self.Partitions {
			return nil
		}
		return salvage.Repair(ctx, f.copySources(place))
	})
}

func (f *Follower) copySources(place *cell.Place) store.Sources {
	from := store.Sources{Net: f.env.Net, Replicas: f.donors(), Cell: place.Own(), VerifyHead: f.options.Configuration.VerifyHead}
	if tier, _ := f.above(); tier < directTiers {
		from.Sequencers = place.Log.Sequencers
	}
	return from
}

// recall takes how far the replica had come from its files, if it could not open them.
func (f *Follower) recall(salvage *store.Salvage) error {
	head := salvage.Head()
	if err := f.checkOwn(head); err != nil {
		return err
	}
	f.update(func(s *protocol.ReplicaState) {
		if s.Cursor.Epochs == 0 {
			if s.Cursor, s.Chain = salvage.Cursor(), salvage.Chain(); head != nil {
				describe(s, head)
			}
		}
	})
	return nil
}

// keepTrying rests at least as long as a failed attempt took, so that waiting costs the donors little.
func (f *Follower) keepTrying(ctx context.Context, attempt func(context.Context) error) error {
	f.update(func(s *protocol.ReplicaState) { s.Phase = protocol.Copying })
	h := f.env.Host
	for start := h.Uptime(); ; f.sample++ {
		began := h.Uptime()
		err := errUpstreamCopies
		if began-start > upstreamPatience || !f.upstreamIsCopying(ctx) {
			err = attempt(ctx)
		}
		if err == nil || ctx.Err() != nil || errors.Is(err, ErrCannotCopy) || errors.Is(err, store.ErrUnusable) {
			return err
		}
		f.update(func(s *protocol.ReplicaState) {
			if s.Phase = protocol.Copying; errors.Is(err, store.ErrForked) {
				s.Phase = protocol.Forked
			}
		})
		f.wait("to copy: " + err.Error())
		now := h.Uptime()
		if err := host.Sleep(ctx, h, restAfter(now-began, now-start)); err != nil {
			return err
		}
	}
}

// restAfter returns the pause after a failed attempt, given how long that took and how long all have taken.
func restAfter(attempt, all time.Duration) time.Duration {
	return max(5*pause, min(attempt, 30*time.Second), min(all/10, 5*time.Second))
}

var errUpstreamCopies = errors.New("its upstream is copying too")

func (f *Follower) upstreamIsCopying(ctx context.Context) bool {
	place := f.Place()
	upstream := place.Log.Cell(place.Own().Upstream)
	return upstream != nil && f.surveyCells(ctx, []*layout.Cell{upstream}, place.Self.Partitions)[0].all(func(peer *protocol.ReplicaState) bool {
		return peer.Phase == protocol.Copying
	})
}

// donors lists the replicas that may have something to copy: those of the cells above, those of its
// own cell, which have its partitions after a re-cut, and for a voting cell those of some followers.
func (f *Follower) donors() (replicas []*layout.Node) {
	place := f.Place()
	_, cells := f.above()
	if cells = append(slices.Clone(cells), place.Own()); place.Votes() {
		cells = append(cells, place.Log.Sample(f.sample, sampledCells)...)
	}
	for _, node := range layout.ReplicasOf(cells) {
		if node.Name != place.Self.Name && !slices.Contains(replicas, node) {
			replicas = append(replicas, node)
		}
	}
	return replicas
}

func (f *Follower) load(ctx context.Context) error {
	from, err := f.bestHolders(ctx, f.Place().Self.Partitions, f.sample)
	if err != nil {
		return err
	}
	return f.options.Storage.(Loader).Copy(ctx, from)
}

// bestHolders makes a cell of replicas that have all that this server has, or last had. It is named after their cells.
func (f *Follower) bestHolders(ctx context.Context, held epoch.Range, turn int) (*layout.Cell, error) {
	had, surveys := f.State(), f.surveyPeers(ctx)
	var cells []string
	from := new(layout.Cell)
	for rest := held; rest.Len() > 0; {
		cell, holder := bestHolder(surveys, &had, rest.First, f.Place().Self.Region, turn)
		if holder == nil {
			return nil, fmt.Errorf("no replica that answers has partition %d at size %d or later", rest.First, max(had.Cursor.Heads, 1))
		}
		part := *holder
		part.Partitions = holder.Partitions.Overlap(rest)
		from.Replicas, rest.First = append(from.Replicas, &part), part.Partitions.End
		if !slices.Contains(cells, cell.Name) {
			cells = append(cells, cell.Name)
		}
	}
	from.Name = strings.Join(cells, "+")
	return from, nil
}

// bestHolder chooses among the holders of a partition that have come furthest, by turn. It keeps to a region if that has one.
func bestHolder(surveys []survey, had *protocol.ReplicaState, p epoch.Partition, home string, turn int) (*layout.Cell, *layout.Node) {
	type holder struct {
		cell  *layout.Cell
		node  *layout.Node
		state *protocol.ReplicaState
	}
	var fit []holder
	latest := had.Cursor.Heads
	for _, s := range surveys {
		node := s.cell.Holder(p)
		at := slices.Index(s.peers, node)
		if peer := s.states[max(at, 0)]; at >= 0 && peer != nil && following(peer) && peer.Cursor.Heads >= max(had.Cursor.Heads, 1) && hasEpochsOf(peer, had) {
			fit, latest = append(fit, holder{s.cell, node, peer}), max(latest, peer.Cursor.Heads)
		}
	}
	if fit = slices.DeleteFunc(fit, func(h holder) bool { return h.state.Cursor.Heads+store.InStep < latest }); len(fit) == 0 {
		return nil, nil
	}
	if slices.ContainsFunc(fit, func(h holder) bool { return h.node.Region == home }) {
		fit = slices.DeleteFunc(fit, func(h holder) bool { return h.node.Region != home })
	}
	return fit[turn%len(fit)].cell, fit[turn%len(fit)].node
}
