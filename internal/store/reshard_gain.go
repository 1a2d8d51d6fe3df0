package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/transport/retry"
)

// A partition is gained in three stages. It is copied to the stage and verified. The donors' journals then bring it to a
// head that this store has confirmed, at which it is saved and installed. Last, this store's own journal brings it to the
// last epoch, and it is attached. So an attached partition's files and the journal together always have all of it.

// copyShare is the part of the budget, beyond the store's own use, for the changes to a partition that is being copied.
const copyShare = 8

// stallLimit is how long a copy waits for the head of an epoch that came without its partition. That head may be waiting for
// this replica's vote on the partition, and only a repair can fetch the rest of an epoch.
const stallLimit = 15 * time.Second

var (
	errNoRoom       = errors.New("the disk lacks room")
	errNotInJournal = errors.New("its last epoch came before the partition was asked for")
	errCopyIsAhead  = errors.New("the copy is ahead of this replica")
	errCopyIsStale  = errors.New("no journal brings the copy to this replica's head")
)

// gain attaches a partition. It uses the files that an earlier attempt has left, if they will do.
func (r *Resharding) gain(ctx context.Context, from *copier, p epoch.Partition) error {
	defer r.purges.Hold()()
	from.sources = from.donors.survey(ctx, r.failing.others(from.Replicas))
	err := r.resume(ctx, from, p)
	for _, donor := range from.sources {
		if wantsAnotherCopy(err) && ctx.Err() == nil && donor.lends(p) {
			err = errors.Join(r.fetch(ctx, from, donor.name, p), stage{r.disk}.clear(p))
		}
	}
	if !errors.Is(err, errCopyIsAhead) { // which only time mends
		r.failing.note(err)
	}
	if err == nil {
		err = r.attach(p)
	}
	if err == nil && r.Head().Final { // the donor may not have purged, and this replica must not lend those values on
		_, err = r.saveSome(ctx, func() []plan {
			return r.some(func(c *content) bool { return c.partition == p && c.unsaved.first != allSaved })
		})
	}
	if r.holding.Load().has(p) {
		r.copying = epoch.Range{}
	}
	if _, listing := r.notePresent(); err == nil || listing != nil {
		return listing
	}
	if now := r.host.Uptime(); r.Cursor() != r.stalledAt {
		r.stalledAt, r.stalledSince = r.Cursor(), now
	} else if now-r.stalledSince > stallLimit && (errors.Is(err, errNotInJournal) || errors.Is(err, errCopyIsAhead) || errors.Is(err, errCopyIsStale)) {
		err = fmt.Errorf("%w: %w, and the log has not moved since", ErrNeedsRepair, err)
	}
	return fmt.Errorf("partition %d: %w", p, err)
}

// wantsAnotherCopy reports whether an attempt should go on to the next donor. After a donor's failure it should not, since it would ask that one for epochs.
func wantsAnotherCopy(err error) bool {
	return isWait(err) && !errors.Is(err, errNoRoom) && !errors.Is(err, errCopyIsAhead) && !errors.As(err, new(*donorError))
}

// copyConfig returns the configuration of a shelf for one partition that is being copied. Its work ends with ctx.
func (r *Resharding) copyConfig(ctx context.Context) Config {
	config := r.config
	config.Budget, config.Workers = max(config.Budget/copyShare, 1), 1
	config.Pace = func(bytes int) error { r.purges.Step(); return cmp.Or(ctx.Err(), r.config.pace()(bytes)) }
	return config
}

// resume brings the folder's own files of a partition to the store's head.
func (r *Resharding) resume(ctx context.Context, from *copier, p epoch.Partition) error {
	names, err := ownFiles(r.disk)
	if err != nil || !slices.Contains(names, PartitionFile(p)) {
		return cmp.Or(err, errors.New("no replica that answers has a sound copy"))
	}
	w := &walk{from: from, shelf: &shelf{host: r.host, disk: r.disk, config: r.copyConfig(ctx)}}
	w.config.Range = p.Range()
	defer w.closePartitions()
	return r.bringToHead(ctx, w, names)
}

// fetch installs a donor's copy of a partition, as of the store's head.
func (r *Resharding) fetch(ctx context.Context, from *copier, donor string, p epoch.Partition) error {
	length, err := from.lengthAt(ctx, donor, p)
	if err = cmp.Or(err, r.needRoom(length)); err != nil {
		return err
	}
	from.donors.pin(ctx, donor)
	staged, err := stage{r.disk}.shelf(r.host, r.copyConfig(ctx), p)
	if err == nil {
		err = from.download(ctx, donor, staged)
	}
	if err != nil {
		return err
	}
	names, err := staged.disk.List()
	if err != nil {
		return err
	}
	w := &walk{from: from, shelf: staged}
	defer w.closePartitions()
	if err := r.bringToHead(ctx, w, names); err != nil {
		return err
	}
	r.strays.Store(true) // until it is attached
	return r.withNames(func() error { return stage{r.disk}.install(w.partitions[0]) })
}

