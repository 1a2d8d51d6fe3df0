package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A partition's files do not say for how long they stayed the whole truth. But a head has every
// partition's state, so they are tried: whatever feed there is gets applied, across any gaps, and a
// partition that then differs from a head has missed something. Nothing is written but what has
// just agreed with a head.

// stretches cuts the range so that each source holds all of a piece or none, and at the repair's own cuts.
func (r *repair) stretches() (pieces []epoch.Range) {
	edges := slices.Clone(r.cuts)
	for _, s := range r.sources {
		edges = append(edges, s.held.First, s.held.End)
	}
	for rest := r.config.Range; rest.Len() > 0; {
		piece := rest
		for _, edge := range edges {
			if edge > piece.First {
				piece.End = min(piece.End, edge)
			}
		}
		pieces, rest.First = append(pieces, piece), piece.End
	}
	return pieces
}

// cutAround parts the partitions that did not reach the head from those that did, and reports whether that made more stretches.
// A journal gives an epoch only if that has the whole stretch, so a partition gained in service hides its neighbours' earlier epochs.
// Each stretch costs one more reading of a journal.
func (r *repair) cutAround(missing []epoch.Partition) bool {
	before := len(r.stretches())
	for p := r.config.Range.First + 1; p < r.config.Range.End; p++ {
		if slices.Contains(missing, p-1) != slices.Contains(missing, p) {
			r.cuts = append(r.cuts, p)
		}
	}
	return len(r.stretches()) > before
}

// advanceAll brings the partitions to the head, and returns those for which that failed.
func (r *repair) advanceAll(ctx context.Context) (missing []epoch.Partition, err error) {
	names, err := ownFiles(r.disk)
	pieces, own := r.gainsFirst(r.stretches())
	for i, piece := range pieces {
		if err == nil && i == own && len(missing) == 0 {
			err = r.needRoomToSweep()
		}
		if err != nil {
			break
		}
		w := &walk{from: &r.copier, shelf: r.shelf()}
		w.config.Range = piece
		if err = w.run(ctx, names); err == nil && len(missing)+len(w.missing) == 0 { // or the store stays as it was, for now
			err = w.sweepAll(r.head.Size())
		}
		if w.closePartitions(); errors.Is(err, syscall.ENOSPC) {
			err = r.needMoreRoom(w.sweepBytes())
		}
		missing = append(missing, w.missing...)
	}
	if errors.Is(err, ErrDamaged) { // since it was checked
		r.change(func() { clear(r.sound) })
	}
	if err == nil {
		_, err = r.checkAll() // for the sizes
	}
	return missing, err
}

// walk takes some partitions through the feed.
type walk struct {
	*shelf
	from    *copier
	missing []epoch.Partition // those that it has dropped
}

// run leaves on the shelf the partitions that it could bring to the copier's head.
func (w *walk) run(ctx context.Context, names []string) error {
	if err := w.openPartitions(names); err != nil {
		return err
	}
	head := w.from.head
	next := head.Size()
	for _, c := range w.partitions {
		if c.differs(head) {
			next = min(next, c.size)
		}
	}
	for next < head.Size() && len(w.partitions) > 0 {
		feed, err := w.from.awaitFeed(ctx, next, w.config.Range)
		if errors.Is(err, errNoFeed) {
			break
		} else if err != nil {
			return err
		}
		next = kt.Size(feed.Epochs[0].Position)
		for i := 0; i < len(feed.Epochs) && next < head.Size(); i++ {
			if e := &feed.Epochs[i]; kt.Size(e.Position) != next || e.Range != w.config.Range {
				return fmt.Errorf("epoch %d came out of turn", e.Position)
			}
			if err := cmp.Or(w.step(&feed.Epochs[i], feed.Heads[min(i, len(feed.Heads)):]), w.config.pace()(0)); err != nil {
				return err
			}
			next++
		}
	}
	return w.dropDiffering(head)
}

// step applies an epoch, whose head is the first of those given, if any is.
func (w *walk) step(e *epoch.Epoch, heads []epoch.Head) error {
	var err error
	if w.applySlices(e) != nil { // each partition has its own failure
		w.drop(func(c *content) bool { return errors.Is(c.failure, ErrDiverged) })
		for _, c := range w.partitions {
			err = cmp.Or(err, c.failure)
		}
	}
	if err != nil || len(heads) == 0 || heads[0].Header != e.Header {
		return err
	}
	if err := w.dropDiffering(&heads[0]); err != nil {
		return err
	}
	if err := w.settle(e.Position.Size()); err != nil {
		return err
	}
	return w.shrink(e.Position.Size())
}

