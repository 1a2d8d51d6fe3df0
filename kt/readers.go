package kt

// LogReader is a prover's view of the log tree. It is asked only about entries that exist.
type LogReader interface {
	Entry(p Position) LogEntry
	// Subtree returns the head of the balanced subtree over the 2^level entries that start at
	// index<<level. Level 0 is a leaf's value.
	Subtree(level int, index uint64) Hash
}

// LabelReader is a prover's view of one label, as of the head being proved.
type LabelReader interface {
	// Count returns how many versions exist. Zero means that the label is absent.
	Count() int
	// Position returns the entry that added an existing version.
	Position(v Version) Position
	// Commitment returns the commitment to an existing version.
	Commitment(v Version) Hash
	// Value opens an existing version. It reports false if the value was erased.
	Value(v Version) (opening Opening, value []byte, ok bool)
	// Step evaluates the VRF for any version, existing or not.
	Step(v Version) Step
}

// PathQuery asks where the search for Key ends in the prefix tree of one log entry.
type PathQuery struct {
	Key   SearchKey
	Entry Position
	// Known is how many of the path's first siblings the asker has no use for. A reader may put anything there.
	Known int
}

// Path is one search through a prefix tree, from the root to the node where it ends.
type Path struct {
	// Siblings[d] is the sibling of the node at depth d+1, all zeros where there is none.
	// Its length is the depth at which the search ends.
	Siblings []Hash
	// Leaf is where the search ends, whether or not it has the key searched for.
	// It is unset if the search ends at a missing child.
	Leaf    Leaf
	HasLeaf bool
}

// PrefixReader is a prover's view of the prefix trees. A prover calls it once for a whole
// response, so that a reader which has to cross a network does so once.
type PrefixReader interface {
	// ReadPaths answers queries[i] in paths[i], reusing the capacity of its Siblings.
	// Queries for one key are adjacent and in ascending order of entry.
	ReadPaths(queries []PathQuery, paths []Path) error
}

// LevelReader is a PrefixReader that can often give a whole level quicker than by its paths.
type LevelReader interface {
	// ReadLevel sets nodes to the level that has so many under a node, numbered as a TopRequest's Branch is.
	// It must report false if a search ends above that level, and may for any other reason.
	ReadLevel(entry Position, under int, nodes []Hash) bool
}
