package present

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// Apply applies the next epoch, which must have every partition's leaves and the writes of the store's
// share. Readers see none of it until Confirm. It puts the epoch's leaves in order, and keeps nothing of it.
func (s *Store) Apply(e *epoch.Epoch) error {
	c := s.confirmed.Load()
	switch {
	case s.Err() != nil:
		return s.Err()
	case s.pending.Load() != nil || e.Range != s.config.Bits.All():
		return diverged("epoch %d is out of turn, or for other partitions", e.Position)
	case kt.Size(e.Position) != c.head.Size() || c.head.Final || e.Previous != c.head.Chain():
		return store.ErrForked
	case s.IsHollow():
		s.pending.Store(&pending{Header: e.Header})
		return nil
	}
	changed := make([][]int, len(e.Slices)) // shards, by partition
	err := host.Each(s.host, len(e.Slices), s.workersFor(e), func(p int) (err error) {
		defer s.endStep(s.host.Uptime())
		changed[p], err = s.applyLeaves(epoch.Partition(p), e, c.kept)
		return cmp.Or(err, s.applyWrites(epoch.Partition(p), e))
	})
	if err != nil {
		return s.fail(diverged("epoch %d: %v", e.Position, err))
	}
	s.pending.Store(&pending{e.Header, s.topAfter(c.tops[len(c.tops)-1], slices.Concat(changed...), stamp(e.Position))})
	s.showWatchers(e, s.pending.Load().top)
	return s.fail(s.checkBudget())
}

func (s *Store) endStep(began time.Duration) {
	if s.config.Applied != nil {
		s.config.Applied(s.host.Uptime() - began)
	}
}

// leavesPerWorker is about as many as repay starting a task.
const leavesPerWorker = 256

func (s *Store) workersFor(e *epoch.Epoch) int {
	leaves := 0
	for i := range e.Slices {
		leaves += len(e.Slices[i].Leaves)
	}
	return min(s.config.Workers, 1+leaves/leavesPerWorker)
}

// slack gives each shard a share, from 0 to 1, that is far from its neighbours'.
func slack(shard int) float64 { return float64(uint16(shard*40503)) / (1 << 16) }

// tolerance scales the garbage that a shard may have, by the memory that is to spare. It is from 1 to 2
// in a store that is a twelfth short of nearly full, and falls to a third of that, or rises to some most.
func (s *Store) tolerance(shard int, most float64) float64 {
	spare := nearlyFull - s.fullness()
	return (1 + slack(shard)) * min(max(12*spare, 1./3), most)
}

// applyLeaves inserts a partition's leaves, and returns the shards that they went into.
func (s *Store) applyLeaves(p epoch.Partition, e *epoch.Epoch, kept []stamp) (changed []int, err error) {
	leaves := e.Slices[p].Leaves
	slices.SortFunc(leaves, func(a, b kt.Leaf) int { return compareKeys(&a.Key, &b.Key) })
	for len(leaves) > 0 && err == nil {
		if s.config.Bits.OfKey(&leaves[0].Key) != p {
			return nil, errMisplaced
		}
		index, count := s.bits.OfKey(&leaves[0].Key), 1
		for count < len(leaves) && s.bits.OfKey(&leaves[count].Key) == index {
			count++
		}
		err = s.insert(int(index), stamp(e.Position), leaves[:count], kept)
		changed, leaves = append(changed, int(index)), leaves[count:]
	}
	return changed, err
}

func (s *Store) insert(index int, entry stamp, leaves []kt.Leaf, kept []stamp) error {
	shard := &s.shards[index]
	before := shard.bytes()
	err := shard.insert(entry, leaves, kept)
	size := s.bucketSize(index)
	switch {
	case err != nil:
	case shard.crowded(slack(index)) || size != shard.bucketSize && (int(entry)+index)%resizeEpochs == 0:
		shard.layOut(size, append(slices.Clip(kept), entry))
	case shard.littered(s.tolerance(index, 4)):
		shard.pack(horizonOf(kept))
	}
	s.bytes.Add(shard.bytes() - before)
	return err
}

