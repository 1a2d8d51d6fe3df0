package store

import (
	"errors"
	"fmt"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
	"keyferry.example/keyferry/internal/store/prefix"
	"keyferry.example/keyferry/kt"
)

// PartitionBuilder makes one partition's base from all of its history, in memory, with the code
// that applies and merges live epochs. Builders share nothing, so any number may run at once.
type PartitionBuilder struct {
	content *content
	size    kt.Size // just past the last entry added
}

// NewPartitionBuilder starts an empty partition.
func NewPartitionBuilder(bits epoch.Bits, p epoch.Partition) *PartitionBuilder {
	return &PartitionBuilder{content: newContent(bits, p)}
}

// Add applies what one entry adds, and returns the partition's root after it. Entries must ascend,
// and those that add nothing may be left out. It keeps nothing of the slice.
func (b *PartitionBuilder) Add(entry kt.Position, slice *epoch.Slice) (epoch.Root, error) {
	if kt.Size(entry) < b.size || kt.Size(entry) >= prefix.MaxSize {
		return epoch.Root{}, fmt.Errorf("entry %d is out of order or out of range", entry)
	}
	b.size = entry.Size()
	err := b.content.apply(entry, slice)
	return b.content.root, err
}

// State returns the partition's state so far.
func (b *PartitionBuilder) State() epoch.State { return b.content.state() }

// Finish writes the PartitionFile for a log of the given size. The file never changes, and does
// not depend on the replica, so replicas may share it by a hard link.
func (b *PartitionBuilder) Finish(disk host.Disk, size kt.Size) (epoch.State, error) {
	if size < b.size {
		return epoch.State{}, fmt.Errorf("the partition has entry %d, which is beyond size %d", b.size.Last(), size)
	}
	if err := refuseStore(disk); err != nil {
		return epoch.State{}, err
	}
	return b.State(), b.content.draft(size, 0).write(disk)
}

// refuseStore keeps a builder away from a log that may be serving.
func refuseStore(disk host.Disk) error {
	names, err := disk.List()
	if slices.Contains(names, manifestFile) {
		return errors.New("the folder already holds a replica's store: build in an empty one")
	}
	return err
}

// LogBuilder writes the LogFile, an entry at a time. Replicas append to it, so each needs its own.
type LogBuilder = logfile.Builder

// NewLogBuilder starts an empty log.
func NewLogBuilder(disk host.Disk) (*LogBuilder, error) {
	if err := refuseStore(disk); err != nil {
		return nil, err
	}
	out, err := checked.Create(disk, LogFile)
	if err != nil {
		return nil, err
	}
	return logfile.NewBuilder(out), nil
}

// FinishBuild makes a store of a folder that has the LogFile, and the PartitionFile of each
// partition of the range that is not empty, if they agree with the head. Until then Open refuses
// the folder.
func FinishBuild(disk host.Disk, config Config, head *epoch.Head) error {
	if err := refuseStore(disk); err != nil {
		return err
	}
	if err := journal.Restart(disk, head, nil); err != nil {
		return err
	}
	names, err := ownFiles(disk)
	if err != nil {
		return err
	}
	s, err := load(host.OS{}, disk, config, names, false)
	if err != nil {
		return err
	}
	if err := s.Close(); err != nil {
		return err
	}
	return writeManifest(disk, config)
}