func (w *walk) dropDiffering(head *epoch.Head) error {
	if len(head.States) != w.config.Bits.All().Len() {
		return fmt.Errorf("head %d has %d partitions", head.Size(), len(head.States))
	}
	w.drop(func(c *content) bool { return c.differs(head) })
	return nil
}

func (w *walk) drop(test func(*content) bool) {
	w.partitions = slices.DeleteFunc(w.partitions, func(c *content) bool {
		dropped := test(c)
		if dropped {
			w.missing = append(w.missing, c.partition)
			c.close()
		}
		return dropped
	})
}

// donorLag is how long a donor may take to reach an epoch that another has.
const donorLag = 2 * time.Second

var errNoFeed = errors.New("no source has that part of the feed")

func (r *copier) awaitFeed(ctx context.Context, after kt.Size, part epoch.Range) (*epoch.Feed, error) {
	policy := retry.Policy{Pause: clonePause, Patience: donorLag, If: func(err error) bool { return errors.Is(err, errNoFeed) }}
	return retry.Do(ctx, r.donors.Host, policy, func(int) (*epoch.Feed, error) { return r.earliestFeed(ctx, after, part) })
}

// earliestFeed returns the feed after some epochs, or else the one that starts soonest after that.
func (r *copier) earliestFeed(ctx context.Context, after kt.Size, part epoch.Range) (earliest *epoch.Feed, err error) {
	for _, s := range r.sources {
		if !s.held.Covers(part) {
			continue
		}
		feed, err := r.feedOf(ctx, s, after, part)
		switch {
		case err != nil:
			return nil, err
		case len(feed.Epochs) == 0, kt.Size(feed.Epochs[0].Position) < after:
		case kt.Size(feed.Epochs[0].Position) == after:
			return feed, nil
		case earliest == nil || feed.Epochs[0].Position < earliest.Epochs[0].Position:
			earliest = feed
		}
	}
	if earliest != nil {
		return earliest, nil
	}
	return r.sequencersFeed(ctx, after, part)
}

// sequencersFeed leaves their heads out: if they have gone back, nothing may be written on their word.
func (r *copier) sequencersFeed(ctx context.Context, after kt.Size, part epoch.Range) (*epoch.Feed, error) {
	q := &protocol.PullRequest{After: epoch.Cursor{Epochs: after, Heads: after}, Range: part}
	feed, err := protocol.Pull.CallAny(ctx, r.Net, new(rpc.Rotation), layout.Names(r.Sequencers), q, cloneLimit)
	if err != nil || len(feed.Epochs) == 0 || kt.Size(feed.Epochs[0].Position) != after {
		return nil, errNoFeed
	}
	return &epoch.Feed{Epochs: feed.Epochs}, nil
}

func (r *copier) feedOf(ctx context.Context, s source, after kt.Size, part epoch.Range) (*epoch.Feed, error) {
	q := &feedRequest{epoch.Cursor{Epochs: after, Heads: after}, part}
	return ask(ctx, r, s, feedCall, donor.feed, q)
}

// feedBefore takes the epoch after the head from the sequencers, if a replica's next one vouches for it.
func (r *repair) feedBefore(ctx context.Context, next *epoch.Epoch) (*epoch.Feed, error) {
	feed, err := r.sequencersFeed(ctx, r.head.Size(), next.Range)
	if err == nil && feed.Epochs[0].Chain() != next.Previous {
		return nil, errors.New("the replicas went on from another epoch than the sequencers have")
	}
	return feed, err
}

// pendingEpoch returns the epoch after the head, for the whole range.
func (r *repair) pendingEpoch(ctx context.Context) (*epoch.Epoch, error) {
	whole := &epoch.Epoch{Range: r.config.Range}
	for i, piece := range r.stretches() {
		feed, err := r.awaitFeed(ctx, r.head.Size(), piece)
		if err == nil && kt.Size(feed.Epochs[0].Position) != r.head.Size() { // the sources' journals start after it
			feed, err = r.feedBefore(ctx, &feed.Epochs[0])
		}
		if err != nil {
			return nil, fmt.Errorf("epoch %d, which this replica may have voted on: %w", r.head.Size(), err)
		}
		e := &feed.Epochs[0]
		if e.Previous != r.head.Chain() || e.Range != piece || i > 0 && e.Header != whole.Header {
			return nil, fmt.Errorf("the sources differ about epoch %d", r.head.Size())
		}
		whole.Header, whole.Slices = e.Header, append(whole.Slices, e.Slices...)
	}
	// Sequencers that were restored may have ended another, and must not get a second vote for that size.
	if own := r.Chain(); r.Cursor().Epochs > r.head.Size() && own != (kt.Hash{}) && own != whole.Chain() {
		return nil, fmt.Errorf("the sources have another epoch %d than the one that this replica may have voted on", r.head.Size())
	}
	return whole, nil
}
