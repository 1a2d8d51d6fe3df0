package present

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Sources are where a copy comes from.
type Sources struct {
	// Cell gives the head and the log, and whatever no peer does.
	Cell *layout.Cell
	// Peers returns the other lookup servers that should hold a partition's records.
	Peers func(epoch.Partition) []*layout.Node
	// Spares, if set, returns all the replicas that hold a partition, for when the cell's own fails.
	Spares func(epoch.Partition) []*layout.Node
}

var errMisplaced = errors.New("a leaf or a record is out of place")

// Load copies the present while its sources keep running. It recomputes the
// prefix root of every entry that a search reads, and the log's root from those. No leaf's hash covers
// the entry that added it, so that is what checks the stamps. The caller checks the head's signature.
// The store is hollow if the present does not fit in the budget.
func Load(ctx context.Context, h host.Host, net rpc.Network, config Config, from Sources) (*Store, error) {
	l := &loader{Store: newStore(h, config), donors: store.Donors{Host: h, Net: net}, Sources: from}
	if err := l.loadLog(ctx); err != nil {
		return nil, err
	}
	c := l.confirmed.Load()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	h.Go(func() { l.keepFeed(ctx) })
	// More tasks than cores, so that the network is busy while they hash.
	_ = host.Each(h, config.Bits.All().Len(), max(2*config.Loaders, 1), func(i int) error { // the first failure is the cause
		if err := l.loadPartition(ctx, l.inTurn(i), c); err != nil {
			cancel(err)
		}
		return nil
	})
	switch err := context.Cause(ctx); {
	case errors.Is(err, ErrFull):
		return l.Hollow(), nil
	case err != nil:
		return nil, err
	}
	return l.Store, l.joinTops(c)
}

type loader struct {
	*Store
	donors store.Donors
	Sources

	mu     sync.Mutex
	lost   []string // replicas that have failed
	spares []string // those that stand in for them
}

// inTurn orders the partitions so that neighbours are far apart, which keeps every donor at work.
func (l *loader) inTurn(i int) epoch.Partition {
	partitions := l.config.Bits.All().Len()
	return epoch.Partition(i * (partitions*5/8 | 1) % partitions)
}

// loadLog chooses a head that every donor has reached, and copies the end of the log up to it.
func (l *loader) loadLog(ctx context.Context) error {
	c := new(confirmed)
	for _, donor := range l.Cell.Replicas {
		head, err := store.CallDonor(ctx, l.donors, headCall, donor.Name, &rpc.None{})
		if err != nil {
			return err
		}
		if c.head == nil || head.Size() < c.head.Size() {
			c.head = head
		}
	}
	donor, size := l.Cell.Replicas[0].Name, c.head.Size()
	edge, err := store.CallDonor(ctx, l.donors, edgeCall, donor, new(size-min(size, l.span)))
	if err != nil {
		return err
	}
	c.log = newLogTail(edge)
	if err := l.donors.CopyLog(ctx, donor, edge.size, size, func(e kt.LogEntry) error { c.log.append(e); return nil }); err != nil {
		return err
	}
	if c.log.size() != size || kt.LogRoot(&c.log, size) != c.head.Root {
		return fmt.Errorf("the log that %s sent does not add up to head %d", donor, size)
	}
	c.kept = l.keptAt(&c.log, size)
	l.floor.Store(uint64(size))
	l.confirmed.Store(c)
	return nil
}

func (l *loader) loadPartition(ctx context.Context, p epoch.Partition, c *confirmed) error {
	peers, extra := l.Peers(p), l.bits-l.config.Bits
	q := shardsRequest{c.head.Size(), p << extra, l.config.Share}
	for q.first < (p+1)<<extra && ctx.Err() == nil {
		copies, donor, err := l.fetch(ctx, p, &peers, &q)
		if err != nil {
			return err
		}
		if len(*copies) == 0 || int(q.first)+len(*copies) > int(p+1)<<extra {
			return fmt.Errorf("%s sent %d shards of partition %d", donor, len(*copies), p)
		}
		for _, copied := range *copies {
			if err := errors.Join(l.loadLeaves(q.first, copied.leaves, c.kept), l.loadRecords(q.first, &copied)); err != nil {
				return fmt.Errorf("the copy from %s: %w", donor, err)
			}
			l.bytes.Add(l.shards[q.first].bytes() + l.tables[q.first].bytes())
			q.first++
		}
		if err := l.checkBudget(); err != nil {
			return err
		}
	}
	return nil
}

// peerLimit is how long another lookup server gets for an answer, before it is passed over.
const peerLimit = 5 * time.Second

