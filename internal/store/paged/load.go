package paged

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/kt"
)

// Source is what Load copies from. It need not be trusted, since Open compares the copy with a signed head.
type Source interface {
	// head returns one that all of the source has reached.
	head(ctx context.Context) (*epoch.Head, error)
	// continues reports whether the feed still has the epochs from a size on.
	continues(ctx context.Context, size kt.Size) (bool, error)
	// keepFeed has the feed keep its epochs until ctx ends.
	keepFeed(ctx context.Context)
	// copyLog shows add the entries that take the log from one size to another.
	copyLog(ctx context.Context, from, to kt.Size, add func(kt.LogEntry) error) error
	// shards returns a function that answers requests for the shards of one partition.
	shards(ctx context.Context, p epoch.Partition) func(*shardsRequest) (shardCopies, error)
}

// Load writes the files that a closed store lacks, while its source keeps running.
//
// It builds partitions as of the journal's last head, if the feed can still continue that. Otherwise it removes them
// all, and starts again from the source's head, which must extend the journal's. It can be repeated after a crash.
func Load(ctx context.Context, h host.Host, config Config, from Source) error {
	inv, err := config.removeLacking(h) // first, since those may be what fills the disk
	if err != nil {
		return err
	}
	if err := checkRoom(config); err != nil || len(inv.lacking) == 0 && inv.logTree {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	h.Go(func() { from.keepFeed(ctx) })
	l := &loader{host: h, config: config, from: from, inventory: inv}
	if err := l.loadLog(ctx); err != nil {
		return classify(err)
	}
	// Neighbours are taken far apart, which keeps every donor at work. There are more tasks than cores, so that the
	// network and the disk are busy while they hash.
	stride := config.Bits.All().Len()*5/8 | 1
	slices.SortFunc(l.lacking, func(a, b epoch.Partition) int {
		return int(a)*stride%config.Bits.All().Len() - int(b)*stride%config.Bits.All().Len()
	})
	_ = host.Each(h, len(l.lacking), l.tasks(), func(i int) error { // the first failure is the cause
		if ctx.Err() == nil {
			if err := l.loadPartition(ctx, l.lacking[i]); err != nil {
				cancel(err)
			}
		}
		return nil
	})
	return classify(context.Cause(ctx))
}

// removeLacking takes an inventory, and removes the files of the partitions that cannot be used.
func (c *Config) removeLacking(h host.Host) (inventory, error) {
	inv, err := c.takeInventory(h)
	if err != nil {
		return inv, err
	}
	return inv, classify(c.removePartitions(func(p epoch.Partition) bool { return slices.Contains(inv.lacking, p) }))
}

type loader struct {
	host   host.Host
	config Config
	from   Source
	inventory

	// Partitions are built at this size, at which searches read these entries.
	size    kt.Size
	entries []kt.Position
	tabled  []kt.Position // see tree.Content
	mirrors bool          // partitions outside the share get their history too
}

func (l *loader) tasks() int { return max(2*l.config.Loaders, 1) }

// loadLog chooses the head to build at, and makes the journal and the log tree's file reach it.
func (l *loader) loadLog(ctx context.Context) error {
	head, err := l.from.head(ctx)
	if err != nil {
		return err
	}
	if err := l.config.VerifyHead(head.Signed()); err != nil {
		return err
	}
	own := l.head()
	if own != nil && own.Size() > head.Size() {
		return fmt.Errorf("this server holds head %d, and the replicas have reached only %d", own.Size(), head.Size())
	}
	mends := len(l.lacking) < l.config.Bits.All().Len()
	if mends && !own.Final {
		if mends, err = l.from.continues(ctx, own.Size()); err != nil {
			return err
		}
	}
	if mends {
		head = own
	} else if err := l.startAgain(); err != nil {
		return err
	}
	if err := l.extendLog(ctx, head); err != nil || mends {
		return err
	}
	return journal.Restart(l.config.Disk, head, nil)
}

// startAgain removes every partition, and the journal if it cannot be read.
func (l *loader) startAgain() error {
	l.lacking = nil
	for p := range l.config.Bits.All().End {
		l.lacking = append(l.lacking, p)
	}
	if err := l.config.removePartitions(func(epoch.Partition) bool { return true }); err != nil || l.head() != nil {
		return err
	}
	return removeFiles(l.config.Disk, journal.IsSegment)
}

// extendLog makes the log tree's file reach a head. It copies only the entries that a sound file lacks.
func (l *loader) extendLog(ctx context.Context, head *epoch.Head) error {
	var durable kt.Size
	if l.head() != nil {
		durable = l.heads[0].Size()
	}
	log, err := logfile.Open(l.config.Disk, durable)
	if err == nil && durable > 0 && log.Root() != l.heads[0].Root {
		err = errors.Join(checked.Damaged("the log tree is not the journal's"), log.Close())
	}
	if errors.Is(err, checked.ErrDamaged) {
		log, err = logfile.Open(l.config.Disk, 0)
	}
	if err != nil {
		return err
	}
	defer log.Close()
	if own := l.head(); own != nil {
		if err := l.copyLog(ctx, log, own); err != nil {
			return err
		}
	}
	if err := l.copyLog(ctx, log, head); err != nil {
		return err
	}
	reader := &logfile.Reader{Log: log, Failed: func(cause error) { err = errors.Join(cause, Discard(l.config, errLogTree)) }}
	l.size, l.entries = head.Size(), kt.SearchEntries(reader, head.Size(), l.config.Window)
	planned := l.planHistory(reader, head)
	return errors.Join(err, planned)
}

// entriesPerFlush take 12 MB.
const entriesPerFlush = 1 << 18

func (l *loader) copyLog(ctx context.Context, log *logfile.Log, head *epoch.Head) error {
	err := l.from.copyLog(ctx, log.Size(), head.Size(), func(entry kt.LogEntry) error {
		if log.Append(entry); log.Size()%entriesPerFlush == 0 {
			return log.Flush()
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case log.Root() == head.Root:
		return log.Flush()
	case l.head() != nil:
		return fmt.Errorf("%w: the replicas' log does not extend head %d", store.ErrForked, l.head().Size())
	}
	return fmt.Errorf("the replicas' log does not add up to head %d", head.Size())
}
