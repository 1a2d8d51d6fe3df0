package store

import (
	"errors"
	"math/bits"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// PartitionSource is all of one partition, as of a size that is not zero.
type PartitionSource struct {
	Size kt.Size
	// Tabled, if it is set, is tree.TabledEntries at that size. It spares a running store the sweep that would add the tables.
	Tabled []kt.Position
	// These need only be about right. They decide how the files are cut.
	Leaves, Labels, Versions int
	ValueBytes               int64

	// NextLeaf gives the leaves in order of key, and then NextLabel the labels in order of hash.
	// Both end with nil. What either returns need hold only until it is next called.
	NextLeaf  func() (*stamped.Leaf, error)
	NextLabel func() (*record.Whole, error)

	// Want, if it is set, has the new files read back and checked as Check does. They must have this state.
	Want *epoch.State
}

// WritePartition durably writes a partition, in place of any files that it has, and returns its state.
// If it fails, the partition is whole or as it was. Different partitions may be written side by side.
func WritePartition(disk host.Disk, bits epoch.Bits, p epoch.Partition, from PartitionSource) (epoch.State, error) {
	if err := refuseStore(disk); err != nil {
		return epoch.State{}, err
	}
	return writePartition(host.OS{}, disk, bits, p, from)
}

func writePartition(h host.Host, disk host.Disk, bits epoch.Bits, p epoch.Partition, from PartitionSource) (_ epoch.State, err error) {
	stage := stage{disk}
	defer func() { err = errors.Join(err, stage.clear(p)) }()
	s, err := stage.shelf(h, Config{Bits: bits}.withDefaults(), p)
	if err != nil {
		return epoch.State{}, err
	}
	if err := s.writeSource(&from); err != nil {
		return epoch.State{}, err
	}
	c, err := s.openContent(p, []string{PartitionFile(p)})
	if err != nil {
		return epoch.State{}, err
	}
	defer c.close()
	if from.Want != nil {
		if _, err := c.verifyButForBlanks(); err != nil {
			return epoch.State{}, err
		} else if c.state() != *from.Want {
			return epoch.State{}, checked.Damaged("the leaves and records of partition %d do not add up to its state", p)
		}
	}
	return c.state(), stage.install(c)
}

// writeSource is write for a source that has yet to be encoded.
func (s *shelf) writeSource(from *PartitionSource) error {
	const rungBytes = 120
	perLabel, perValue := from.Versions/max(from.Labels, 1), from.ValueBytes/int64(max(from.Versions, 1))
	o := outline{
		size: from.Size, tabled: from.Tabled, leaves: from.Leaves, labels: from.Labels,
		frontBytes:   int64(from.Labels) * (perValue + int64(2*bits.Len(uint(perLabel))*rungBytes)),
		versionBytes: int64(max(from.Versions-from.Labels, 0)) * (perValue + rungBytes),
	}
	e := &encoder{PartitionSource: from}
	return s.write(o, e, func() record.Tally { return e.tally })
}

// encoder is the stream of a PartitionSource.
type encoder struct {
	*PartitionSource
	tally  record.Tally
	writer record.Writer
	whole  *record.Whole
	label  *tree.Update
}

func (e *encoder) nextLeaf() (*stamped.Leaf, error) {
	l, err := e.NextLeaf()
	if l != nil {
		e.tally.AddLeaf(&l.Key, kt.Position(l.Added))
	}
	return l, err
}

func (e *encoder) nextFront() (_ *item, err error) {
	if e.whole, err = e.NextLabel(); e.whole == nil || err != nil {
		return nil, err
	}
	if e.label, err = e.writer.Encode(e.whole, &e.tally, func([]byte) {}); err != nil {
		return nil, err
	}
	return &item{true, e.whole.Hash, e.label.Front}, nil
}

func (e *encoder) eachRecord(add func([]byte)) error {
	if e.whole.Earlier != nil { // the front goes first and depends on every version, so a long history is read twice
		if _, err := new(record.Writer).Encode(e.whole, new(record.Tally), add); err != nil {
			return err
		}
	}
	for _, record := range e.label.Records {
		add(record)
	}
	return nil
}

// PartitionRoots is Store.Roots for a partition that WritePartition has written.
func PartitionRoots(disk host.Disk, bits epoch.Bits, p epoch.Partition, entries []kt.Position, visit func(i int, root epoch.Root)) error {
	s := &shelf{host: host.OS{}, disk: disk, config: Config{Bits: bits}.withDefaults()}
	c, err := s.openContent(p, []string{PartitionFile(p)})
	if err != nil {
		return err
	}
	defer c.close()
	return c.tree.Roots(entries, visit)
}