// fetch asks the first of the peers, and drops each that fails. With none left it asks the cell.
func (l *loader) fetch(ctx context.Context, p epoch.Partition, peers *[]*layout.Node, q *shardsRequest) (*shardCopies, string, error) {
	for ; len(*peers) > 0; *peers = (*peers)[1:] {
		peer := (*peers)[0].Name
		if copies, err := shardsCall.Call(ctx, l.donors.Net, peer, q, peerLimit); err == nil {
			return copies, peer, nil
		}
	}
	donors := []*layout.Node{l.Cell.Holder(p)}
	if l.Spares != nil {
		donors = append(donors, l.Spares(p)...)
	}
	err := fmt.Errorf("every replica that holds partition %d has failed", p)
	for i, donor := range layout.Names(donors) {
		if ctx.Err() != nil || l.isLost(donor) {
			continue
		}
		var copies *shardCopies
		if err = nil; i > 0 {
			err = l.enlist(ctx, donor, q.size)
		}
		if err == nil {
			if copies, err = store.CallDonor(ctx, l.donors, shardsCall, donor, q); err == nil {
				return copies, donor, nil
			}
		}
		l.note(&l.lost, donor)
	}
	return nil, "", err
}

// enlist checks that a spare has reached the size of the copy. No root would show that a record was missing.
func (l *loader) enlist(ctx context.Context, spare string, size kt.Size) error {
	head, err := store.CallDonor(ctx, l.donors, headCall, spare, &rpc.None{})
	if err != nil {
		return err
	}
	if head.Size() < size {
		return fmt.Errorf("%s has yet to reach head %d", spare, size)
	}
	l.note(&l.spares, spare)
	return nil
}

func (l *loader) note(list *[]string, replica string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(*list, replica) {
		*list = append(*list, replica)
	}
}

func (l *loader) isLost(replica string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Contains(l.lost, replica)
}

// feeders returns the replicas that the copy comes from, which must keep the epochs that follow it.
func (l *loader) feeders() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return append(layout.Names(l.Cell.Replicas), l.spares...)
}

// keepFeed has the cell keep the epochs that follow the copy, as any call for one does for a while.
func (l *loader) keepFeed(ctx context.Context) {
	for host.Sleep(ctx, l.host, 20*time.Second) == nil {
		for _, donor := range l.feeders() {
			_, _ = headCall.Call(ctx, l.donors.Net, donor, &rpc.None{}, time.Second) // the next round tries again
		}
	}
}

func (l *loader) loadLeaves(shard epoch.Partition, encoded []byte, kept []stamp) error {
	sorted := allocate[leaf](len(encoded)/leafSize, len(encoded)/leafSize)
	for i := range sorted {
		b := encoded[i*leafSize:]
		sorted[i] = leaf{Leaf: kt.Leaf{Key: kt.SearchKey(b), Commitment: kt.Hash(b[32:])}, Added: le.Uint32(b[64:])}
		inOrder := i == 0 || compareLeaves(&sorted[i-1], &sorted[i]) < 0
		if !inOrder || l.bits.OfKey(&sorted[i].Key) != shard || sorted[i].Added > kept[len(kept)-1] {
			return errMisplaced
		}
	}
	l.shards[shard].replace(newSubtree(&l.cells, int(l.bits), largeBuckets, sorted, kept))
	return nil
}

func (l *loader) loadRecords(shard epoch.Partition, copied *shardCopy) error {
	const header = len(epoch.LabelHash{}) + 4
	encoded := copied.records
	l.tables[shard].loaded = copied.recordsAt
	l.tables[shard].arena.Expect(len(encoded))
	space := workspaces.Get().(*workspace)
	defer workspaces.Put(space)
	for len(encoded) > 0 {
		if len(encoded) < header || len(encoded)-header < int(le.Uint32(encoded[header-4:])) {
			return errMisplaced
		}
		hash, end := epoch.LabelHash(encoded), header+int(le.Uint32(encoded[header-4:]))
		if l.bits.OfLabel(hash) != shard {
			return errMisplaced
		}
		l.tables[shard].set(item{hash: hash, record: encoded[header:end]}, space)
		encoded = encoded[end:]
	}
	return nil
}

// joinTops makes the top of each kept entry, and compares it with the log.
func (l *loader) joinTops(c *confirmed) error {
	roots := make([]epoch.Root, len(l.shards))
	for _, entry := range c.kept {
		for i := range roots {
			roots[i] = l.shards[i].root(entry)
		}
		top := epoch.NewTop(roots)
		if top.Root() != c.log.Entry(kt.Position(entry)).PrefixRoot {
			return fmt.Errorf("the leaves from cell %s do not add up to entry %d", l.Cell.Name, entry)
		}
		c.tops = append(c.tops, top)
	}
	return nil
}
