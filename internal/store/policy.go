package store

import (
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/tree"
)

// A save brings a partition's files up to a head. It appends most changes to tails, which lets the journal go but frees
// no memory. Memory is freed by a sweep, which is a save that also rewrites a shard.

// plan is a save that is due.
type plan struct {
	*content
	sweep tree.Sweep
}

// mostCrowding is the tree.Single.Crowding at which an epoch waits for a sweep, since applying it would cost more than that.
const mostCrowding = 8

// mostUnsaved bounds the changes, in bytes of tails, that a restart must apply again. They are some 100,000 writes, or a few seconds' work.
const mostUnsaved = 96 << 20

// due returns the saves for the upkeep to do next. The rest of the budget is for the epochs that arrive meanwhile.
func (s *shelf) due() []plan {
	if sweeps := s.sweeps(s.config.Budget*3/4, 1); len(sweeps) > 0 {
		return sweeps
	}
	var total, most int64
	for _, c := range s.partitions {
		total, most = total+c.unsaved.bytes, max(most, c.unsaved.bytes)
	}
	return s.some(func(c *content) bool {
		return total > cmp.Or(s.config.mostUnsaved, mostUnsaved) && c.unsaved.bytes == most
	})
}

// overdue returns the sweeps that the next epoch must wait for.
func (s *shelf) overdue() []plan { return s.sweeps(s.config.Budget, mostCrowding) }

// sweeps returns those to do next so as to bring memory and crowding within limits.
func (s *shelf) sweeps(memory int64, crowding float64) []plan {
	if s.memory() > memory {
		return s.greatest((*tree.Single).Fullness, 0, tree.SweepFullest)
	}
	return s.greatest((*tree.Single).Crowding, crowding, tree.SweepDue)
}

// greatest plans for the partitions that have the most of some measure, and more than a limit. They are at most as many as can be saved at once.
func (s *shelf) greatest(measure func(*tree.Single) float64, limit float64, sweep tree.Sweep) (plans []plan) {
	type measured struct {
		*content
		value float64
	}
	var over []measured
	for _, c := range s.partitions {
		if value := measure(c.tree); value > limit {
			over = append(over, measured{c, value})
		}
	}
	slices.SortStableFunc(over, func(a, b measured) int { return cmp.Compare(b.value, a.value) })
	for _, m := range over[:min(len(over), s.savers())] {
		plans = append(plans, plan{m.content, sweep})
	}
	return plans
}

// some returns saves for as many of the partitions that pass a test as can be saved at once.
func (s *shelf) some(test func(*content) bool) (plans []plan) {
	for _, c := range s.partitions {
		if len(plans) < s.savers() && test(c) {
			plans = append(plans, plan{c, tree.SweepDue})
		}
	}
	return plans
}

// savers is how many saves run at once. They leave cores free for epochs and readers.
func (s *shelf) savers() int { return max(s.config.Workers/2, 1) }

// hashingMemory is about the heap that writing or checking a shard takes for each of its leaves, of which it has up to fullShard.
const hashingMemory, fullShard = 256, 1 << 20

// hashers returns how many partitions, of at most some tasks, the budget lets a store write or check at once. The head may be nil.
func (c Config) hashers(head *epoch.Head, tasks int) int {
	if head == nil {
		return tasks
	}
	leaves := min(head.Census().Versions>>c.Bits+1, fullShard)
	return int(min(max(c.Budget/int64(leaves*hashingMemory), 1), int64(tasks)))
}
