// Package write does the cryptography of a change to a label, so that neither the sequencers nor
// the replicas that apply it have any to do.
package write

import (
	"crypto/rand"
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/kt"
)

// Preparer holds one log's secrets for making writes. It is safe for concurrent use.
type Preparer struct {
	VRF       *kt.VRFKey
	Placement epoch.PlacementKey
}

// Draft is a change to a label.
type Draft struct {
	Kind   epoch.Kind
	Label  []byte
	First  kt.Version // the number of versions that the label has
	Values []epoch.OpenedValue
	// Published, unless it is zero, replaces the label's publication.
	Published epoch.Publication
}

// Stored returns a VRF evaluation that a label's record already holds.
type Stored func(kt.Version) (kt.Step, bool)

// Open gives each stored value a random opening.
func Open(values ...[]byte) []epoch.OpenedValue {
	opened := make([]epoch.OpenedValue, len(values))
	for i, value := range values {
		opened[i].Value = value
		rand.Read(opened[i].Opening[:])
	}
	return opened
}

// Prepare returns the write that makes a change, complete but for Checked. It evaluates the VRF
// for the new versions and for the ladder that will prove the last of them to be the greatest,
// so that looking the label up takes no curve arithmetic. An earlier call of Steps may have
// them ready.
func (p *Preparer) Prepare(d Draft, stored Stored, ready ...kt.Step) epoch.Write {
	w := epoch.Write{Hash: p.Placement.Hash(d.Label), Kind: d.Kind, First: d.First, Values: d.Values, Label: d.Label, Published: d.Published}
	if len(d.Values) == 0 {
		return w
	}
	w.Steps = ready
	if growth := d.Growth(ready); !growth.isReady() {
		w.Steps = p.Steps([]Growth{growth}, nil)[0]
	}
	w.Leaves = make([]kt.Leaf, len(d.Values))
	for i, v := range d.Values {
		version := d.First + kt.Version(i)
		step, _ := stored(version) // an earlier ladder needed it, unless this write brings it
		if at := slices.IndexFunc(w.Steps, func(s kt.Step) bool { return s.Version == version }); at >= 0 {
			step = w.Steps[at]
		}
		w.Leaves[i] = kt.Leaf{Key: step.Key, Commitment: kt.Commit(v.Opening, d.Label, version, v.Value)}
	}
	return w
}

// Growth is a label that is to gain versions.
type Growth struct {
	Label  []byte
	First  kt.Version
	Adding int
	Ready  []kt.Step // from an earlier call of Steps, if any
}

// Growth returns what a draft does to its label.
func (d *Draft) Growth(ready []kt.Step) Growth { return Growth{d.Label, d.First, len(d.Values), ready} }

// usualSteps is room for a ladder of any ordinary label.
const usualSteps = 16

// isReady reports whether the ready steps are just those that the label needs.
func (g *Growth) isReady() bool {
	needed := kt.AppendNewSteps(make([]kt.Version, 0, usualSteps), int(g.First), g.Adding)
	return slices.EqualFunc(g.Ready, needed, func(s kt.Step, v kt.Version) bool { return s.Version == v })
}

// Steps returns the VRF evaluations that each label needs, or its ready ones if they are just those.
// It is much cheaper for many labels in one call than for each in turn. It calls yield as
// kt.VRFKey.StepsForAll does.
func (p *Preparer) Steps(all []Growth, yield func()) [][]kt.Step {
	missing := make([]kt.LabelVersions, len(all))
	reused := make([]bool, len(all))
	for i, g := range all {
		if g.Adding == 0 {
			continue
		}
		if reused[i] = len(g.Ready) > 0 && g.isReady(); !reused[i] {
			missing[i] = kt.LabelVersions{Label: g.Label, Versions: kt.AppendNewSteps(make([]kt.Version, 0, usualSteps), int(g.First), g.Adding)}
		}
	}
	steps := p.VRF.StepsForAll(missing, yield)
	for i, g := range all {
		if reused[i] {
			steps[i] = g.Ready
		}
	}
	return steps
}
