package kttest

import "keyferry.example/keyferry/kt"

// Trees is the prefix tree at every entry of a log whose leaves the caller chooses. It is the reference for
// stores. Its zero value has no entry.
type Trees struct{ entries entries }

// Append adds an entry that has some more leaves.
func (t *Trees) Append(leaves ...kt.Leaf) {
	var tree *node
	if len(t.entries) > 0 {
		tree = t.entries[len(t.entries)-1].tree
	}
	for _, leaf := range leaves {
		tree = tree.with(&leaf.Key, &leaf, 0)
	}
	t.entries = t.entries.with(entry{tree: tree})
}

// Root returns the root of an entry's tree.
func (t *Trees) Root(entry kt.Position) kt.Hash { return t.entries[entry].PrefixRoot }

// ReadPaths implements kt.PrefixReader.
func (t *Trees) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	return t.entries.ReadPaths(queries, paths)
}
