package dump

import (
	"bytes"

	"keyferry.example/keyferry/internal/store/stamped"
)

// Layer reads one layer, with one chunk in memory.
type Layer struct {
	// Next returns the layer's chunks in order, and then nil.
	Next func() (*Chunk, error)
	rest Chunk
}

// fill leaves something in l.rest, unless the layer has ended.
func (l *Layer) fill() error {
	for len(l.rest.Leaves)+len(l.rest.Labels) == 0 {
		next, err := l.Next()
		if next == nil || err != nil {
			return err
		}
		l.rest = *next
	}
	return nil
}

// Layers are all those of one partition, oldest first. They give its leaves, and then Labels gives its labels. Each kind ends with nil.
type Layers []*Layer

// NextLeaf returns the leaf with the next key.
func (layers Layers) NextLeaf() (leaf *stamped.Leaf, _ error) {
	var holder *Layer
	for _, l := range layers {
		if err := l.fill(); err != nil {
			return nil, err
		}
		if len(l.rest.Leaves) > 0 && (leaf == nil || bytes.Compare(l.rest.Leaves[0].Key[:], leaf.Key[:]) < 0) {
			holder, leaf = l, &l.rest.Leaves[0]
		}
	}
	if holder != nil {
		holder.rest.Leaves = holder.rest.Leaves[1:]
	}
	return leaf, nil
}
