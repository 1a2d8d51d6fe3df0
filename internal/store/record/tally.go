package record

import (
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Tally is what cells compare about a set of records.
//
// Its digest has values and openings only through their commitments. So erasing them from a
// journal does not change what the journal's epochs add up to.
//
// Digests are committed with every head, so the bytes of a fact can never change, whatever a
// file stores.
type Tally struct {
	Digest checked.Digest
	Census epoch.Census
}

// factKind starts each fact of the digest.
type factKind byte

const (
	versionFact factKind = iota
	stepFact
	summaryFact
	leafFact
)

const usualFact = 320

func startFact(out []byte, kind factKind, hash *epoch.LabelHash) []byte {
	return append(append(out, byte(kind)), hash[:]...)
}

func (t *Tally) addVersion(hash *epoch.LabelHash, number kt.Version, at kt.Position, commitment kt.Hash) {
	fact := le.AppendUint32(startFact(make([]byte, 0, 64), versionFact, hash), uint32(number))
	t.Digest.Add(append(le.AppendUint32(fact, uint32(at)), commitment[:]...))
	t.Census.Versions++
}

func (t *Tally) addStep(hash *epoch.LabelHash, s *kt.Step) {
	fact := le.AppendUint32(startFact(make([]byte, 0, usualFact), stepFact, hash), uint32(s.Version))
	t.Digest.Add(append(append(fact, s.Key[:]...), s.Proof...))
}

func (s Summary) appendFact(out []byte) []byte {
	out = le.AppendUint32(le.AppendUint32(out, uint32(s.Count)), uint32(s.Erased))
	var flags byte
	if s.Tombstoned {
		flags = 1
	}
	if !s.Published.IsZero() {
		out, flags = s.appendPublication(out), flags|2
	}
	return append(out, flags)
}

// replace changes a label's summary. One with no versions stands for no record.
func (t *Tally) replace(hash *epoch.LabelHash, label []byte, before, after Summary) {
	fact := append(startFact(make([]byte, 0, usualFact), summaryFact, hash), label...)
	if before.Count > 0 {
		t.Digest.Remove(before.appendFact(fact))
	}
	t.Digest.Add(after.appendFact(fact))
	if chain.IsReserved(label) {
		return
	}
	if before.Count == 0 {
		t.Census.Labels++
	} else if !before.Tombstoned {
		t.Census.Live--
	}
	if !after.Tombstoned {
		t.Census.Live++
	}
}

// AddLeaf covers a prefix-tree leaf's position, which the current root does not.
func (t *Tally) AddLeaf(key *kt.SearchKey, added kt.Position) {
	t.Digest.Add(le.AppendUint64(append(append(make([]byte, 0, 64), byte(leafFact)), key[:]...), uint64(added)))
}

// Code implements wire.Message.
func (t *Tally) Code(c *wire.Codec) {
	c.Fixed(t.Digest[:])
	wire.Uint(c, &t.Census.Labels)
	wire.Uint(c, &t.Census.Live)
	wire.Uint(c, &t.Census.Versions)
}
