package paged

import (
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/vrf"
)

// Record is what a search for a label's greatest version needs of it: the last value, and the ladder.
// Its zero value has no versions. It can tell only of the versions on that ladder.
type Record struct {
	count      kt.Version
	tombstoned bool
	opening    kt.Opening
	value      []byte // empty if it was erased
	rungs      []rung
}

// rung is one version of the ladder. Its position and commitment are not here, since its leaf has them.
type rung struct {
	version    kt.Version
	proof, key []byte // the first is empty if no write brought it, and the second if the first gives it
}

// Code implements wire.Message. It is the format both in files and between nodes.
func (r *Record) Code(c *wire.Codec) {
	wire.Uint(c, &r.count)
	c.Require(r.count > 0)
	c.Bool(&r.tombstoned)
	c.Fixed(r.opening[:])
	c.Bytes(&r.value)
	if c.Reading() {
		r.layOutRungs()
	}
	for i := range r.rungs {
		rung := &r.rungs[i]
		c.Bytes(&rung.proof)
		c.Bytes(&rung.key)
		c.Require(len(rung.key) == len(kt.SearchKey{}) || len(rung.key) == 0 && (len(rung.proof) == 0 || vrf.HasQuickOutput(rung.proof)))
	}
}

func (r *Record) layOutRungs() {
	r.rungs = r.rungs[:0]
	for _, v := range kt.AppendLadder(make([]kt.Version, 0, 64), r.count-1) {
		r.rungs = append(r.rungs, rung{version: v})
	}
}

func (r *Record) clear() {
	clear(r.rungs)
	*r = Record{rungs: r.rungs[:0]}
}

func (r *Record) rung(v kt.Version) *rung {
	for i := range r.rungs {
		if r.rungs[i].version == v {
			return &r.rungs[i]
		}
	}
	return nil
}

func (g *rung) setStep(s *kt.Step) {
	g.proof, g.key = s.Proof, nil
	if !vrf.HasQuickOutput(s.Proof) {
		g.key = s.Key[:]
	}
}

// follow makes r the record that a write, which adds versions, leaves. A ladder's lesser rungs are on
// the ladders of all the versions between, so the one before and the write have all that it needs.
func (r *Record) follow(before *Record, w *epoch.Write) {
	last := &w.Values[len(w.Values)-1]
	r.count, r.tombstoned, r.opening, r.value = w.First+kt.Version(len(w.Values)), w.Kind == epoch.Tombstone, last.Opening, last.Value
	r.layOutRungs()
	for i := range r.rungs {
		r.rungs[i] = before.rungAfter(w, r.rungs[i].version)
	}
}

// Count returns how many versions exist.
func (r *Record) Count() int { return int(r.count) }

// Value opens the last version. It reports false for any other, and if the value was erased.
func (r *Record) Value(v kt.Version) (opening kt.Opening, value []byte, ok bool) {
	return r.opening, r.value, v+1 == r.count && len(r.value) > 0
}

// step returns the VRF's evaluation for the rung, and whether a write brought it.
func (g *rung) step() (kt.Step, bool) {
	step := kt.Step{Version: g.version, Proof: g.proof}
	if len(g.key) > 0 {
		step.Key = kt.SearchKey(g.key)
	} else {
		key, _ := vrf.QuickOutput(g.proof)
		step.Key = kt.SearchKey(key)
	}
	return step, len(g.proof) > 0
}
