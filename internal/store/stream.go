package store

import (
	"cmp"
	"encoding/binary"
	"math/bits"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// stream is all of one partition: its leaves in order of key, and then its labels in order of hash.
// Both kinds end with nil. What a method returns holds until it is next called.
type stream interface {
	nextLeaf() (*stamped.Leaf, error)
	nextFront() (*item, error)
	// eachRecord shows add the records of the label whose front came last.
	eachRecord(add func([]byte)) error
}

// write makes the files of the shelf's only partition, which must have none. It asks for the tally once the stream has ended.
// Its memory is that of one shard, however large the partition.
func (s *shelf) write(o outline, from stream, tally func() record.Tally) error {
	r := &streamReader{stream: from}
	err := tree.BuildSingle(s.host, s.disk, s.config.treeConfig(), s.config.Range.First, tree.Whole{
		Content: tree.Content{
			Entries: quickEntries(o.size), Tabled: o.tabled, Leaves: o.leaves, Source: r.appendLeaves,
			Fronts: r.eachFront, Labels: o.labels, FrontBytes: o.frontBytes, Note: func() []byte { return encodeTally(tally()) },
		},
		Versions:     func(_ epoch.LabelHash, _ kt.Size, add func([]byte)) error { return from.eachRecord(add) },
		VersionBytes: o.versionBytes, FirstFile: s.firstFile,
	})
	switch { // what is out of order is never asked for
	case r.leaf != nil:
		return cmp.Or(err, tree.ErrBadLeaf)
	case r.front != nil:
		return cmp.Or(err, tree.ErrBadFront)
	}
	return err
}

// streamReader cuts a stream at the nodes that package tree asks for.
type streamReader struct {
	stream
	// These have been read, and are under a later node. A flag says that there are no more.
	leaf                     *stamped.Leaf
	front                    *item
	leavesEnded, labelsEnded bool

	leaves []stamped.Leaf
}

// appendLeaves implements tree.Source.
func (r *streamReader) appendLeaves(to stamped.Leaves, node int) (_ stamped.Leaves, err error) {
	for r.leaves = r.leaves[:0]; !r.leavesEnded; r.leaves, r.leaf = append(r.leaves, *r.leaf), nil {
		if r.leaf == nil {
			if r.leaf, err = r.nextLeaf(); err != nil {
				return nil, err
			}
		}
		if r.leavesEnded = r.leaf == nil; r.leavesEnded || !isUnder(r.leaf.Key[:], node) {
			break
		}
	}
	for i := range r.leaves {
		to = append(to, &r.leaves[i])
	}
	return to, nil
}

// eachFront implements tree.FrontSource.
func (r *streamReader) eachFront(node int, add func(epoch.LabelHash, []byte) error) (err error) {
	for ; !r.labelsEnded; r.front = nil {
		if r.front == nil {
			if r.front, err = r.nextFront(); err != nil {
				return err
			}
		}
		if r.labelsEnded = r.front == nil; r.labelsEnded || !isUnder(r.front.hash[:], node) {
			break
		}
		if err := add(r.front.hash, r.front.data); err != nil {
			return err
		}
	}
	return nil
}

// isUnder reports whether a key, or a label's hash, starts as the keys under a node do.
func isUnder(key []byte, node int) bool {
	depth := bits.Len(uint(node)) - 1
	return 1<<depth|int(binary.BigEndian.Uint64(key)>>(64-depth)) == node
}
