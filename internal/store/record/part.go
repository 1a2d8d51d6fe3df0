package record

import (
	"bytes"
	"slices"
	"sort"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Part is a label's summary, with a run of its versions that starts at First and the steps that go with them.
type Part struct {
	Whole
	First kt.Version
}

// versionOverhead is about what a version and its step take in a Part, beyond the value.
const versionOverhead = 200

// Bytes returns about what the part's versions and their steps take.
func (p *Part) Bytes() int {
	bytes := len(p.Versions) * versionOverhead
	for i := range p.Versions {
		bytes += len(p.Versions[i].Value)
	}
	return bytes
}

// CountAt returns how many of the label's versions existed at an earlier size. It reads only the front of a label that has gained none.
func (r *Record) CountAt(size kt.Size) kt.Version {
	later := func(v int) bool { return r.Position(kt.Version(v)).Size() > size }
	if !later(int(r.Count) - 1) {
		return r.Count
	}
	return kt.Version(sort.Search(int(r.Count)-1, later))
}

// Emptied returns how many of the label's first versions have lost their values to an erasure, which may be later than r's size.
// In a sealed log that includes the erasures which are in no epoch.
func (r *Record) Emptied(sealed bool) kt.Version {
	if tombstone := r.Earlier(); sealed && tombstone > r.Erased {
		if _, _, kept := r.Value(tombstone - 1); !kept {
			return min(tombstone, r.Count)
		}
	}
	return min(r.Erased, r.Count)
}

// CopyPart copies the versions from first on, until they take more than room bytes, and returns what they take.
// The part shares no memory with r. It is nil if a version lacks its value although it is not below emptied: see Blank.
func (r *Record) CopyPart(hash epoch.LabelHash, first, emptied kt.Version, room int) (part *Part, taken int) {
	part = &Part{Whole{Hash: hash, Label: bytes.Clone(r.label), Summary: r.Summary}, first}
	if !r.Tombstoned { // only a tombstone can account for a missing value that the summary does not
		part.Erased = emptied
	}
	v, taken := first, len(r.label)+versionOverhead
	for ; v < r.Count && (v == first || taken < room); v++ {
		version := Version{Position: r.Position(v)}
		if opening, value, kept := r.Value(v); v < emptied {
			version.Commitment = r.Commitment(v)
		} else if kept {
			version.Opening, version.Value = opening, bytes.Clone(value)
		} else {
			return nil, 0
		}
		part.Versions, taken = append(part.Versions, version), taken+len(version.Value)+versionOverhead
		r.copyStep(part, v)
	}
	if v == r.Count {
		r.copyFrontSteps(part)
	}
	return part, taken
}

// copyFrontSteps adds the steps that the front has for other versions than the part's: late ones, and the rungs beyond the last.
func (r *Record) copyFrontSteps(part *Part) {
	ladder := kt.AppendLadder(make([]kt.Version, 0, mostRungs), r.Count-1)
	for rest := r.pieces; len(rest) > 0; {
		if v, p := rest.piece(); p.has(proofPart) && (v < part.First || v >= r.Count && slices.Contains(ladder, v)) {
			r.copyStep(part, v)
		}
	}
}

func (r *Record) copyStep(part *Part, v kt.Version) {
	if step, stored := r.Step(v); stored {
		step.Proof = bytes.Clone(step.Proof)
		part.Steps = append(part.Steps, step)
	}
}
