package tree

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/store/checked"
)

// Check is Tree.Check. It opens one shard at a time, by the names in the manifest, and lets go of a shard as soon as
// a Draft replaces it. So a slow check keeps neither heap nor erased values, and it notices a file that is missing.
func (s *Single) Check(pace checked.Pace) error {
	for i, more := 0, true; more; i++ {
		var err error
		if more, err = s.checkShard(i, pace); errors.Is(err, ErrBadLeaf) || errors.Is(err, ErrAbsent) {
			err = checked.Damaged("%v", err)
		}
		if err != nil && !errors.Is(err, errSwept) {
			return s.partition.blame(err)
		}
	}
	return nil
}

var errSwept = errors.New("the shard was swept")

// checkShard checks the i-th shard, and reports whether there is one.
func (s *Single) checkShard(i int, pace checked.Pace) (bool, error) {
	found, name, err := s.reopenShard(i)
	if found == nil {
		return false, err
	}
	defer found.close()
	whileInUse := func(bytes int) error {
		if bytes > 0 && !s.uses(name) {
			return errSwept
		}
		return pace(bytes)
	}
	return true, work(func(w *workspace) error {
		if leaves, ok := found.(*shard); ok {
			if err := leaves.checkHot(whileInUse); err != nil {
				return err
			}
			return cmp.Or(leaves.checkTable(whileInUse), w.checkTail(leaves, whileInUse))
		}
		return found.(*frontShard).check(whileInUse)
	})
}

// uses reports whether one of the partition's shards has a hot file of some name.
func (s *Single) uses(name string) bool {
	for shard := range s.partition.root.Load().shards {
		if hotName(s.partition.index, shard.number) == name {
			return true
		}
	}
	return slices.ContainsFunc(*s.partition.fronts.Load(), func(shard *frontShard) bool { return hotName(s.partition.index, shard.number) == name })
}

// reopenShard returns the i-th shard that the manifest lists, or nil, and the name of its hot file.
func (s *Single) reopenShard(i int) (part, string, error) {
	p := s.partition
	_ = p.saving.Take(context.Background(), host.Forever) // it cannot fail
	defer p.saving.Release()
	if err := s.tree.Err(); err != nil {
		return nil, "", err
	}
	m, err := readManifest(p.disk, s.tree.config.Bits, p.index)
	if err != nil || i >= len(m.shards)+len(m.fronts) {
		return nil, "", err
	}
	if i >= len(m.shards) {
		fronts, err := openFronts(p.disk, p.index, m.fronts[i-len(m.shards):][:1])
		if err != nil {
			return nil, "", err
		}
		return fronts[0], hotName(p.index, fronts[0].number), nil
	}
	leaves := new(shard)
	if err := guard(func() error { return leaves.open(p.disk, p.index, &m.shards[i]) }); err != nil {
		leaves.close()
		return nil, "", err
	}
	return leaves, hotName(p.index, leaves.number), nil
}
