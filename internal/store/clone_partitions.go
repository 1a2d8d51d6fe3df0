package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/kt"
)

func (c *cloner) copyPartitions(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, d := range c.donors {
		// One more than the cores, so that the network is busy while they verify.
		_ = host.Each(c.host, d.part.Len(), c.config.Workers+1, func(i int) error { // the first failure is the cause
			if ctx.Err() == nil {
				if err := c.copyPartition(ctx, d.name, d.part.First+epoch.Partition(i)); err != nil {
					cancel(err)
				}
			}
			return nil
		})
	}
	return context.Cause(ctx)
}

// copyPartition copies a partition's layers, and verifies that they add up to the state in the top one's footer.
func (c *cloner) copyPartition(ctx context.Context, donor string, p epoch.Partition) error {
	names, err := c.downloadLayers(ctx, donor, p)
	for attempt := 1; attempt < cloneAttempts && errors.Is(err, errReplaced); attempt++ {
		if err := remove(c.disk, names...); err != nil {
			return err
		}
		names, err = c.downloadLayers(ctx, donor, p)
	}
	if err != nil {
		return err
	}
	copied, err := openContent(c.disk, c.config.Bits, p, names)
	if err == nil {
		defer copied.release()
		err = copied.verify()
	}
	if err != nil {
		return fmt.Errorf("the copy from %s: %w", donor, err)
	}
	return nil
}

// downloadLayers copies layers from the base up, until it has one that was the donor's top one.
// It returns the files that it wrote, also if it fails.
func (c *cloner) downloadLayers(ctx context.Context, donor string, p epoch.Partition) (names []string, err error) {
	var below layerID
	for depth := range uint8(mostLayers) {
		q := layerRequest{partition: p, depth: depth}
		first, err := CallDonor(ctx, c.calls(), layerCall, donor, &q)
		switch {
		case err != nil:
			return names, err
		case first.below != below:
			return names, errReplaced
		case first.id.length == 0:
			return nil, nil // the partition has no files yet
		}
		name := layerFile(p, int(depth))
		if err := c.download(ctx, donor, name, q, first); err != nil {
			return names, err
		}
		names, below = append(names, name), first.id
		if first.above == 0 {
			return names, nil
		}
	}
	return names, fmt.Errorf("%s has more than %d files for partition %d", donor, mostLayers, p)
}

func (c *cloner) download(ctx context.Context, donor, name string, q layerRequest, first *layerPart) error {
	return checked.Replace(c.disk, name, func(w *checked.Writer) error {
		for w.Add(first.data); w.Offset() < first.id.length && w.Err() == nil; {
			q.offset = w.Offset()
			part, err := CallDonor(ctx, c.calls(), layerCall, donor, &q)
			if err != nil {
				return err
			} else if part.id != first.id || len(part.data) == 0 {
				return errReplaced
			}
			w.Add(part.data)
		}
		return nil
	})
}

// bringForward applies a donor's feed to the partitions copied from it, and merges them at one size.
// Their states are running sums from verified ones, so they need no second verifying.
func (c *cloner) bringForward(ctx context.Context, d donor, size kt.Size) error {
	names, err := ownFiles(c.disk)
	if err != nil {
		return err
	}
	s := shelf{host: c.host, disk: c.disk, config: c.config}
	s.config.Range = d.part
	defer s.closePartitions()
	if err := s.openPartitions(names); err != nil {
		return err
	}
	for next := d.from; next < size; {
		epochs, err := c.pull(ctx, d, next)
		if err != nil {
			return err
		}
		for i := 0; i < len(epochs) && next < size; i++ {
			if e := &epochs[i]; kt.Size(e.Position) != next || e.Range != d.part {
				return fmt.Errorf("%s sent epoch %d out of turn", d.name, e.Position)
			}
			if err := s.applySlices(&epochs[i]); err != nil {
				return err
			}
			next++
			if err := s.shrink(next, c.config.Budget); err != nil {
				return err
			}
		}
	}
	return s.shrink(size, 0)
}

// donorLag is how long a donor may take to reach an epoch that another has.
const donorLag = 30 * time.Second

// pull returns some epochs from the given one on.
func (c *cloner) pull(ctx context.Context, d donor, from kt.Size) ([]epoch.Epoch, error) {
	behind := fmt.Errorf("%s has not reached epoch %d", d.name, from)
	policy := retry.Policy{Pause: clonePause, Patience: donorLag, If: func(err error) bool { return errors.Is(err, behind) }}
	return retry.Do(ctx, c.host, policy, func(int) ([]epoch.Epoch, error) {
		feed, err := CallDonor(ctx, c.calls(), feedCall, d.name, &feedRequest{epoch.Cursor{Epochs: from, Heads: from}, d.part})
		if err != nil {
			return nil, err
		}
		if len(feed.Epochs) == 0 {
			return nil, behind
		}
		return feed.Epochs, nil
	})
}
