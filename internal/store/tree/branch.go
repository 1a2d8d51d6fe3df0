package tree

import (
	"slices"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/stamped"
)

// branch is a node from a partition's root down to a shard's root. It has either a shard or two children.
// It never changes: the writer makes new branches, and readers keep those that they have.
type branch struct {
	node     int
	shard    *shard
	children [2]*branch
	values   series
}

// join returns the branch over some shards, which must cover its node in order. It must run under checked.Catch.
func join(node int, shards []*shard, plan *stamped.Plan) *branch {
	if len(shards) == 1 && shards[0].node == node {
		return &branch{node: node, shard: shards[0], values: shards[0].rootValues()}
	}
	right := slices.IndexFunc(shards, func(s *shard) bool { return s.node>>max(s.depth()-depthOf(node)-1, 0) != 2*node })
	checked.Require(right > 0, "the shards do not cover their partition")
	b := &branch{node: node, children: [2]*branch{join(2*node, shards[:right], plan), join(2*node+1, shards[right:], plan)}}
	b.values = plan.AppendJoined(nil, b.children[0].values, b.children[1].values)
	return b
}

// sideOf returns which child is above a deeper node.
func (b *branch) sideOf(node int) int { return node >> (depthOf(node) - depthOf(b.node) - 1) & 1 }

// find returns the branch that is a node, or else the one whose shard has the node.
func (b *branch) find(node int) *branch {
	for b.node != node && b.shard == nil {
		b = b.children[b.sideOf(node)]
	}
	return b
}

// with returns a copy in which one branch is replaced by another that has the same leaves.
func (b *branch) with(other *branch) *branch {
	if b.node == other.node {
		return other
	}
	next, side := *b, b.sideOf(other.node)
	next.children[side] = b.children[side].with(other)
	return &next
}

// shards yields the shards in order.
func (b *branch) shards(yield func(*shard) bool) { b.eachShard(yield) }

func (b *branch) eachShard(yield func(*shard) bool) bool {
	if b.shard != nil {
		return yield(b.shard)
	}
	return b.children[0].eachShard(yield) && b.children[1].eachShard(yield)
}

// close closes the files of a branch that no reader has.
func (b *branch) close() { closeAll(slices.Collect(b.shards)) }

// valuesAt returns the branch's values as a file with a horizon has them. The branch must keep the horizon's entries.
func (b *branch) valuesAt(h horizon) series {
	if h.size() == 0 {
		return nil
	}
	return series(nil).with(h, b.values.upTo(h.last())...)
}

// subtree returns a node at or below the branch, as it was at a kept entry.
func (b *branch) subtree(node int, entry stamp) epoch.Root {
	b = b.find(node)
	values, level := b.values.upTo(entry), depthOf(node)-depthOf(b.node)
	switch {
	case level > 0 && level > b.shard.levels:
		return b.shard.appendUnder(nil, within(node, level), entry, new(page)).Root(depthOf(node))
	case level > 0:
		values = b.shard.appendSeries(make(series, 0, 16), within(node, level), entry)
	}
	switch {
	case len(values) == 0:
		return epoch.Root{}
	case values[len(values)-1].Many:
		return epoch.Root{Population: 2, Hash: values[len(values)-1].Hash}
	}
	return epoch.Join(b.subtree(2*node, entry), b.subtree(2*node+1, entry)) // which finds the lone leaf
}

// appendLeaves appends copies of the leaves that an entry has under a node at or below the branch.
func (b *branch) appendLeaves(to []stamped.Leaf, node int, entry stamp) []stamped.Leaf {
	if b = b.find(node); b.shard == nil {
		return b.appendLeaves(b.appendLeaves(to, 2*node, entry), 2*node+1, entry)
	}
	if above := b.shard.pageDepth() - depthOf(node); above > 0 {
		host.Prefetch(b.shard.unfetched(node<<above&(b.shard.pages()-1), 1<<above))
	}
	for _, l := range b.shard.appendUnder(nil, within(node, depthOf(node)-b.shard.depth()), entry, new(page)) {
		to = append(to, *l)
	}
	return to
}
