package dump

import (
	"bytes"
	"cmp"
	"slices"

	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/record"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/kt"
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

// Layers are all those of one partition, oldest first. They give its leaves and then its labels, and each kind ends with nil.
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

// NextLabel returns the label with the next hash, put together from all its parts.
func (layers Layers) NextLabel() (whole *record.Whole, _ error) {
	for _, l := range layers {
		if err := l.fill(); err != nil {
			return nil, err
		}
		if len(l.rest.Labels) > 0 && (whole == nil || l.rest.Labels[0].Hash.Compare(whole.Hash) < 0) {
			whole = &record.Whole{Hash: l.rest.Labels[0].Hash}
		}
	}
	if whole == nil {
		return nil, nil
	}
	for _, l := range layers {
		for len(l.rest.Labels) > 0 && l.rest.Labels[0].Hash == whole.Hash {
			err := extend(whole, &l.rest.Labels[0])
			l.rest.Labels = l.rest.Labels[1:]
			if err := cmp.Or(err, l.fill()); err != nil {
				return nil, err
			}
		}
	}
	return whole, finish(whole)
}

var errGap = checked.Damaged("a label lacks some of its versions")

// extend adds a label's next part. That may be from a replica which was behind the last one, so it cannot undo an erasure or a publication.
func extend(whole *record.Whole, part *record.Part) error {
	if int(part.First) != len(whole.Versions) {
		return errGap
	}
	whole.Label, whole.Count, whole.Tombstoned, whole.Erased = part.Label, part.Count, part.Tombstoned, max(whole.Erased, part.Erased)
	if part.PublishedAt >= whole.PublishedAt {
		whole.Published, whole.PublishedAt = part.Published, part.PublishedAt
	}
	whole.Versions, whole.Steps = append(whole.Versions, part.Versions...), append(whole.Steps, part.Steps...)
	return nil
}

// finish drops the values that a later part says were erased, and puts the steps in order.
func finish(whole *record.Whole) error {
	if int(whole.Count) != len(whole.Versions) || whole.Erased > whole.Count {
		return errGap
	}
	for v := range whole.Erased {
		whole.Versions[v].Opening, whole.Versions[v].Value = kt.Opening{}, nil
	}
	slices.SortFunc(whole.Steps, func(a, b kt.Step) int { return cmp.Compare(a.Version, b.Version) })
	whole.Steps = slices.CompactFunc(whole.Steps, func(a, b kt.Step) bool { return a.Version == b.Version })
	return nil
}
