package store

import (
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/journal"
	"keyferry.example/keyferry/internal/store/logfile"
)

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

// FinishBuild makes a store of a folder that has the LogFile, and the files of each
// partition of the range that is not empty, if they agree with the head. Until then Open refuses
// the folder.
func FinishBuild(disk host.Disk, config Config, head *epoch.Head) error {
	return finishBuild(disk, config, head, config.Range)
}

// FinishPartialBuild is FinishBuild for a folder that lacks some of those files. Only OpenSurvivor can open the store.
func FinishPartialBuild(disk host.Disk, config Config, head *epoch.Head) error {
	return finishBuild(disk, config, head, epoch.Range{})
}

// checkedAtOnce is how many partitions of a new store are open at once, since each takes several descriptors.
const checkedAtOnce = 16

func finishBuild(disk host.Disk, config Config, head *epoch.Head, toCheck epoch.Range) error {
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
	for first, part := toCheck.First, config; first < toCheck.End; first += checkedAtOnce {
		part.Range = epoch.Range{First: first, End: min(first+checkedAtOnce, toCheck.End)}
		s, err := load(host.OS{}, disk, part, names, false)
		if err != nil {
			return err
		}
		if err := s.Close(); err != nil {
			return err
		}
	}
	return writeManifest(disk, config)
}
