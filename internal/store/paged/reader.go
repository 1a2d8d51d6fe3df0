package paged

import (
	"errors"
	"slices"
	"sync"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/stamped"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// Reader reads one label, and the paths of a search for its greatest version. It serves one request
// at a time, and keeps its buffers for the next.
type Reader struct {
	Record
	// Yield, if it is set, is called between the steps of reading a top. Close unsets it.
	Yield func()
	// Turn is set for a search, which may then be refused if it needs a disk that has too much to do. Close unsets it.
	Turn tree.Turn

	store *Store
	hash  epoch.LabelHash
	size  kt.Size
	tree  tree.Reader

	encoded []byte      // that the record points into
	found   []foundRung // those that Complete has added to the record
	keys    []kt.SearchKey
}

type foundRung struct {
	step   kt.Step
	leaf   stamped.Leaf
	exists bool
}

// Open readies r for a confirmed size, and a label. The caller must call Close.
func (r *Reader) Open(s *Store, hash epoch.LabelHash, size kt.Size) (err error) {
	// This is the only way to a record, so that a label which the store does not hold cannot pass for an absent one.
	share := s.Share()
	switch r.OpenTree(s, size); {
	case !share.Has(s.config.Bits, hash):
		return ErrNotHeld
	case size < s.recordsFrom:
		return ErrPassed
	}
	r.hash = hash
	if r.encoded, err = r.tree.AppendFront(r.encoded[:0], hash, size); s.Share() != share { // the partition may have lost its records
		return r.Open(s, hash, size)
	}
	if len(r.encoded) > 0 && wire.Parse(r.encoded, &r.Record) != nil {
		err = s.failRecord(hash, "a label's record is malformed")
	}
	return refusal(err)
}

var (
	errUnreadable = api.Errorf(api.Unavailable, "this lookup server cannot read its files")
	errDiskBusy   = &api.Error{Code: api.Overloaded, Message: "too many searches wait for this lookup server's disk", RetryAfter: tree.DiskPatience}
)

// refusal returns what a client is told of a failure to read the tree. The follower reports the failure itself.
func refusal(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, tree.ErrNotKept):
		return ErrPassed
	case errors.Is(err, tree.ErrDiskBusy):
		return errDiskBusy
	}
	return errUnreadable
}

var outliners = sync.Pool{New: func() any { return new(Reader) }}

// Outline returns how many versions a label has at a confirmed size, and whether the last is a tombstone.
func (s *Store) Outline(hash epoch.LabelHash, size kt.Size) (count int, tombstoned bool, err error) {
	r := outliners.Get().(*Reader)
	defer func() { r.Close(); outliners.Put(r) }()
	if err := r.Open(s, hash, size); err != nil {
		return 0, false, err
	}
	return r.Count(), r.tombstoned, nil
}

// OpenTree is Open for paths alone.
func (r *Reader) OpenTree(s *Store, size kt.Size) {
	r.store, r.size = s, size
	r.tree.Reset(s.tree)
	r.tree.Turn = r.Turn
}

// Close drops what r holds of the store, which could otherwise outlive its replacement.
func (r *Reader) Close() {
	clear(r.found)
	r.found, r.store, r.Yield, r.Turn = r.found[:0], nil, nil, nil
	r.clear()
	r.tree.Reset(nil)
}

// ReadPaths implements kt.PrefixReader, for the entries of kt.SearchEntries.
func (r *Reader) ReadPaths(queries []kt.PathQuery, paths []kt.Path) error {
	if r.Yield != nil { // a top of a small tree is read by its paths, in many calls
		r.Yield()
	}
	return refusal(r.tree.ReadPaths(queries, paths))
}

// nodesPerStep is how many of a level's nodes take about a quarter of a millisecond, if they must be hashed from their leaves.
const nodesPerStep = 64

// ReadLevel implements kt.LevelReader.
func (r *Reader) ReadLevel(entry kt.Position, under int, nodes []kt.Hash) bool {
	under *= max(len(nodes)/nodesPerStep, 1)
	for step := range slices.Chunk(nodes, nodesPerStep) {
		if !r.tree.ReadLevel(entry, under, step) {
			return false
		}
		if under++; r.Yield != nil {
			r.Yield()
		}
	}
	return true
}

// Complete finds the leaves of the ladder's versions, and is given the VRF for any step that the record lacks.
// After it, r is a kt.LabelReader for a search for the greatest version.
//
// No root covers a record, and a proof from a wrong one would accuse an honest log. So the store
// fails unless each of the versions has its leaf, and the last has the commitment to the record's value.
func (r *Reader) Complete(label []byte, evaluate func(kt.Version) kt.Step) error {
	existing := r.layOutFound(evaluate)
	if err := r.findLeaves(r.found[:existing]); err != nil {
		return err
	}
	if !r.allFit(label, r.found[:existing]) {
		return refusal(r.store.failRecord(r.hash, "a label's record does not fit the tree"))
	}
	return nil
}

// layOutFound lists the ladder's steps, and returns how many are of existing versions. Those come first.
func (r *Reader) layOutFound(evaluate func(kt.Version) kt.Step) (existing int) {
	if r.count == 0 {
		r.found = append(r.found, foundRung{step: evaluate(0)})
	}
	for i := range r.rungs {
		step, stored := r.rungs[i].step()
		if !stored {
			step = evaluate(step.Version)
		}
		if r.found = append(r.found, foundRung{step: step}); step.Version < r.count {
			r.found[existing], r.found[i] = r.found[i], r.found[existing]
			existing++
		}
	}
	return existing
}

// findLeaves gives each rung its leaf, if its key has one.
func (r *Reader) findLeaves(rungs []foundRung) error {
	r.keys = r.keys[:0]
	for i := range rungs {
		r.keys = append(r.keys, rungs[i].step.Key)
	}
	return refusal(r.tree.Find(r.keys, r.size, func(i int, l *stamped.Leaf) { rungs[i].leaf, rungs[i].exists = *l, true }))
}

func (r *Reader) allFit(label []byte, existing []foundRung) bool {
	for i := range existing {
		rung := &existing[i]
		opening, value, opens := r.Value(rung.step.Version)
		if !rung.exists || opens && kt.Commit(opening, label, rung.step.Version, value) != rung.leaf.Commitment {
			return false
		}
	}
	return true
}

func (r *Reader) rungOf(v kt.Version) *foundRung {
	return &r.found[slices.IndexFunc(r.found, func(f foundRung) bool { return f.step.Version == v })]
}

// Step implements kt.LabelReader.
func (r *Reader) Step(v kt.Version) kt.Step { return r.rungOf(v).step }

// Position implements kt.LabelReader.
func (r *Reader) Position(v kt.Version) kt.Position { return kt.Position(r.rungOf(v).leaf.Added) }

// Commitment implements kt.LabelReader.
func (r *Reader) Commitment(v kt.Version) kt.Hash { return r.rungOf(v).leaf.Commitment }
