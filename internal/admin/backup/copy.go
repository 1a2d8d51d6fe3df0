package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/dump"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

const (
	// mostLayers bounds the memory and the reads that unpacking a partition takes.
	mostLayers       = 64
	entriesPerChunk  = 1 << 16
	partitionsAtOnce = 4
)

// ErrOtherHistory reports a log that lacks the head of the last backup.
var ErrOtherHistory = errors.New("it does not extend the head in the last backup, so it was restored or has forked. Keep that backup, which is unchanged")

// copier brings the copy of one log to a source's head.
type copier struct {
	*Backup
	*source
	run     *run
	last    *logCopy  // nil if the last backup lacks the log
	sources []*source // of every log
}

func (c *copier) copyLog(ctx context.Context) (logCopy, error) {
	next := logCopy{name: c.log.Name, configuration: c.log.Configuration, bits: c.log.PartitionBits, head: *c.head}
	if err := c.copyEntries(ctx, &next); err != nil {
		return next, err
	}
	next.partitions = make([]partitionCopy, next.bits.All().Len())
	err := eachPartition(ctx, c.Host, &next, "copying", c.Progress, func(ctx context.Context, p epoch.Partition) error {
		return c.copyPartition(ctx, &next, p)
	})
	if err != nil {
		return next, err
	}
	var balance dump.Sum
	for _, p := range next.partitions {
		balance.Merge(p.balance)
	}
	if balance != (dump.Sum{}) {
		return next, errors.New("the values that its replicas sent are not those of its leaves: run `keyferry fsck` on them")
	}
	return next, nil
}

// standInForSealed returns a copy of a sealed log that may lack erasures, and has the run fail for that once it has committed.
// The log's replicas cannot read those while the running log has no leader, which is when a backup matters most.
// The last run's copy is preferred, since a replica that is cut off may hold values which that run had already dropped.
func (c *copier) standInForSealed(ctx context.Context, refusal error) (logCopy, error) {
	c.run.flaws = append(c.run.flaws, api.Errorf(api.Unfinished, "its copy of the sealed log %q may keep erased values: %v", c.log.Name, refusal))
	sealedBefore := c.last != nil && c.last.head.Final
	if sealedBefore && c.run.mayKeep(ctx, c.last.objects()...) {
		return *c.last, nil
	}
	c.export = store.ExportAsHeldCall
	copied, err := c.copyLog(ctx)
	switch {
	case err == nil:
		return copied, nil
	case sealedBefore:
		c.run.flaws = append(c.run.flaws, fmt.Errorf("part of its copy of log %q cannot be read, or made afresh: %w", c.log.Name, err))
		return *c.last, nil
	}
	return copied, refusal
}

// eachPartition does a job for each of a log's partitions, a few at a time, until one fails.
func eachPartition(ctx context.Context, h host.Host, l *logCopy, step string, progress Progress, job func(context.Context, epoch.Partition) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var mu sync.Mutex
	done := uint64(0)
	_ = host.Each(h, len(l.partitions), partitionsAtOnce, func(i int) error { // the first failure is the cause
		if ctx.Err() != nil {
			return nil
		}
		if err := job(ctx, epoch.Partition(i)); err != nil {
			stop(fmt.Errorf("partition %d: %w", i, err))
		}
		mu.Lock()
		defer mu.Unlock()
		done++
		progress(step+" log "+l.name, done, uint64(len(l.partitions)))
		return nil
	})
	return context.Cause(ctx)
}

// copyEntries takes the log tree to the head. It fails unless the tree passes through the last backup's head, so a backup never goes back.
func (c *copier) copyEntries(ctx context.Context, next *logCopy) error {
	var tree kt.LogFrontier
	if c.last != nil && c.head.Size() < c.last.head.Size() {
		return api.Errorf(api.Behind, "its replicas have reached size %d, and the last backup has size %d: if they were restored, keep that backup", c.head.Size(), c.last.head.Size())
	} else if c.last != nil && c.canExtend(c.last.entries) && c.run.mayKeep(ctx, c.last.entries.objects()...) {
		tree, next.entries = kt.LogFrontier{Size: c.last.head.Size(), Heads: c.last.frontier}, c.last.entries
	}
	w := layerWriter{run: c.run}
	for tree.Size < c.head.Size() {
		page, err := c.readEntries(ctx, tree.Size)
		if err == nil {
			err = w.add(ctx, page)
		}
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if tree.Append(entry); c.last != nil && tree.Size == c.last.head.Size() && tree.Root() != c.last.head.Root {
				return ErrOtherHistory
			} else if tree.Size == c.head.Size() && entry.PrefixRoot != c.head.Top().Root() {
				return errors.New("the partitions' roots that a replica sent are not those of the signed head")
			}
		}
	}
	if tree.Root() != c.head.Root && next.entries != nil {
		return ErrOtherHistory
	} else if tree.Root() != c.head.Root {
		return errors.New("the entries that a replica sent do not add up to the signed head")
	}
	err := w.flush(ctx)
	next.entries, next.frontier = next.entries.with(w.written), tree.Heads
	return err
}

