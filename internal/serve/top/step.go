package top

import "keyferry.example/keyferry/kt"

// Reach is the depth of the lowest node that the feed gives for a new leaf. A trail that shares more bits than that
// with the leaf cannot be patched. That befalls each trail once in 134 million leaves.
const Reach = 27

// Change is the feed's record of one new leaf.
type Change struct {
	// Start is the first 64 bits of the leaf's key.
	Start uint64
	// Hashes[i] is the value, after the whole epoch, of the node at depth Depth+i on the leaf's path. They end at
	// Reach, or at the leaf itself if that is higher, and there is at least one. The signed root covers only the first.
	Hashes []kt.Hash
}

// Step is how the top came to a new View. Nothing in it ever changes, so all but Log may be kept.
type Step struct {
	// View is nil if the server has given up its top.
	View *View
	// Log has the view's entries.
	Log kt.LogReader
	// Continues reports that the step before was to one entry fewer, at the same depth. Without that,
	// Changes is empty, and whatever was kept fresh by earlier steps is out of date.
	Continues bool
	// Changes has every leaf of the view's last entry, in order of key, unless Partial says that some partitions had too many.
	Changes []Change
	Partial bool
	// Kept has, in order, the entries of every view that may still be handed to a reader.
	// A later step has only some of these, and later entries.
	Kept []kt.Position
}
