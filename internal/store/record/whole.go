package record

import (
	"errors"
	"math"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/store/tree"
	"keyferry.example/keyferry/kt"
)

// Whole is all that a replica keeps of one label.
type Whole struct {
	Hash  epoch.LabelHash
	Label []byte
	Summary
	Versions []Version // Count of them, which is at least one
	// Steps are the stored VRF evaluations, in order of version. Each is that of a version or of a rung of the last one's ladder.
	Steps []kt.Step
}

// Version is one version of a label.
type Version struct {
	Position   kt.Position
	Commitment kt.Hash
	Opening    kt.Opening
	Value      []byte // empty if it was erased
}

// opens reports whether the value gives the commitment, so that a piece need not have both. A write is not refused for
// lack of that, so the commitment is then stored, and Verify finds the difference.
func (v *Version) opens(label []byte, number kt.Version) bool {
	return len(v.Value) > 0 && kt.Commit(v.Opening, label, number, v.Value) == v.Commitment
}

var errMalformed = errors.New("a label's versions or steps do not fit its summary")

// Encode returns a label's front and all its records, and adds the label to a tally.
func (w *Writer) Encode(l *Whole, tally *Tally) (*tree.Update, error) {
	if l.Count == 0 || int(l.Count) != len(l.Versions) || len(l.Label) > math.MaxUint8 {
		return nil, errMalformed
	}
	u, steps := w.start(l.Hash, l.Label, l.Summary, 0), l.Steps
	ladder := kt.AppendLadder(make([]kt.Version, 0, mostRungs), l.Count-1)
	tally.replace(&l.Hash, l.Label, Summary{}, l.Summary)
	stepped := func(p piece, v kt.Version) piece {
		if len(steps) > 0 && steps[0].Version == v && len(steps[0].Proof) <= math.MaxUint8 {
			tally.addStep(&l.Hash, &steps[0])
			p, steps = p.withStep(&steps[0]), steps[1:]
		}
		return p
	}
	for v := range l.Count {
		version := &l.Versions[v]
		tally.addVersion(&l.Hash, v, version.Position, version.Commitment)
		w.whole = stepped(startPiece(w.whole).withVersion(version, version.opens(l.Label, v)), v).withValue(version)
		w.place(v, w.whole, l.Label, l.Summary, ladder)
	}
	slices.Sort(ladder)
	for _, v := range ladder {
		if v >= l.Count {
			w.whole = stepped(startPiece(w.whole), v)
			w.place(v, w.whole, l.Label, l.Summary, ladder)
		}
	}
	if len(steps) > 0 {
		return nil, errMalformed
	}
	return u, nil
}
