package tree

import (
	"cmp"
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// VersionSource shows add the records of a label's earlier versions, from version 0 on. It is asked for labels in order of
// hash. It must have every record and every erasure up to a size, and may have later ones that a signed head covers.
type VersionSource func(hash epoch.LabelHash, size kt.Size, add func(record []byte)) error

// HasVersions reports whether a partition has fronts, and the records of all their earlier versions.
func (t *Tree) HasVersions(index epoch.Partition) bool {
	p := &t.partitions[index-t.config.Range.First]
	return len(*p.fronts.Load()) > 0 && p.incomplete() == nil
}

// incomplete returns the first shard of fronts that may lack records, or nil.
func (p *partition) incomplete() *frontShard {
	for _, s := range *p.fronts.Load() {
		if !s.complete {
			return s
		}
	}
	return nil
}

// sourceError is the failure of a VersionSource, which does no harm to the tree.
type sourceError struct{ error }

// Backfill durably gives a partition the records of the versions that were superseded before it was built. It may run
// beside any other use of the tree, once for each partition. If the source fails, the shards that are done stay so.
// The partition is neither swept nor saved while the source is read for one shard.
func (t *Tree) Backfill(index epoch.Partition, source VersionSource) error {
	if err := t.holds(index); err != nil {
		return err
	}
	p := &t.partitions[index-t.config.Range.First]
	p.filling.Store(true)
	defer t.changed.Fire()
	defer p.filling.Store(false)
	for s := p.incomplete(); s != nil; s = p.incomplete() {
		if t.Size() < t.Settled() {
			return ErrNotKept
		}
		if err := t.saveWith(p, rewriting{part: s, source: source}); err != nil {
			return err
		}
	}
	return nil
}

// versionsPerFrontByte is how many bytes of versions count as one of fronts, towards the length at which a shard splits.
// A sweep rewrites only the fronts, but an erasure rewrites both.
const versionsPerFrontByte = 16

// rewriteFronts writes the files that replace a shard of fronts, and puts them to use. The old files stay on the disk.
func (t *Tree) rewriteFronts(p *partition, b *builder, old *frontShard, source VersionSource) error {
	size, first, withholdings := b.entries.size(), len(b.fronts), old.withheldBy(b.entries.size())
	all := old.under(old.node, size)
	fronts, length := sourceOf(all)
	versions := &versionSweep{tree: t, old: old, rest: all, size: size, source: source, purges: withholdings > 0 || old.hasErasure(size)}
	if err := b.addFronts(old.node, len(all), length+old.versionsLength/versionsPerFrontByte, fronts, versions); err != nil {
		return err
	}
	next, err := openFronts(p.disk, p.index, b.fronts[first:])
	if err != nil {
		return err
	}
	defer t.replaced(p, old)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, f := range old.fresh[len(old.freshBelow(size)):] {
		next[labelNode(f.hash, depthOf(next[0].node))-next[0].node].add(f)
	}
	for _, s := range next {
		s.withholdings.Store(old.withholdings.Load() - withholdings)
		t.count(s, 1)
	}
	t.count(old, -1)
	p.fronts.Store(new(slices.Replace(slices.Clone(*p.fronts.Load()), first, first+1, next...)))
	return nil
}

// versionSweep carries a shard's earlier versions into the shards that replace it. It must run under checked.Catch.
type versionSweep struct {
	asked  bool // the disk has been asked for the whole of the old file
	tree   *Tree
	old    *frontShard
	rest   []freshFront // the labels that have yet to be added
	size   kt.Size
	source VersionSource // nil unless this is a backfill
	purges bool          // the old file has erased values

	extends bool // the old file stays, and gains the fresh records
	label   labelVersions
	out     versionWriter
}

// open starts the file of one new shard, or goes on with the old shard's.
func (c *versionSweep) open(b *builder, l *frontListing) (err error) {
	l.complete, l.versionsNumber = c.old.complete || c.source != nil, l.number
	c.extends = l.node == c.old.node && c.source == nil && !c.purges && c.old.versionsLength > 0 &&
		!b.shouldMove(versionsName(b.partition, c.old.versionsNumber), c.old.versionsLength)
	if c.extends {
		l.versionsNumber, l.versionsLength = c.old.versionsNumber, c.old.versionsLength
	} else if !c.asked {
		host.Prefetch(c.old.versions.mapped)
		c.asked = true
	}
	c.out.salt = l.versionsListing().salt()
	c.out.coldWriter, err = newColdWriter(b.disk, versionsName(b.partition, l.versionsNumber), l.versionsListing().header(versionsFormat), l.versionsLength, b.config.Pace)
	return err
}

// add writes what the file lacks of a label, and returns the label's new index.
func (c *versionSweep) add(hash epoch.LabelHash) (index []byte, _ error) {
	if c.extends {
		next := &c.rest[0]
		if c.rest = c.rest[1:]; next.isStored { // as most are, and their records stay where they were
			return next.versions, nil
		}
	}
	label, out := &c.label, &c.out
	label.loadSettled(c.tree, c.old, hash, c.size, c.size)
	if out.start(hash, versionIndex{}); c.extends {
		out.start(hash, label.stored)
	}
	if c.source != nil {
		if err := c.addSourced(hash); err != nil {
			return nil, sourceError{err}
		}
	}
	for end := label.end(); out.count < end; {
		out.push(label.record(out.count))
	}
	return out.index(), out.err
}

var errLongRecord = errors.New("a version's record is too long")

func (c *versionSweep) addSourced(hash epoch.LabelHash) error {
	var refusal error
	err := c.source(hash, c.size, func(record []byte) {
		if c.out.count < c.label.erased {
			record = c.label.redact(c.label.front, c.out.count, record)
		}
		if len(record) > MostRecordBytes {
			refusal = errLongRecord
		}
		c.out.push(record, true)
	})
	return cmp.Or(err, refusal)
}