func (c *copier) readEntries(ctx context.Context, from kt.Size) (page *dump.Chunk, err error) {
	err = c.ask(ctx, 0, func(replica string) error {
		page = new(dump.Chunk)
		return c.donors.CopyLog(ctx, replica, from, min(from+entriesPerChunk, c.head.Size()), func(entry kt.LogEntry) error {
			page.Entries = append(page.Entries, entry)
			return nil
		})
	})
	return page, err
}

// canExtend reports whether some layers of the last backup may take another.
func (c *copier) canExtend(l layers) bool {
	return !c.Full && len(l) < mostLayers
}

// copyPartition adds a layer to the last backup's copy if it can, and otherwise makes a whole copy.
// The first copy after a seal is whole, so that a sealed log's copy has exactly the final state, and can be a replica's data.
func (c *copier) copyPartition(ctx context.Context, next *logCopy, p epoch.Partition) error {
	to, last := &next.partitions[p], new(partitionCopy)
	if c.last != nil {
		last = &c.last.partitions[p]
	}
	if c.last != nil && c.last.head.Final == c.head.Final && c.canExtend(last.layers) && !last.isDue(c.run.now.local, c.Retain) && c.run.mayKeep(ctx, last.layers.objects()...) {
		if *to = *last; c.head.States[p] == c.last.head.States[p] {
			return nil
		}
		_, err := c.addLayer(ctx, to, p, c.last.head.Size())
		return err
	}
	if !c.mayBeOld && c.export.Name != store.ExportAsHeldCall.Name {
		to.copied = c.run.now.local
	}
	erased, err := c.addLayer(ctx, to, p, 0)
	if err == nil {
		to.retained, err = c.run.retainErased(ctx, last, erased)
	}
	if err != nil {
		return err
	}
	// The commit removes the copy that this one replaces, so this one must first prove that it can be unpacked.
	scratch := host.NewScratch()
	defer scratch.Close()
	_, _, err = unpackPartition(ctx, c.run.place, next, p, scratch)
	return err
}

// addLayer adds what a partition has gained since a size, and returns the erasures that this layer shows.
func (c *copier) addLayer(ctx context.Context, to *partitionCopy, p epoch.Partition, since kt.Size) (erasedCounts, error) {
	w, erased := layerWriter{run: c.run}, erasedCounts{}
	versions := uint64(0)
	if since > 0 {
		versions = c.last.head.States[p].Census.Versions
	}
	err := c.eachPage(ctx, store.ExportRequest{Partition: p, Since: since, Size: c.head.Size()}, func(page *store.ExportPage) error {
		erased.add(&page.Chunk)
		to.balance.Merge(page.Balance())
		to.leaves += int64(len(page.Leaves))
		for i := range page.Labels {
			for _, v := range page.Labels[i].Versions {
				versions, to.valueBytes = versions+1, to.valueBytes+int64(len(v.Value))
			}
		}
		return errors.Join(c.checkTombstones(&page.Chunk), w.add(ctx, &page.Chunk))
	})
	if want := c.head.States[p].Census.Versions; err == nil && versions != want {
		err = fmt.Errorf("its replicas sent %d versions, and the head counts %d", versions, want)
	}
	if err == nil {
		err = w.flush(ctx)
	}
	to.layers = to.layers.with(w.written)
	return erased, err
}

// checkTombstones fails if a label has moved to a later head of the next log than the backup has.
func (c *copier) checkTombstones(page *dump.Chunk) error {
	for i := range page.Labels {
		part := &page.Labels[i]
		if !part.Tombstoned || len(part.Versions) == 0 {
			continue
		}
		value, _ := chain.ParseValue(part.Versions[len(part.Versions)-1].Value) // any other value names no log
		for _, s := range c.sources {
			if value.Tombstone.CopiedBy > s.head.Size() && value.Tombstone.Successor == s.log.ID() {
				return api.Errorf(api.Behind, "the replicas of log %q that answered lacked a label that had moved there", s.log.Name)
			}
		}
	}
	return nil
}
