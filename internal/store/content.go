package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// content is one partition: its files, and the changes since. Readers use only its tree.
type content struct {
	bits      epoch.Bits
	partition epoch.Partition
	tree      *tree.Single
	pace      checked.Pace  // of verifying and lending
	dropped   atomic.Bool   // the store has given it up, so no failure of it is the store's
	joined    kt.Size       // the store's journal has had it in every epoch from this size on
	scratch   *host.Scratch // has the files, if they were converted only to be read

	// The rest is the writer's.
	root    epoch.Root
	tally   record.Tally
	size    kt.Size  // that the files are as of, or zero if there are none
	litter  []string // the files that its manifest did not list when it was opened
	failure error    // of the last epoch to change it

	unsaved   changes // that the files lack
	undrafted changes // that the last draft lacks
}

// changes describes what some epochs have done to a partition.
type changes struct {
	first kt.Position // the first entry to change it, or allSaved
	bytes int64       // that tails would take
}

const allSaved = kt.Position(math.MaxUint64)

// note records that an entry has changed the partition.
func (c *content) note(entry kt.Position, bytes int) {
	for _, since := range []*changes{&c.unsaved, &c.undrafted} {
		since.first, since.bytes = min(since.first, entry), since.bytes+int64(bytes)
	}
}

// A partition's manifest has a note with this format and the tally. A lookup server's note is of another kind.
const tallyFormat checked.Format = "KFTALLY\x01"

func encodeTally(t record.Tally) []byte { return wire.Append([]byte(tallyFormat), &t) }

// treeConfig gives each partition an equal share of the cache.
func (c Config) treeConfig() tree.Config {
	return tree.Config{Bits: c.Bits, Cache: c.Cache / int64(max(c.Range.Len(), 1)), Redact: record.Redact, Pace: c.Pace, SmallShards: c.smallShards}
}

// openContent opens a partition, given the folder's files in order. One with no manifest is empty, and a head shows
// whether that is right. It changes nothing on the disk.
func (s *shelf) openContent(p epoch.Partition, names []string) (_ *content, err error) {
	c := &content{bits: s.config.Bits, partition: p, pace: s.config.pace(), unsaved: changes{first: allSaved}, undrafted: changes{first: allSaved}}
	files := PartitionFiles(p, names)
	switch {
	case slices.Contains(files, PartitionFile(p)):
		if c.tree, err = tree.OpenSingle(s.host, s.disk, s.config.treeConfig(), p); errors.Is(err, tree.ErrAbsent) {
			return nil, checked.Damaged("%s is missing", PartitionFile(p))
		} else if err != nil {
			return nil, err
		}
		if err := c.loadState(); err != nil {
			c.close()
			return nil, err
		}
	case isUnconverted(p, names):
		return s.openUnconverted(p, names)
	default:
		if c.tree, err = tree.EmptySingle(s.host, s.disk, s.config.treeConfig(), p, max(s.firstFile, tree.FreeNumber(p, files))); err != nil {
			return nil, err
		}
	}
	listed := c.tree.Files()
	c.litter = slices.DeleteFunc(files, func(name string) bool { return slices.Contains(listed, name) })
	return c, nil
}

func (c *content) loadState() (err error) {
	var note []byte
	c.size, note = c.tree.Saved()
	if err := tallyFormat.Check(PartitionFile(c.partition), note); err != nil {
		return err
	}
	if wire.Parse(note[len(tallyFormat):], &c.tally) != nil {
		return checked.Damaged("%s is malformed", PartitionFile(c.partition))
	}
	c.root, err = c.tree.Root()
	return err
}

// close leaves the files open for reads that are under way, unless they are scratch files.
func (c *content) close() {
	if c.tree.Close(); c.scratch != nil {
		c.scratch.Close()
	}
}

// blame names the partition in a report of damage, unless the tree has done so.
func (c *content) blame(err *error) {
	if errors.Is(*err, ErrDamaged) && tree.Damaged(*err) == nil {
		*err = fmt.Errorf("partition %d: %w", c.partition, *err)
	}
}

func (c *content) state() epoch.State {
	return epoch.State{Root: c.root, Digest: kt.Hash(c.tally.Digest), Census: c.tally.Census}
}

func isEmpty(s *epoch.Slice) bool { return len(s.Writes) == 0 && len(s.Leaves) == 0 }

// prefetch has the disk start to read what apply will.
func (c *content) prefetch(entry kt.Position, s *epoch.Slice) error {
	if err := c.admit(entry, s); err != nil {
		return err
	}
	return errors.Join(c.tree.Prefetch(s.Writes), c.tree.PrefetchLeaves(s.Leaves))
}

