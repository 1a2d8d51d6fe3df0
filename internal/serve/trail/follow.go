package trail

import (
	"math/bits"
	"sort"

	"keyferry.example/keyferry/internal/serve/top"
	"keyferry.example/keyferry/kt"
)

// Epoch is what one entry has changed below the top.
type Epoch struct {
	Entry   kt.Position
	Depth   int // of the top
	Changes []top.Change
	Kept    *Kept
}

// mostIdle patches cost about what a fetch does, so a trail that nobody reads gets no more.
const mostIdle = 64

// subtreesPerPause is about 100 µs of work.
const subtreesPerPause = 32

// Follow gives each trail in a subtree that has changed a state for the new entry. It hashes nothing, since the state is checked when it is
// first read. It returns the trails that the feed could not patch and that are worth fetching. It calls pause between small pieces of work.
func (c *Cache) Follow(w *Workspace, e *Epoch, pause func()) (wants []Want) {
	below := uint64(1)<<(64-e.Depth) - 1
	for rest, n := e.Changes, 1; len(rest) > 0 && c.trails.Load() > 0; n++ {
		first, last, count := rest[0].Start&^below, rest[0].Start|below, 1
		for count < len(rest) && rest[count].Start <= last {
			count++
		}
		for i := first >> (64 - c.bits); i <= last>>(64-c.bits); i++ {
			wants = c.followShard(w, &c.shards[i], max(first, i<<(64-c.bits)), last, e, rest[:count], wants)
		}
		if rest = rest[count:]; n%subtreesPerPause == 0 {
			pause()
		}
	}
	return wants
}

// followShard patches a shard's trails from first to last, which are all in the subtree of some changes.
func (c *Cache) followShard(w *Workspace, s *shard, first, last uint64, e *Epoch, changes []top.Change, wants []Want) []Want {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, _ := c.find(s, first)
	for i := from; i < len(s.slots) && s.slots[i].start <= last; i++ {
		if s.slots[i].flags&outdated == 0 {
			w.want(s.record(&s.slots[i]))
		}
	}
	w.touch()
	var patched, lost uint64
	for i := from; i < len(s.slots) && s.slots[i].start <= last; i++ {
		t := &s.slots[i]
		if t.flags&outdated != 0 {
			continue
		}
		end := lastState(s.record(t))
		if end.entry() >= e.Entry { // it was fetched after this epoch
			continue
		}
		if t.idle == mostIdle || !w.makePatch(t.start, end.length(), e, changes) {
			if lost++; t.flags&wanted != 0 && t.idle < mostIdle {
				wants = append(wants, Want{Start: t.start, From: e.Entry, Added: never})
			}
			t.flags = t.flags&^wanted | outdated
			continue
		}
		if patched, t.idle = patched+1, t.idle+1; len(w.patch) <= int(t.spare)*grain {
			copy(s.records[int(t.at)*grain+int(t.size):], w.patch)
			t.size, t.spare = t.size+uint16(len(w.patch)), t.spare-uint8(len(w.patch)/grain)
			continue
		}
		start := t.start
		w.merged = append(append(w.merged[:0], s.record(t)...), w.patch...)
		c.store(s, start, w.prune(w.merged, start, e.Depth, e.Kept), t.usage)
		if at, found := c.find(s, start); found {
			i = at
		} else {
			i = at - 1
		}
	}
	c.patched.Add(patched)
	c.outdated.Add(lost)
	return wants
}

// makePatch sets w.patch to the state that follows a trail's last, which ends at some length. It reports
// false if a new leaf has landed on that end, or is under a sibling that the feed does not reach.
func (w *Workspace) makePatch(start uint64, length int, e *Epoch, changes []top.Change) bool {
	var (
		changed  uint64
		siblings [mostDepth]*kt.Hash
	)
	// Each round takes the leaves that part from the trail first. They are all under one sibling, at one end of the list.
	for len(changes) > 0 {
		low, high := &changes[0], &changes[len(changes)-1]
		leaf := low
		if high.Start^start > low.Start^start {
			leaf = high
		}
		fork := bits.LeadingZeros64(leaf.Start ^ start)
		if fork >= length || fork+1-e.Depth >= len(leaf.Hashes) {
			return false
		}
		changed, siblings[fork] = changed|1<<fork, &leaf.Hashes[fork+1-e.Depth]
		right := sort.Search(len(changes), func(i int) bool { return changes[i].Start>>(63-fork)&1 == 1 })
		if start>>(63-fork)&1 == 1 {
			changes = changes[right:]
		} else {
			changes = changes[:right]
		}
	}
	for w.patch = appendHeader(w.patch[:0], changed, e.Entry, length, sameEnd); changed != 0; changed &= changed - 1 {
		w.patch = append(w.patch, siblings[bits.TrailingZeros64(changed)][:]...)
	}
	return true
}
