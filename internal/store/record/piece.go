package record

import (
	"keyferry.example/keyferry/internal/store/checked"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/vrf"
)

// piece is some of what is known about one version: a byte that says which parts it has, and then
// those parts in order. The nil piece has none.
type piece []byte

// parts is a set of parts.
type parts byte

const (
	positionPart   parts = 1 << iota // 4 bytes
	commitmentPart                   // left out where the value gives it
	keyPart                          // left out where the proof gives it
	proofPart                        // its length (1), and the proof
	valuePart                        // the opening and the value, to the end; left out once erased
	// latePart has no bytes. It marks a step that came after its version's record was written, which the front keeps for good.
	latePart
)

const (
	positionSize = 4
	openingSize  = len(kt.Opening{})
)

// has reports whether p has any of the parts.
func (p piece) has(wanted parts) bool { return len(p) > 0 && parts(p[0])&wanted != 0 }

// get returns one part, or nil.
func (p piece) get(wanted parts) []byte {
	if !p.has(wanted) {
		return nil
	}
	rest := cursor(p[1:])
	for before := positionPart; before < wanted; before <<= 1 {
		if p.has(before) {
			rest.take(before.sizeIn(rest))
		}
	}
	return rest.take(wanted.sizeIn(rest))
}

// sizeIn returns the length of the one part that starts b.
func (part parts) sizeIn(b []byte) int {
	switch part {
	case positionPart:
		return positionSize
	case commitmentPart, keyPart:
		return len(kt.Hash{})
	case proofPart:
		return 1 + int(checked.Cut(b, 0, 1)[0])
	default:
		return max(len(b), openingSize)
	}
}

// startPiece returns a piece with no parts, in the given buffer.
func startPiece(room []byte) piece { return append(room[:0], 0) }

// withVersion adds a version's position, and its commitment unless the piece will have a value that gives it.
func (p piece) withVersion(v *Version, opens bool) piece {
	p[0] |= byte(positionPart)
	if p = le.AppendUint32(p, uint32(v.Position)); !opens {
		p = p.with(commitmentPart, v.Commitment[:])
	}
	return p
}

// withValue ends a piece with a version's opening and value, if it has those.
func (p piece) withValue(v *Version) piece {
	if len(v.Value) == 0 {
		return p
	}
	return append(p.with(valuePart, v.Opening[:]), v.Value...)
}

// closed returns, in the given buffer, the piece without its value. If it has a position it then has its commitment.
func (p piece) closed(room, label []byte, v kt.Version) piece {
	out := startPiece(room)
	if p.has(positionPart) {
		commitment := p.commitment(label, v)
		out = out.with(positionPart, p.get(positionPart)).with(commitmentPart, commitment[:])
	}
	return out.withStepOf(p)
}

// with adds a part that comes after those that p has, unless it is nil.
func (p piece) with(part parts, b []byte) piece {
	if b != nil {
		p[0] |= byte(part)
	}
	return append(p, b...)
}

// withStepOf adds the step that another piece has, if it has one.
func (p piece) withStepOf(other piece) piece {
	return p.with(keyPart, other.get(keyPart)).with(proofPart, other.get(proofPart))
}

func (p piece) withStep(s *kt.Step) piece {
	if key, quick := vrf.QuickOutput(s.Proof); !quick || kt.SearchKey(key) != s.Key {
		p = p.with(keyPart, s.Key[:])
	}
	return append(p.with(proofPart, []byte{byte(len(s.Proof))}), s.Proof...)
}

func (p piece) step(v kt.Version) kt.Step {
	proof := p.get(proofPart)[1:]
	if p.has(keyPart) {
		return kt.Step{Version: v, Key: kt.SearchKey(p.get(keyPart)), Proof: proof}
	}
	key, quick := vrf.QuickOutput(proof)
	checked.Require(quick, "a step has no key")
	return kt.Step{Version: v, Key: kt.SearchKey(key), Proof: proof}
}

// value opens the version. Even an empty value has its envelope, so only an erased one has no bytes.
func (p piece) value() (opening kt.Opening, value []byte, ok bool) {
	if b := p.get(valuePart); b != nil {
		return kt.Opening(b), b[openingSize:], true
	}
	return opening, nil, false
}

// commitment returns the commitment, kept or not.
func (p piece) commitment(label []byte, v kt.Version) kt.Hash {
	if p.has(commitmentPart) {
		return kt.Hash(p.get(commitmentPart))
	}
	opening, value, ok := p.value()
	checked.Require(ok, "a version has no commitment")
	return kt.Commit(opening, label, v, value)
}
