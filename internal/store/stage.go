package store

import (
	"slices"
	"strings"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/tree"
)

// stage is where a partition is written before it has passed its check. It is the same folder, under names that count as unfinished.
type stage struct{ host.Disk }

const stagedSuffix = ".copy" + checked.Unfinished

func staged(name string) string { return name + stagedSuffix }

func (s stage) Open(name string) (host.File, error)   { return s.Disk.Open(staged(name)) }
func (s stage) Create(name string) (host.File, error) { return s.Disk.Create(staged(name)) }
func (s stage) Rename(from, to string) error          { return s.Disk.Rename(staged(from), staged(to)) }
func (s stage) Remove(name string) error              { return s.Disk.Remove(staged(name)) }

func (s stage) List() (own []string, _ error) {
	names, err := s.Disk.List()
	for _, name := range names {
		if name, ok := strings.CutSuffix(name, stagedSuffix); ok {
			own = append(own, name)
		}
	}
	slices.Sort(own)
	return own, err
}

// clear removes a partition's files from the stage.
func (s stage) clear(p epoch.Partition) error {
	names, err := s.List()
	if files := PartitionFiles(p, names); err == nil && len(files) > 0 {
		return remove(s, files...)
	}
	return err
}

// shelf returns an empty shelf for one partition on the stage. Its files get numbers that the folder's own do not have.
func (s stage) shelf(h host.Host, config Config, p epoch.Partition) (*shelf, error) {
	names, err := ownFiles(s.Disk)
	config.Cache /= int64(max(config.Range.Len(), 1))
	config.Range = p.Range()
	return &shelf{host: h, disk: s, config: config, firstFile: tree.FreeNumber(p, PartitionFiles(p, names))}, err
}

// install moves a saved partition off the stage, in place of any that the folder has. Only the manifests have the same name, so
// that rename commits it: before it the new files are litter, and after it the old ones.
func (s stage) install(c *content) error {
	names, err := ownFiles(s.Disk)
	files, manifest := c.tree.Files(), PartitionFile(c.partition)
	if err != nil || len(files) == 0 {
		return err
	}
	for _, step := range [][]string{slices.DeleteFunc(slices.Clone(files), func(name string) bool { return name == manifest }), {manifest}} {
		for _, name := range step {
			if err := s.Disk.Rename(staged(name), name); err != nil {
				return err
			}
		}
		if err := s.Sync(); err != nil {
			return err
		}
	}
	return remove(s.Disk, slices.DeleteFunc(PartitionFiles(c.partition, names), func(name string) bool { return slices.Contains(files, name) })...)
}
