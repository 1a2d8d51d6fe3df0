package labels

import (
	"keyferry.example/keyferry/internal/epoch"
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// Tally is what cells compare about a set of records.
//
// Its digest has values and openings only through their commitments. So erasing them from a
// journal does not change what the journal's epochs add up to.
type Tally struct {
	Digest checked.Digest
	Census epoch.Census
}

const usualFact = 320

func startFact(out []byte, kind pieceKind, hash *epoch.LabelHash) []byte {
	return append(append(out, byte(kind)), hash[:]...)
}

func (t *Tally) addVersion(hash *epoch.LabelHash, number kt.Version, at kt.Position, commitment kt.Hash) {
	fact := le.AppendUint32(startFact(make([]byte, 0, 64), versionPiece, hash), uint32(number))
	t.Digest.Add(append(le.AppendUint32(fact, uint32(at)), commitment[:]...))
	t.Census.Versions++
}

func (t *Tally) addStep(hash *epoch.LabelHash, s step) {
	t.Digest.Add(append(startFact(make([]byte, 0, usualFact), stepPiece, hash), s...))
}

// replace changes a label's summary. One with no versions stands for no record.
func (t *Tally) replace(hash *epoch.LabelHash, label []byte, before, after summary) {
	fact := append(startFact(make([]byte, 0, usualFact), headerPiece, hash), label...)
	if before.count > 0 {
		t.Digest.Remove(before.appendTo(fact))
	}
	t.Digest.Add(after.appendTo(fact))
	if chain.IsReserved(label) {
		return
	}
	if before.count == 0 {
		t.Census.Labels++
	} else if !before.buried {
		t.Census.Live--
	}
	if !after.buried {
		t.Census.Live++
	}
}

// AddLeaf covers a prefix-tree leaf's position, which the current root does not.
func (t *Tally) AddLeaf(key *kt.SearchKey, added kt.Position) {
	const leafFact = byte(headerPiece) + 1
	t.Digest.Add(le.AppendUint64(append(append(make([]byte, 0, 64), leafFact), key[:]...), uint64(added)))
}
