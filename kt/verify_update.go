package kt

import "slices"

// Updated is a verified answer to an update: the versions that one entry added to the label.
type Updated struct {
	View     *View
	Owner    *Owner
	Position Position
	// Values holds version First and those after it. It shares memory with the response, or with the
	// request. The value of a version that the log says was erased is nil, and no other is.
	First  Version
	Values [][]byte
	// Openings has the opening of each of those, or zero for an erased one.
	Openings []Opening
	// Commitments has the commitment to each of those, which outlasts an erasure.
	Commitments []Hash
	// Own says that the values are the request's. Otherwise those were disregarded.
	Own bool
	// Proven is false if the entry is distinguished. The draft then leaves the proof that it holds the
	// values to owner monitoring, so they are only claims until Owner.Verified reaches Position.
	Proven bool
	// Lacked is the timestamp of the last entry before Position that the response covers, so the versions were added after
	// that time. It is zero if Position is only an upper bound.
	Lacked Timestamp
	// Time is the timestamp of the entry at Position if the versions are Proven, and otherwise zero.
	Time Timestamp
}

// Update checks the answer to owner.UpdateRequest(b.View, values).
func (v *Verifier) Update(b Basis, owner *Owner, values [][]byte, response []byte) (*Updated, error) {
	return v.checkUpdate(b, owner, values, response, false)
}

// Recap checks the answer to owner.UpdateRequest(b.View, nil), sent as a recap. The result's Position
// may be later than the entry that added the version, if it is not Proven. After a recap that was
// Closing, the owner can learn of further versions only by those.
func (v *Verifier) Recap(b Basis, owner *Owner, response []byte) (*Updated, error) {
	return v.checkUpdate(b, owner, nil, response, true)
}

// Claimed returns the entry that the answer to an update names, and the first value that it shows, unless that is erased.
// It checks no proof, so it is only for the log's own operator.
func (v *Verifier) Claimed(response []byte) (position Position, value []byte, _ error) {
	x := v.open(Basis{}, response)
	defer x.release()
	position = readNumber[Position](&x.in)
	values, openings := readVector[uint8](&x.in, nil, readOpaque[uint32]), readVector[uint8](&x.in, nil, readOpening)
	if len(values) > 0 && len(openings) > 0 && openings[0] != (Opening{}) {
		value = values[0]
	}
	x.in.rest = nil
	return position, value, x.in.end()
}

func (v *Verifier) checkUpdate(b Basis, owner *Owner, values [][]byte, response []byte, recap bool) (*Updated, error) {
	x := v.open(b, response)
	defer x.release()
	u := &Updated{Position: readNumber[Position](&x.in), First: successor(owner.Greatest())}
	u.Values = readVector[uint8](&x.in, nil, readOpaque[uint32])
	openings := readVector[uint8](&x.in, nil, readOpening)
	x.readSteps(int(readNumber[uint8](&x.in)))
	if err := x.start(recap && b.Closing); err != nil {
		return nil, err
	}
	u.Own = len(u.Values) == 0
	if u.Own {
		u.Values = slices.Clone(values)
	}
	in, ok := owner.insertionAt(u.Position, len(u.Values))
	in.recap = recap
	if !ok || u.Position > x.size.Last() || len(openings) != len(u.Values) {
		return nil, badProof("the new versions cannot be where the log says, or lack their openings")
	}
	x.keys = append(x.keys, owner.keys...)
	x.learnSteps(owner.label, appendUpdateVersions(nil, in.previous, in.Version), func(Version) bool { return false })
	u.commit(x, openings, owner.label)
	u.Proven = !x.update(in, owner)
	var err error
	u.View, err = x.finish()
	if err != nil {
		return nil, err
	}
	if before, _ := x.ledger.find(u.Position); before > 0 && (u.Proven || !recap) {
		u.Lacked = x.ledger[before-1].Timestamp
	}
	if at, covered := x.ledger.find(u.Position); covered && u.Proven {
		u.Time = x.ledger[at].Timestamp
	}
	u.Owner = owner.extended(in.MapEntry, u.Proven, x.keys)
	return u, nil
}

// commit opens every value, and has the rest of the response checked against those commitments.
func (u *Updated) commit(x *exchange, openings []Opening, label []byte) {
	u.Openings = openings
	for i, opening := range openings {
		u.Commitments = append(u.Commitments, u.open(i, opening, label))
		x.keys.commit(u.First+Version(i), u.Commitments[i])
	}
}

// open returns the commitment to one of the values, and leaves that value nil exactly if it was erased.
func (u *Updated) open(i int, opening Opening, label []byte) Hash {
	value := u.Values[i]
	if !u.Own && opening == (Opening{}) && len(value) == hashSize {
		u.Values[i] = nil
		return Hash(value)
	}
	if value == nil {
		u.Values[i] = []byte{}
	}
	return Commit(opening, label, u.First+Version(i), value)
}