// apply makes the changes of one entry. If it fails, it may have made some of them.
func (c *content) apply(entry kt.Position, s *epoch.Slice) error {
	if err := c.admit(entry, s); err != nil {
		return err
	}
	c.note(entry, len(s.Leaves)*tree.LeafTailBytes)
	err := c.applyWrites(entry, s.Writes)
	if err == nil {
		err = c.tree.Insert(entry, s.Leaves)
	}
	if err != nil {
		return fmt.Errorf("epoch %d, partition %d: %w", entry, c.partition, classify(err))
	}
	for i := range s.Leaves {
		c.tally.AddLeaf(&s.Leaves[i].Key, entry)
	}
	c.root, err = c.tree.Root()
	return err
}

// classify gives a partition's failure the kind that decides what becomes of the store. A tree repeats its first
// failure to all its users, so a reader or a save may report one of the writer's.
func classify(err error) error {
	switch {
	case errors.Is(err, record.ErrMisfit), errors.Is(err, tree.ErrBadFront), errors.Is(err, tree.ErrBadLeaf):
		return diverged("%v", err)
	case errors.Is(err, tree.ErrClosed):
		return ErrClosed
	}
	return err
}

// desk is the memory in which one task applies writes.
type desk struct {
	before record.Record
	writer record.Writer
}

var desks = sync.Pool{New: func() any { return new(desk) }}

func (c *content) applyWrites(entry kt.Position, writes []epoch.Write) (err error) {
	if err := c.tree.Prefetch(writes); err != nil {
		return err
	}
	d := desks.Get().(*desk)
	defer func() { d.before.Close(); desks.Put(d) }()
	defer c.blame(&err)
	defer checked.Catch(checked.Watch(), &err)
	for i := range writes {
		d.before.Close()
		if err := c.tree.Label(writes[i].Hash, &d.before.Stored); err != nil {
			return err
		}
		d.before.Load(tree.MaxSize)
		update, err := d.writer.Follow(&d.before, entry, &writes[i], &c.tally)
		if err != nil {
			return err
		} else if update == nil {
			continue
		}
		bytes, err := c.tree.Put(entry, update)
		if err != nil {
			return err
		}
		c.note(entry, bytes)
	}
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
	found, err := c.verifyButForBlanks()
	if err == nil && len(found.Blanks) > 0 {
		err = ErrBlanks
		c.blame(&err)
	}
	return err
}

func (c *content) verifyButForBlanks() (found record.Findings, err error) {
	defer c.blame(&err)
	if err := c.tree.Check(c.pace); err != nil {
		return found, err
	}
	step := c.shortSteps()
	err = c.tree.EachLeaf(firstKey(c.bits, c.partition), tree.MaxSize, func(l *stamped.Leaf) bool {
		found.Tally.AddLeaf(&l.Key, kt.Position(l.Added))
		step()
		return true
	})
	if err != nil {
		return found, err
	}
	var r record.Record
	var previous *epoch.LabelHash
	first, last := HashesOf(c.bits, c.partition, 0, epoch.EndRank)
	err = c.scan(first, last, tree.MaxSize, &r, func(hash epoch.LabelHash) bool {
		checked.Require(previous == nil || previous.Compare(hash) < 0, "its labels are out of order")
		r.Stored.ExpectAllRecords()
		r.Verify(&hash, &found)
		previous = &hash
		c.giveWay()
		return true
	})
	if err == nil && found.Tally != c.tally {
		err = checked.Damaged("its records and leaves do not add up to its state")
	}
	return found, err
}

// giveWay lets requests go first, in work that cannot stop part way.
func (c *content) giveWay() { _ = c.pace(0) }

// shortSteps returns a giveWay for steps that take less time than its look at the clock, such as reading a leaf.
func (c *content) shortSteps() (step func()) {
	steps := 0
	return func() {
		if steps++; steps%16 == 0 {
			c.giveWay()
		}
	}
}

// scan sets r to each label, with a hash from first to last, that had a version at a size, and calls visit until that returns false.
func (c *content) scan(first, last epoch.LabelHash, size kt.Size, r *record.Record, visit func(epoch.LabelHash) bool) error {
	defer r.Close()
	return c.tree.EachLabel(first, last, &r.Stored, func(hash epoch.LabelHash) bool {
		r.Load(size)
		return r.Count == 0 || visit(hash)
	})
}
