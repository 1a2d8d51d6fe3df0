package record

import (
	"slices"
	"sort"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// Record is one label as of some size. Its zero value has no versions.
// Its methods must run under checked.Catch, and the slices that they return hold until Stored is closed.
type Record struct {
	Summary
	// Stored is what the tree has of the label. Load reads it.
	Stored tree.Label

	label  []byte
	pieces cursor // the front's
	index  frontIndex
}

// frontIndex lists the first pieces of a front, as far as they have been read. A search asks about each rung three times,
// so without it the longest ladders, which are the most popular labels', would be parsed dozens of times.
type frontIndex struct {
	count    int
	end      uint32 // of the last piece listed
	versions [indexedRungs]kt.Version
	starts   [indexedRungs]uint32
}

// indexedRungs is the length of a ladder of 65,536 versions.
const indexedRungs = 32

// Load makes r the label in r.Stored, as of a size. It does not undo a later erasure or publication.
func (r *Record) Load(size kt.Size) {
	r.index.count, r.index.end = 0, 0
	if r.Summary, r.label, r.pieces = (Summary{}), nil, r.Stored.Front; len(r.pieces) == 0 {
		return
	}
	r.label = r.pieces.label()
	r.Summary = r.pieces.summary()
	later := func(v int) bool { return r.Position(kt.Version(v)).Size() > size }
	if later(int(r.Count) - 1) {
		r.Count, r.Tombstoned = kt.Version(sort.Search(int(r.Count)-1, later)), false
	}
}

// Close empties r, and lets go of the tree's files. It may be called again.
func (r *Record) Close() {
	r.Stored.Close()
	r.Summary, r.label, r.pieces, r.index.count, r.index.end = Summary{}, nil, nil, 0, 0
}

// inFront returns the piece that the front has of a version, or nil.
func (r *Record) inFront(wanted kt.Version) piece {
	x := &r.index
	if i := slices.Index(x.versions[:x.count], wanted); i >= 0 {
		rest := r.pieces[x.starts[i]:]
		_, p := rest.piece()
		return p
	}
	for rest := r.pieces[x.end:]; len(rest) > 0; {
		v, p := rest.piece()
		if x.count < indexedRungs {
			x.versions[x.count], x.starts[x.count] = v, x.end
			x.count, x.end = x.count+1, uint32(len(r.pieces)-len(rest))
		}
		if v == wanted {
			return p
		}
	}
	return nil
}

// Earlier returns how many versions have a record, whatever the size that r is as of.
func (r *Record) Earlier() kt.Version {
	if len(r.Stored.Front) == 0 {
		return 0
	}
	front := cursor(r.Stored.Front)
	front.label()
	return kt.Version(front.number()) - 1
}

// find returns a piece of a version that has any of the wanted parts, or nil. It reads a record only for what the front lacks.
func (r *Record) find(v kt.Version, wanted parts) piece {
	p := r.inFront(v)
	if !p.has(wanted) && v < r.Earlier() {
		p = r.Stored.Record(v)
	}
	if !p.has(wanted) {
		return nil
	}
	return p
}

// Label returns the label itself.
func (r *Record) Label() []byte { return r.label }

// Position returns the entry that added an existing version.
func (r *Record) Position(v kt.Version) kt.Position {
	position := r.find(v, positionPart).get(positionPart)
	checked.Require(position != nil, "a version has no position")
	return kt.Position(le.Uint32(position))
}

// Commitment returns the commitment to an existing version.
func (r *Record) Commitment(v kt.Version) kt.Hash {
	return r.find(v, commitmentPart|valuePart).commitment(r.label, v)
}

// Value opens an existing version, unless it was erased.
func (r *Record) Value(v kt.Version) (opening kt.Opening, value []byte, ok bool) {
	if v < r.Erased {
		return opening, nil, false
	}
	return r.find(v, valuePart).value()
}

// Step returns a stored VRF evaluation.
func (r *Record) Step(v kt.Version) (kt.Step, bool) {
	if p := r.find(v, proofPart); p != nil {
		return p.step(v), true
	}
	return kt.Step{}, false
}

// Blank names a version that has no value, though nothing in its record has erased it.
type Blank struct {
	Hash    epoch.LabelHash
	Version kt.Version
}

// Findings is what Verify has found in some records.
type Findings struct {
	Tally  Tally
	Blanks []Blank
	// Withheld has the labels that lack a value before their tombstone, though no epoch has erased it.
	Withheld []epoch.LabelHash
}

// Verify checks each value of a label's latest record against its commitment, and adds the record to some findings.
func (r *Record) Verify(hash *epoch.LabelHash, found *Findings) {
	found.Tally.replace(hash, r.label, Summary{}, r.Summary)
	withheld := false
	for v := range r.Count {
		p := r.find(v, commitmentPart|valuePart)
		commitment, position := p.commitment(r.label, v), r.Position(v)
		found.Tally.addVersion(hash, v, position, commitment)
		switch opening, value, ok := r.find(v, valuePart).value(); {
		case ok:
			checked.Require(v >= r.Erased, "an erased value is still there")
			checked.Require(!p.has(commitmentPart) || commitment == kt.Commit(opening, r.label, v, value), "a value does not match its commitment")
		case v < r.Erased:
		case r.Tombstoned && v < r.Count-1:
			withheld = true
		default:
			found.Blanks = append(found.Blanks, Blank{*hash, v})
		}
		if step, ok := r.Step(v); ok {
			found.Tally.addStep(hash, &step)
		}
		if v < r.Count-1 && !staysOnLadder(v) {
			r.verifyCopy(v, commitment)
		}
	}
	for rest := r.pieces; len(rest) > 0; {
		if v, p := rest.piece(); v >= r.Count {
			checked.Require(p.has(proofPart), "a step has no proof")
			found.Tally.addStep(hash, new(p.step(v)))
		}
	}
	if withheld {
		found.Withheld = append(found.Withheld, *hash)
	}
}

// verifyCopy requires a version's record to agree with the front, if that has the version too. The record takes over
// once the version leaves the ladder.
func (r *Record) verifyCopy(v kt.Version, commitment kt.Hash) {
	if rung := r.inFront(v); rung.has(positionPart) {
		record := piece(r.Stored.Record(v))
		same := func(part parts) bool { return string(rung.get(part)) == string(record.get(part)) }
		checked.Require(same(positionPart) && (rung.has(latePart) || same(keyPart) && same(proofPart)) && record.commitment(r.label, v) == commitment,
			"a version's record differs from its label's front")
	}
}