// A shard may change the size of its buckets in one of resizeEpochs, so that no epoch pays for them all.
const resizeEpochs = 256

// bucketSize gives a shard small buckets while the store has memory to spare, and huge ones when it is nearly full.
// Each shard changes at a point of its own, so only as many do as must.
func (s *Store) bucketSize(index int) int {
	switch full, has := s.fullness(), s.shards[index].bucketSize; {
	case full < 0.6+0.15*slack(index):
		return smallBuckets
	case full > nearlyFull-0.025*slack(index), has == hugeBuckets && full > nearlyFull-0.1:
		return hugeBuckets
	}
	return largeBuckets
}

// nearlyFull is the part of its budget that a store spends time to stay within. The system's cache needs the rest.
const nearlyFull = 0.94

// fullness is the part of the budget that is in use. Idle cells are not, and go as the shards are packed.
func (s *Store) fullness() float64 {
	return float64(s.bytes.Load()+s.lent.Load()) / float64(s.config.Budget())
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func (s *Store) applyWrites(p epoch.Partition, e *epoch.Epoch) error {
	space := workspaces.Get().(*workspace)
	defer workspaces.Put(space)
	for i := range e.Slices[p].Writes {
		w := &e.Slices[p].Writes[i]
		if s.config.Bits.OfLabel(w.Hash) != p || !s.Holds(w.Hash) {
			return errMisplaced
		}
		table := &s.tables[s.bits.OfLabel(w.Hash)]
		before := table.bytes()
		if err := table.apply(e.Position, w, space); err != nil {
			return err
		}
		s.bytes.Add(table.bytes() - before)
	}
	extra := s.bits - s.config.Bits
	for index := int(p) << extra; index < int(p+1)<<extra; index++ {
		if table := &s.tables[index]; table.littered(s.tolerance(index, 1), (int(e.Position)+int(p)+index)%compactEpochs == 0) {
			before := table.bytes()
			table.compact(kt.Size(s.floor.Load()), space)
			s.bytes.Add(table.bytes() - before)
		}
	}
	return nil
}

// A table has its turn to be compacted in one of compactEpochs. A move goes through a few tables at a
// time, and would otherwise have each copied at every other epoch.
const compactEpochs = 31

// topAfter returns an entry's top, given the one before and the shards that have changed since.
func (s *Store) topAfter(before *epoch.Top, changed []int, entry stamp) *epoch.Top {
	if len(changed) == 0 {
		return before
	}
	top := before.Clone()
	for _, index := range changed {
		top.Set(len(s.shards)+index, new(s.shards[index].root(entry)))
	}
	top.Root()
	return top
}

// Confirm takes the head of the last epoch, and lets readers see that epoch. It fails with
// store.ErrDiverged unless the head has the root that the store has computed. The caller checks the signature.
func (s *Store) Confirm(head *epoch.Head) error {
	p, before := s.pending.Load(), s.confirmed.Load()
	if p == nil || head.Header != p.Header {
		return s.fail(diverged("head %d is not that of the epoch held", head.Size()))
	}
	c := &confirmed{head: head, log: before.log}
	top := p.top
	if s.IsHollow() {
		top = head.Top()
	}
	c.log.append(kt.LogEntry{Timestamp: head.Timestamp, PrefixRoot: top.Root()})
	if kt.LogRoot(&c.log, head.Size()) != head.Root {
		return s.fail(diverged("the leaves do not add up to head %d", head.Size()))
	}
	if kt.Size(len(c.log.entries)) >= 2*s.span {
		c.log = c.log.trimmed(s.span)
	}
	floor := max(kt.Size(s.floor.Load()), head.Size()-min(head.Size(), lag-1))
	c.kept = s.keptAt(&c.log, floor)
	for _, entry := range c.kept[:len(c.kept)-1] {
		c.tops = append(c.tops, before.top(entry))
	}
	c.tops = append(c.tops, top)
	s.floor.Store(uint64(floor))
	s.confirmed.Store(c)
	s.pending.Store(nil)
	return nil
}
