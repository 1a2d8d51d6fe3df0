package tree

import "keyferry.example/keyferry/internal/store/stamped"

// nodeValue is one of a shard's nodes, with the value that it is about to take.
type nodeValue struct {
	node int
	stamped.Change
}

// nodesTogether is about how many nodes of a level are touched, hashed and stored together.
const nodesTogether = 32

// rehash gives some pages, which ascend, the values of their last fresh leaves from an entry on, and hashes the nodes above them.
func (w *workspace) rehash(s *shard, pages []int, entry stamp, h horizon) {
	level, parents := w.levels[0][:0], w.levels[1]
	for _, page := range pages {
		l := s.fresh.at(s.lastFresh(page))
		level = append(level, nodeValue{s.pages() + page, stamped.Change{Hash: l.pageHash, Entry: entry, Many: l.pageMany}})
		w.lines.wantOffset(s, s.pages()+page)
	}
	w.lines.touch()
	for h = h.from(s.entries.size()); len(level) > 0; level, parents = parents, level {
		if parents = parents[:0]; cap(parents) < len(level) { // the plan points into it
			parents = make([]nodeValue, 0, cap(level))
		}
		for rest := level; len(rest) > 0; {
			count := min(nodesTogether, len(rest))
			if count < len(rest) && rest[count].node == rest[count-1].node^1 {
				count++
			}
			parents = w.raise(s, rest[:count], parents, h)
			rest = rest[count:]
		}
	}
	w.levels = [2][]nodeValue{level, parents}
}

// hasSibling reports whether the i-th of some nodes is followed by its sibling.
func hasSibling(nodes []nodeValue, i int) bool {
	return i+1 < len(nodes) && nodes[i+1].node == nodes[i].node^1
}

// raise stores the values of some nodes of one level, and appends their parents'. A sibling that is not among them has not changed.
func (w *workspace) raise(s *shard, nodes, parents []nodeValue, h horizon) []nodeValue {
	w.lines.touchPairs(s, nodes)
	for i := 0; i < len(nodes) && nodes[i].node > 1; i++ {
		n := &nodes[i]
		parents = append(parents, nodeValue{n.node / 2, stamped.Change{Entry: n.Entry}})
		children := [2]*stamped.Change{&n.Change, &n.Change}
		if hasSibling(nodes, i) {
			i++
			children[1] = &nodes[i].Change
		} else if ordinal := s.ordinal(n.node ^ 1); s.changedAt(ordinal) != nil {
			children[n.node&1^1] = s.recent(ordinal).latest()
		} else {
			children[n.node&1^1] = s.touched(ordinal).latest()
		}
		planParent(&w.plan, &parents[len(parents)-1].Change, children[0], children[1])
	}
	w.plan.Run()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range nodes {
		s.extend(nodes[i].node, &nodes[i].Change, h, &w.encoded)
	}
	return parents
}
