package present

import (
	"math/bits"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/past"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
)

// These methods make a Store that is not hollow a past.Tree.

// Tail implements past.Tree.
func (s *Store) Tail() (log kt.LogReader, first kt.Size) {
	tail := &s.confirmed.Load().log
	return tail, tail.first
}

// ShardBits implements past.Tree.
func (s *Store) ShardBits() epoch.Bits { return s.bits }

// Leaves implements past.Tree.
func (s *Store) Leaves() int { return int(s.Room().Leaves) }

// Hold implements past.Tree. Searches matter more, so it is the past that gives way when both do not fit.
func (s *Store) Hold(bytes int64) error {
	if s.lent.Add(bytes); s.Bytes() > s.config.Budget() {
		return ErrFull
	}
	return nil
}

// Spare implements past.Tree.
func (s *Store) Spare() int64 { return s.config.Budget() - s.Bytes() }

// locate returns the shard of a node of the whole tree, and the node's number there.
func (s *Store) locate(node int) (_ *shard, index int) {
	level := bits.Len(uint(node)) - 1 - int(s.bits)
	return &s.shards[node>>level-len(s.shards)], 1<<level | node&(1<<level-1)
}

// AppendLeaves implements past.Tree.
func (s *Store) AppendLeaves(to stamped.Leaves, node int, entry kt.Position) stamped.Leaves {
	shard, index := s.locate(node)
	shard.mu.RLock()
	defer shard.mu.RUnlock()
	return shard.appendLeaves(to, index, stamp(entry))
}

func (s *subtree) appendLeaves(to bucket, index int, entry stamp) bucket {
	s.eachUnder(index, entry, func(b bucket) { to = append(to, b...) })
	return to
}

// eachUnder shows visit the leaves that an entry has under a node, a bucket at a time. The node may be below the buckets.
func (s *subtree) eachUnder(index int, entry stamp, visit func(bucket)) {
	room, below := make(bucket, 0, usualBucket), bits.Len(uint(index))-1-s.levels
	if below <= 0 {
		for at := index << -below; at < (index+1)<<-below; at++ {
			visit(s.gather(room, s.bucketOf(at), entry))
		}
		return
	}
	b := s.gather(room, s.bucketOf(index>>below), entry)
	for level := range below {
		b = b.Split(s.depth + s.levels + level)[index>>(below-1-level)&1]
	}
	visit(b)
}

// rootOf returns the value that a node, which may be below the buckets, has at a kept entry.
func (s *subtree) rootOf(index int, entry stamp) (root epoch.Root) {
	if level := bits.Len(uint(index)) - 1; level > s.levels {
		s.eachUnder(index, entry, func(b bucket) { root = b.Root(s.depth + level) })
		return root
	}
	switch value, lone := *s.hashAt(index, entry), s.loneLeaf(index, entry); {
	case lone != nil:
		return epoch.Root{Population: 1, Hash: value, Lone: lone.Leaf}
	case value != kt.Hash{}:
		return epoch.Root{Population: 2, Hash: value}
	}
	return epoch.Root{}
}

type watcher struct {
	show func(*epoch.Epoch, past.Nodes)
}

// Watch implements past.Tree. The function runs as part of Apply, and finds the epoch's leaves in order.
func (s *Store) Watch(show func(*epoch.Epoch, past.Nodes)) (stop func()) {
	w := &watcher{show}
	s.watching.Lock()
	defer s.watching.Unlock()
	s.watchers = append(s.watchers, w)
	return func() {
		s.watching.Lock()
		defer s.watching.Unlock()
		s.watchers = slices.DeleteFunc(s.watchers, func(other *watcher) bool { return other == w })
	}
}

// hasForked reports whether a node has, by now, two stored children with leaves.
func (s *subtree) hasForked(index int) bool {
	return !s.isBucket(index) && s.nodes[2*index].hash != kt.Hash{} && s.nodes[2*index+1].hash != kt.Hash{}
}

func (s *Store) showWatchers(e *epoch.Epoch, top *epoch.Top) {
	s.watching.Lock()
	defer s.watching.Unlock()
	for _, w := range s.watchers {
		w.show(e, func(node int) epoch.Root {
			if node < 2*len(s.shards) {
				return top.Node(node)
			}
			shard, index := s.locate(node)
			if shard.hasForked(index) { // as nearly all have, and rootOf would wait for their earlier values too
				return epoch.Root{Population: 2, Hash: shard.nodes[index].hash}
			}
			return shard.rootOf(index, stamp(e.Position))
		})
	}
}
