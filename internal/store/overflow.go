package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/tree"
)

// OverflowFolder is where, in a replica's data folder, the node links its folder on a second volume.
const OverflowFolder = "overflow"

// ErrWrongOverflow reports a link that has come to lead elsewhere, or nowhere.
var ErrWrongOverflow = errors.New("this is not the second folder that the data was written with")

// Folder returns the disk of a replica's data folder, with its overflow folder if it has one.
func Folder(path string) host.Disk {
	return withOverflow(path, func(path string) host.Disk { return host.Dir(path) })
}

// ReadOnlyFolder is Folder for one that must not change.
func ReadOnlyFolder(path string) host.Disk {
	return withOverflow(path, func(path string) host.Disk { return host.ReadOnlyDir{Dir: host.Dir(path)} })
}

// TwoFolders is Folder for a data folder and an overflow folder that are open.
func TwoFolders(data, overflow host.Disk) host.Disk { return twoFolders{data, overflow} }

// withOverflow counts a link that leads nowhere, so that a missing volume stops the replica and starts no repair.
func withOverflow(path string, disk func(string) host.Disk) host.Disk {
	overflow := filepath.Join(path, OverflowFolder)
	if _, err := os.Lstat(overflow); errors.Is(err, fs.ErrNotExist) {
		return disk(path)
	}
	return twoFolders{disk(path), disk(overflow)}
}

// twoFolders is one Disk over two. Each new file of a shard goes to the second, unless the first has twice its room.
// Every other file is in the first, so every rename that commits something is within one folder. No name is in both.
type twoFolders [2]host.Disk

func isOfShard(name string) bool {
	p, ok := tree.PartitionOf(finishedName(name))
	return ok && finishedName(name) != PartitionFile(p)
}

// IsOnlyInFirstFolder reports whether a name is a store's, but not one that it looks for in its overflow folder.
func IsOnlyInFirstFolder(name string) bool { return IsFile(name) && !isOfShard(name) }

// home returns the index of the folder that has a file.
func (d twoFolders) home(name string) (int, error) {
	i, file, err := d.open(name)
	if err != nil {
		return 0, err
	}
	return i, file.Close()
}

func (d twoFolders) open(name string) (int, host.File, error) {
	file, err := d[0].Open(name)
	if !errors.Is(err, fs.ErrNotExist) || !isOfShard(name) {
		return 0, file, err
	}
	file, err = d[1].Open(name)
	return 1, file, err
}

// vacate durably removes from one folder a file whose name the other is about to use. No manifest lists such a file.
func (d twoFolders) vacate(i int, name string) error {
	if !isOfShard(name) {
		return nil
	}
	if err := remove(d[i], name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d twoFolders) Open(name string) (host.File, error) {
	_, file, err := d.open(name)
	return file, err
}

func (d twoFolders) Create(name string) (host.File, error) {
	first, second, err := d.free()
	i := 0
	if 2*second > first && isOfShard(name) {
		i = 1
	}
	if err = errors.Join(err, d.vacate(1-i, name)); err != nil {
		return nil, err
	}
	return d[i].Create(name)
}

func (d twoFolders) Rename(from, to string) error {
	i, err := d.home(from)
	if err == nil {
		err = d.vacate(1-i, to)
	}
	if err != nil {
		return err
	}
	return d[i].Rename(from, to)
}

// Remove looks in both folders, since an operator may have copied a file from one to the other.
func (d twoFolders) Remove(name string) error {
	err := d[0].Remove(name)
	if errors.Is(err, fs.ErrNotExist) && isOfShard(name) {
		return d[1].Remove(name)
	} else if err != nil {
		return err
	}
	return d.vacate(1, name)
}

func (d twoFolders) List() ([]string, error) {
	first, err := d[0].List()
	second, errSecond := d[1].List()
	names := append(first, slices.DeleteFunc(second, func(name string) bool { return !isOfShard(name) })...)
	slices.Sort(names)
	return slices.Compact(names), errors.Join(err, errSecond)
}

func (d twoFolders) Sync() error { return errors.Join(d[1].Sync(), d[0].Sync()) }

func (d twoFolders) free() (first, second int64, err error) {
	if first, err = d[0].Free(); err == nil {
		second, err = d[1].Free()
	}
	return first, second, err
}

// firstVolume returns the part of a replica's disk that every file but a shard's must fit in.
func firstVolume(disk host.Disk) host.Disk {
	if both, ok := disk.(twoFolders); ok {
		return both[0]
	}
	return disk
}

// Free returns the room for shards. It takes the folders to be on different volumes.
func (d twoFolders) Free() (int64, error) {
	first, second, err := d.free()
	return first + second, err
}

// ShouldMove implements tree.Volumes. A file moves only if Create would choose the other volume, and would not want it back afterwards.
func (d twoFolders) ShouldMove(name string, length int64) bool {
	home, errHome := d.home(name)
	first, second, err := d.free()
	switch {
	case errHome != nil || err != nil: // the sweep meets that failure too
		return false
	case home == 0:
		return second-2*length > 2*first
	}
	return first-2*length > 8*second
}
