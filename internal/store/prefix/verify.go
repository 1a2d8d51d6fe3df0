package prefix

import (
	"sort"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
)

// Verify shows visit every leaf, and checks every stored count and span against the leaves.
func (t *Tree) Verify(visit func(key *kt.SearchKey, added kt.Position)) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	t.replay(&t.root, visit)
}

// replay computes every span of n from its leaves alone, and checks what is stored against them.
func (v *view) replay(n *node, visit func(*kt.SearchKey, kt.Position)) []span {
	spans := []span{{until: n.first}}
	computed := node{first: never, second: never}
	switch {
	case n.count == 1:
		leaves := v.leavesOf(n)
		computed.hold(leaves)
		stored := leaves.take()
		leaf := leafOf(stored)
		visit(keyOf(stored), kt.Position(n.first))
		spans = append(spans, span{n.first, never, leaf.Value()})
	case n.count > 1:
		var children [2]node
		v.split(n, &children)
		computed.join(&children)
		checked.Require(computed.count == n.count, "a node miscounts its leaves")
		spans = joinAll(v.replay(&children[0], visit), v.replay(&children[1], visit), n.second)
	}
	checked.Require(computed.first == n.first && computed.second == n.second, "a node misdates its leaves")
	v.checkSpans(n, spans)
	return spans
}

// joinAll returns all the spans of a node, given its children's and the stamp of its second leaf.
func joinAll(left, right []span, second stamp) []span {
	joined := make([]span, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		l, r := &left[0], &right[0]
		var s span
		s.join(l, r)
		if s.from < second {
			s.hash = l.hash
			if l.hash == (kt.Hash{}) {
				s.hash = r.hash
			}
		}
		joined = append(joined, s)
		if l.until == s.until {
			left = left[1:]
		}
		if r.until == s.until {
			right = right[1:]
		}
	}
	return joined
}

func (v *view) checkSpans(n *node, all []span) {
	var s span
	check := func() {
		i := sort.Search(len(all), func(i int) bool { return s.from < all[i].until })
		checked.Require(i < len(all) && all[i] == s, "a stored hash does not match the leaves")
	}
	for spans := n.spans; len(spans) > 0; spans = spans[spanSize:] {
		s.decode(checked.Cut(spans, 0, spanSize))
		check()
	}
	if !n.mayHaveHistory() {
		return
	}
	for _, id := range [...]historyID{n.history(complete), n.history(checkpoints)} {
		for h := range v.stretches(id, 0) {
			for i := range h.len() {
				h.read(&s, i)
				check()
			}
		}
	}
}
