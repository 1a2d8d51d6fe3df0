package replica

import (
	"slices"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
)

// ladder is what a search for a label's greatest version reads of its record. It tells only of the versions on that
// version's ladder. It is never changed once it is made.
type ladder struct {
	count      kt.Version
	tombstoned bool
	opening    kt.Opening
	value      []byte
	opens      bool // the value has not been erased
	rungs      []rung
}

// rung is one version of a ladder. Its step has no proof if no write brought one, and the rest is zero unless the version exists.
type rung struct {
	step       kt.Step
	position   kt.Position
	commitment kt.Hash
}

// ladderOf copies from a record.
func ladderOf(record *store.Record) *ladder {
	l := &ladder{count: kt.Version(record.Count()), tombstoned: record.Tombstoned()}
	if l.count == 0 {
		return l
	}
	l.opening, l.value, l.opens = record.Value(l.count - 1)
	l.value = slices.Clone(l.value)
	for _, v := range kt.AppendLadder(nil, l.count-1) {
		var g rung
		if step, stored := record.StoredStep(v); stored {
			g.step.Key, g.step.Proof = step.Key, slices.Clone(step.Proof)
		}
		if g.step.Version = v; v < l.count {
			g.position, g.commitment = record.Position(v), record.Commitment(v)
		}
		l.rungs = append(l.rungs, g)
	}
	return l
}

// Code implements wire.Message.
func (l *ladder) Code(c *wire.Codec) {
	wire.Uint(c, &l.count)
	c.Bool(&l.tombstoned)
	c.Fixed(l.opening[:])
	c.Bytes(&l.value)
	c.Bool(&l.opens)
	wire.Slice(c, &l.rungs, func(g *rung, c *wire.Codec) {
		epoch.CodeStep(&g.step, c)
		wire.Uint(c, &g.position)
		c.Fixed(g.commitment[:])
	})
	var versions []kt.Version
	if l.count > 0 {
		versions = kt.AppendLadder(nil, l.count-1)
	}
	c.Require(slices.EqualFunc(l.rungs, versions, func(g rung, v kt.Version) bool { return g.step.Version == v }))
}

// bytes returns about how much memory l takes.
func (l *ladder) bytes() int {
	const rungBytes = 256
	return len(l.value) + rungBytes*len(l.rungs)
}

// rung returns a zero rung for a version that is not on the ladder.
func (l *ladder) rung(v kt.Version) *rung {
	for i := range l.rungs {
		if l.rungs[i].step.Version == v {
			return &l.rungs[i]
		}
	}
	return new(rung)
}

func (l *ladder) Count() int                        { return int(l.count) }
func (l *ladder) Position(v kt.Version) kt.Position { return l.rung(v).position }
func (l *ladder) Commitment(v kt.Version) kt.Hash   { return l.rung(v).commitment }

func (l *ladder) Value(v kt.Version) (opening kt.Opening, value []byte, ok bool) {
	return l.opening, l.value, l.opens && v+1 == l.count
}
