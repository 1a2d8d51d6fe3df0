package kttest

import (
	"bytes"
	"slices"

	"keyferry.example/keyferry/kt"
)

// ShowAudit puts an auditor's head in the responses from now on. Config.Auditor must have been
// set before the first entry.
func (l *Log) ShowAudit(head kt.AuditorHead) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.audited = &head
}

// AuditorUpdate describes an entry to an auditor. It lists each leaf that the entry before lacks
// or has with another commitment, and keeps quiet about any that is gone.
func (l *Log) AuditorUpdate(p kt.Position) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	var before *node
	if p > 0 {
		before = l.entries[p-1].tree
	}
	added := slices.DeleteFunc(l.entries[p].tree.appendLeaves(nil), func(leaf kt.Leaf) bool { return before.holds(&leaf.Key, &leaf) })
	slices.SortFunc(added, func(a, b kt.Leaf) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	paths := make([]kt.Path, len(added))
	for i := range added {
		before.search(&added[i].Key, &paths[i])
	}
	return kt.EncodeAuditorUpdate(l.entries[p].Timestamp, before.hash(), added, []kt.UpdatePart{kt.ProveAdded(added, 0, paths)})
}

func (n *node) appendLeaves(leaves []kt.Leaf) []kt.Leaf {
	switch {
	case n == nil:
		return leaves
	case n.leaf != nil:
		return append(leaves, *n.leaf)
	}
	return n.children[1].appendLeaves(n.children[0].appendLeaves(leaves))
}

// ShowReplay has the log answer requests to close on an auditor's word with this signature.
func (l *Log) ShowReplay(signature []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.replay = signature
}
