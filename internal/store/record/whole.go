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
	Versions []Version // Count of them, which is at least one, less those that Earlier gives
	// Steps are the stored VRF evaluations, in order of version. Each is that of a version or of a rung of the last one's ladder.
	Steps []kt.Step
	// Earlier, if it is set, shows visit the versions that come before Versions, and their steps, a run at a time.
	// It is for a history that is too long to hold in memory, and may be called again.
	Earlier func(visit func([]Version, []kt.Step) error) error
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

// Encode returns a label's front and the records of its Versions, and adds the label to a tally.
// It shows earlier the records of the versions that Earlier gives, and does not keep those.
func (w *Writer) Encode(l *Whole, tally *Tally, earlier func(record []byte)) (*tree.Update, error) {
	if l.Count == 0 || len(l.Label) > math.MaxUint8 {
		return nil, errMalformed
	}
	e := wholeEncoder{Writer: w, Whole: l, tally: tally, ladder: kt.AppendLadder(make([]kt.Version, 0, mostRungs), l.Count-1)}
	u := w.start(l.Hash, l.Label, l.Summary, 0)
	tally.replace(&l.Hash, l.Label, Summary{}, l.Summary)
	if l.Earlier != nil {
		err := l.Earlier(func(versions []Version, steps []kt.Step) error {
			if steps = e.addRun(versions, steps); len(steps) > 0 {
				return errMalformed
			}
			for _, record := range u.Records {
				earlier(record)
			}
			u.Records, w.records = u.Records[:0], w.records[:0]
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	steps := e.addRun(l.Versions, l.Steps)
	slices.Sort(e.ladder)
	for _, v := range e.ladder {
		if v >= l.Count {
			w.whole, steps = e.stepped(startPiece(w.whole), v, steps)
			w.place(v, w.whole, l.Label, l.Summary, e.ladder)
		}
	}
	if len(steps) > 0 || e.next != l.Count {
		return nil, errMalformed
	}
	return u, nil
}

// wholeEncoder is one call of Encode.
type wholeEncoder struct {
	*Writer
	*Whole
	tally  *Tally
	ladder []kt.Version
	next   kt.Version
}

// addRun places the label's next versions, and returns the steps that are left.
func (e *wholeEncoder) addRun(versions []Version, steps []kt.Step) []kt.Step {
	for i := range versions {
		v, version := e.next, &versions[i]
		e.tally.addVersion(&e.Hash, v, version.Position, version.Commitment)
		e.whole, steps = e.stepped(startPiece(e.whole).withVersion(version, version.opens(e.Label, v)), v, steps)
		e.whole = e.whole.withValue(version)
		e.place(v, e.whole, e.Label, e.Summary, e.ladder)
		e.next++
	}
	return steps
}

// stepped adds the first of some steps to a version's piece, if it is that version's, and returns the steps that are left.
func (e *wholeEncoder) stepped(p piece, v kt.Version, steps []kt.Step) (piece, []kt.Step) {
	if len(steps) == 0 || steps[0].Version != v || len(steps[0].Proof) > math.MaxUint8 {
		return p, steps
	}
	e.tally.addStep(&e.Hash, &steps[0])
	return p.withStep(&steps[0]), steps[1:]
}
