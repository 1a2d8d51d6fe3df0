package store

import (
	"errors"
	"fmt"
	"math"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/labels"
	"keyferry.example/keyferry/internal/store/prefix"
	"keyferry.example/keyferry/kt"
)

// content is one partition: its layers, and the changes since.
type content struct {
	bits      epoch.Bits
	partition epoch.Partition
	layers    []*layer // from the base up
	litter    []string // the files of deltas that a crash left behind
	tree      *prefix.Tree
	labels    *labels.Table
	users     users // the last one releases the layers

	// The rest is the writer's.
	root     epoch.Root
	tally    labels.Tally
	unmerged kt.Position // the first entry whose changes the layers lack, or allMerged
	erases   bool        // whether those changes erase anything
}

const allMerged = kt.Position(math.MaxUint64)

func newContent(bits epoch.Bits, p epoch.Partition) *content {
	c := &content{bits: bits, partition: p, tree: prefix.New(int(bits)), labels: labels.New(bits), unmerged: allMerged}
	c.users.Store(1)
	return c
}

// blame names the partition in a report of damage.
func (c *content) blame(err *error) {
	if errors.Is(*err, ErrDamaged) {
		*err = fmt.Errorf("partition %d: %w", c.partition, *err)
	}
}

func (c *content) state() epoch.State {
	return epoch.State{Root: c.root, Digest: kt.Hash(c.tally.Digest), Census: c.tally.Census}
}

func (c *content) memory() int64 { return c.tree.Memory() + c.labels.Memory() }

func (c *content) release() {
	if c.users.leave() {
		for _, l := range c.layers {
			l.release()
		}
	}
}

func isEmpty(s *epoch.Slice) bool { return len(s.Writes) == 0 && len(s.Leaves) == 0 }

// apply makes the changes of one entry. If it fails, it may have made some of them.
func (c *content) apply(entry kt.Position, s *epoch.Slice) (err error) {
	defer c.blame(&err)
	defer checked.Catch(checked.Watch(), &err)
	if err := c.admit(entry, s); err != nil {
		return err
	}
	c.unmerged = min(c.unmerged, entry)
	for i := range s.Writes {
		c.erases = c.erases || s.Writes[i].Kind == epoch.Erase
		if err := c.labels.Apply(entry, &s.Writes[i], &c.tally); err != nil {
			return diverged("epoch %d, partition %d: %v", entry, c.partition, err)
		}
	}
	if err := c.tree.Insert(entry, s.Leaves); err != nil {
		return diverged("epoch %d, partition %d: %v", entry, c.partition, err)
	}
	for i := range s.Leaves {
		c.tally.AddLeaf(&s.Leaves[i].Key, entry)
	}
	c.root = c.tree.Root(entry)
	return nil
}

// prefetch starts the reads that applying a slice needs. A page fault holds up a processor until
// the disk answers, so one at a time they would set the pace. It does not ask what is cached, which
// depends on all else that the machine runs.
func (c *content) prefetch(s *epoch.Slice) (err error) {
	defer c.blame(&err)
	defer checked.Catch(checked.Watch(), &err)
	c.labels.Prefetch(s.Writes)
	c.tree.Prefetch(s.Leaves)
	return nil
}

func (c *content) admit(entry kt.Position, s *epoch.Slice) error {
	ok := true
	for i := range s.Writes {
		ok = ok && c.bits.OfLabel(s.Writes[i].Hash) == c.partition
	}
	for i := range s.Leaves {
		ok = ok && c.bits.OfKey(&s.Leaves[i].Key) == c.partition
	}
	if !ok {
		return diverged("epoch %d gives partition %d something of another's", entry, c.partition)
	}
	return nil
}

// verify recomputes the partition's state, and every hash that it stores, from its leaves and
// records. No write may be under way.
func (c *content) verify() error {
	blanks, err := c.verifyButForBlanks()
	if err == nil && len(blanks) > 0 {
		err = ErrBlanks
		c.blame(&err)
	}
	return err
}

func (c *content) verifyButForBlanks() (blanks []Blank, err error) {
	if err := scrubLayers(c.layers, checked.Unpaced); err != nil {
		return nil, err
	}
	defer c.blame(&err)
	defer checked.Catch(checked.Watch(), &err)
	var tally labels.Tally
	c.tree.Verify(tally.AddLeaf)
	blanks = c.labels.Verify(&tally)
	if tally != c.tally || c.tree.Root(prefix.MaxSize.Last()) != c.root {
		return nil, checked.Damaged("its records and leaves do not add up to its state")
	}
	return blanks, nil
}