// needRoom leaves the store, beside a copy, the room to save its changes and to take further epochs.
func (r *Resharding) needRoom(length int64) error {
	var u usage
	if err := r.exclusively(func() error { u = r.usage(); return nil }); err != nil {
		return err
	}
	free, err := r.disk.Free()
	if needed := length + u.changes + u.files/headroomShare; err == nil && free < needed {
		return fmt.Errorf("%w: it has %d MiB free, and the copy needs %d", errNoRoom, free>>20, (needed+1<<20-1)>>20)
	}
	return err
}

// bringToHead verifies a walk's only partition, and saves it as of the store's head, with which it must agree.
func (r *Resharding) bringToHead(ctx context.Context, w *walk, names []string) error {
	c, err := w.openContent(w.config.Range.First, names)
	if err != nil {
		return err
	}
	err = c.verify()
	if c.close(); err != nil {
		return err
	}
	err = retry.Run(ctx, r.host, retry.Policy{Pause: clonePause, Patience: donorLag, If: func(error) bool { return true }}, func(int) error {
		if w.from.head = r.Head(); c.size > w.from.head.Size() {
			return errCopyIsAhead
		}
		return nil
	})
	if err == nil {
		err = w.run(ctx, names)
	}
	if err != nil || len(w.missing) > 0 {
		return cmp.Or(err, errCopyIsStale)
	}
	size := w.from.head.Size()
	return w.saveNow(size, func() []plan { return w.some(func(c *content) bool { return c.size < size }) })
}

// attach has the store apply its epochs to a partition, whose files are as of a head that it has confirmed.
// The writer waits only for the last few epochs.
func (s *Store) attach(p epoch.Partition) (err error) {
	names, err := ownFiles(s.disk)
	if err != nil {
		return err
	}
	c, err := s.openContent(p, names)
	if err != nil {
		return err
	}
	c.joined = c.size
	at := epoch.Cursor{Epochs: c.size, Heads: c.size}
	if err = s.replayTo(c, &at, c.giveWay); err == nil {
		err = s.exclusively(func() error {
			if err := s.fail(s.journal.Sync()); err != nil {
				return err
			}
			if err := s.replayTo(c, &at, func() {}); err != nil || at != s.Cursor() || c.size < s.cutTo {
				return cmp.Or(err, errNotInJournal)
			}
			return s.fail(s.add(c))
		})
	}
	if !s.holding.Load().has(p) {
		c.close()
	}
	return err
}

// replayTo applies the rest of the durable journal to a partition that is not attached, and compares it with each head.
func (s *Store) replayTo(c *content, at *epoch.Cursor, giveWay func()) error {
	one := &shelf{host: s.host, config: s.config, partitions: []*content{c}}
	for {
		feed, err := s.journal.Read(*at, c.partition.Range())
		if errors.Is(err, ErrTrimmed) {
			return errNotInJournal
		} else if err != nil || len(feed.Epochs)+len(feed.Heads) == 0 {
			return s.fail(err)
		}
		for range len(feed.Epochs) + len(feed.Heads) {
			if at.Epochs == at.Heads {
				err, feed.Epochs, at.Epochs = one.applySlices(&feed.Epochs[0]), feed.Epochs[1:], at.Epochs+1
			} else {
				err, feed.Heads, at.Heads = cmp.Or(one.agree(&feed.Heads[0]), one.settle(at.Epochs)), feed.Heads[1:], at.Epochs
			}
			if giveWay(); err != nil {
				return err
			}
		}
	}
}

// add puts a partition that has reached the last epoch on the shelf. No reader sees it before a sealed log's erasures have reached it.
func (s *Store) add(c *content) error {
	for _, hash := range s.withheld[c.partition] {
		if err := s.withhold(c, hash); err != nil {
			return err
		}
	}
	// A purge may have passed over erasures that the partition has since taken from the journal.
	s.unpurged = append(s.unpurged, c.partition)
	i, _ := slices.BinarySearchFunc(s.partitions, c, func(a, b *content) int { return cmp.Compare(a.partition, b.partition) })
	s.partitions = slices.Insert(slices.Clone(s.partitions), i, c)
	h := s.holding.Load()
	s.publish(h.held, h.given)
	return nil
}
