package receipt

import (
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

// Inquiry asks the registrar how a device was counted towards a log's retirement.
type Inquiry struct {
	Log    kt.Hash
	Device DeviceKey
}

// Encode returns the inquiry's bytes.
func (q Inquiry) Encode() []byte { return slices.Concat(q.Log[:], q.Device[:]) }

// ParseInquiry is the inverse of Encode.
func ParseInquiry(encoded []byte) (q Inquiry, err error) {
	if in := cryptobyte.String(encoded); !in.CopyBytes(q.Log[:]) || !in.CopyBytes(q.Device[:]) || !in.Empty() {
		return Inquiry{}, invalid("malformed inquiry")
	}
	return q, nil
}

// Membership places a device in one cohort. The answer to an Inquiry is a run of them.
// Its proofs are as kt.ProveLog encodes them.
type Membership struct {
	Cohort   string
	Index    uint32 // in the roster
	InRoster []byte
	// InStatements is empty, and Signature unused, unless the receipt has the device's statement.
	InStatements []byte
	Signature    Signature
	// Partial says that the cohort's Outcome is. Rank is then the device's index among those that closed.
	Partial bool
	Rank    uint32
}

// What follows the path in the roster.
const (
	showsNothing   = 0
	showsStatement = 1
	showsRank      = 2 // and then the statement
)

// Append appends the membership's bytes to out.
func (m *Membership) Append(out []byte) []byte {
	out = append(append(out, byte(len(m.Cohort))), m.Cohort...)
	out = append(binary.BigEndian.AppendUint32(out, m.Index), m.InRoster...)
	switch {
	case len(m.InStatements) == 0:
		return append(out, showsNothing)
	case m.Partial:
		out = binary.BigEndian.AppendUint32(append(out, showsRank), m.Rank)
	default:
		out = append(out, showsStatement)
	}
	return slices.Concat(out, m.Signature[:], m.InStatements)
}

// Standing is how a receipt counted a device in one cohort.
type Standing struct {
	Log    kt.Hash
	Cohort string
	// Exception is the operator's reason for not waiting for the device. If it is empty, the receipt
	// counts the device's own statement, whether or not the rest of its cohort finished.
	Exception string
}

var errMalformedAnswer = invalid("malformed answer to an inquiry")

// Standing is Summary.Standing, for one who has the whole receipt.
func (r *Receipt) Standing(device DeviceKey, answer []byte) ([]Standing, error) {
	return r.summary().Standing(device, answer)
}

// Standing checks the answer to an inquiry against s. No standings mean that the device was not
// shown to be enrolled, and an exception that its statement was not shown to be counted. Those are
// the worst cases for it, and so need no proof.
func (s *Summary) Standing(device DeviceKey, answer []byte) ([]Standing, error) {
	var standings []Standing
	for in := cryptobyte.String(answer); !in.Empty(); {
		m, err := s.readMembership(&in)
		if err != nil {
			return nil, err
		}
		if len(standings) > 0 && standings[len(standings)-1].Cohort >= m.name {
			return nil, errMalformedAnswer
		}
		standing, err := s.check(device, &m)
		if err != nil {
			return nil, err
		}
		standings = append(standings, standing)
	}
	return standings, nil
}

// readMembership also finds what the receipt says of the cohort, which is nothing if it has none of that name.
func (s *Summary) readMembership(in *cryptobyte.String) (m membership, err error) {
	if s.whole == nil {
		m.extract, err = s.readExtract(in)
		if err != nil {
			return m, err
		}
	}
	if !m.read(in) {
		return m, errMalformedAnswer
	}
	if s.whole != nil {
		if i := slices.IndexFunc(s.whole.Cohorts, func(c Cohort) bool { return c.Name == m.name }); i >= 0 {
			m.extract = extract{s.whole.Cohorts[i], s.whole.Outcomes[i]}
		}
	}
	return m, nil
}

func (s *Summary) check(device DeviceKey, m *membership) (Standing, error) {
	if m.cohort.Name != m.name || !leadsTo(m.cohort.Roster, m.cohort.Devices, m.index, Leaf(device[:]), m.inRoster) {
		return Standing{}, invalid("the receipt does not have this device in cohort %q", m.name)
	}
	if m.outcome.Exception != nil && m.shows != showsRank {
		return Standing{s.Log, m.name, m.outcome.Exception.Reason}, nil
	}
	counted := leadsTo(m.outcome.Statements, m.outcome.closed(m.cohort), m.rank, Leaf(slices.Concat(device[:], m.signature[:])), m.inStatements)
	if !counted || !(Statement{s.Log, s.final.Size, s.final.Root, device, m.signature}).Genuine() {
		return Standing{}, invalid("the receipt is said to count this device in cohort %q, but no statement by it is shown", m.name)
	}
	return Standing{Log: s.Log, Cohort: m.name}, nil
}

// membership is a decoded Membership, with its cohort's part of the receipt.
type membership struct {
	extract
	name                   string
	index, rank            uint32
	shows                  uint8
	inRoster, inStatements kt.InclusionProof
	signature              Signature
}

func (m *membership) read(in *cryptobyte.String) bool {
	ok := readText(in, &m.name, CheckName) && in.ReadUint32(&m.index) && readPath(in, &m.inRoster) && in.ReadUint8(&m.shows)
	if !ok || m.shows == showsNothing {
		return ok
	}
	m.rank = m.index
	ok = m.shows == showsStatement || m.shows == showsRank && in.ReadUint32(&m.rank)
	return ok && in.CopyBytes(m.signature[:]) && readPath(in, &m.inStatements)
}

func readPath(in *cryptobyte.String, proof *kt.InclusionProof) bool {
	var err error
	*proof, *in, err = kt.ReadInclusionProof(*in)
	return err == nil
}

func leadsTo(root kt.Hash, size, index uint32, leaf kt.Hash, proof kt.InclusionProof) bool {
	if index >= size {
		return false
	}
	claim := kt.LogClaim{Size: kt.Size(size), Leaves: []kt.LogLeaf{{Position: kt.Position(index), Value: leaf}}}
	frontier, err := kt.CheckLog(proof, claim)
	return err == nil && frontier.Root() == root
}
