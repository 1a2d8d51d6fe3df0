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
	// InStatements is empty, and Signature unused, unless the cohort has finished.
	InStatements []byte
	Signature    Signature
}

// Append appends the membership's bytes to out.
func (m *Membership) Append(out []byte) []byte {
	out = append(append(out, byte(len(m.Cohort))), m.Cohort...)
	out = append(binary.BigEndian.AppendUint32(out, m.Index), m.InRoster...)
	if len(m.InStatements) == 0 {
		return append(out, 0)
	}
	return slices.Concat(out, []byte{1}, m.Signature[:], m.InStatements)
}

// Standing is how a receipt counted a device in one cohort.
type Standing struct {
	Log    kt.Hash
	Cohort string
	// Exception is the operator's reason for not waiting for the cohort.
	// If it is empty, the receipt rests on the device's own statement.
	Exception string
}

// Standing checks the answer to an inquiry against r. No standings mean that the device was not
// shown to be enrolled: that is the worst case for it, and so needs no proof.
func (r *Receipt) Standing(device DeviceKey, answer []byte) ([]Standing, error) {
	var standings []Standing
	for in := cryptobyte.String(answer); !in.Empty(); {
		var m membership
		if !m.read(&in) || len(standings) > 0 && standings[len(standings)-1].Cohort >= m.cohort {
			return nil, invalid("malformed answer to an inquiry")
		}
		standing, err := r.check(device, &m)
		if err != nil {
			return nil, err
		}
		standings = append(standings, standing)
	}
	return standings, nil
}

func (r *Receipt) check(device DeviceKey, m *membership) (Standing, error) {
	i := slices.IndexFunc(r.Cohorts, func(c Cohort) bool { return c.Name == m.cohort })
	if i < 0 || !m.leadsTo(r.Cohorts[i].Roster, r.Cohorts[i], Leaf(device[:]), m.inRoster) {
		return Standing{}, invalid("the receipt does not have this device in cohort %q", m.cohort)
	}
	if exception := r.Outcomes[i].Exception; exception != nil {
		return Standing{r.Log, m.cohort, exception.Reason}, nil
	}
	counted := m.leadsTo(r.Outcomes[i].Statements, r.Cohorts[i], Leaf(slices.Concat(device[:], m.signature[:])), m.inStatements)
	if !counted || !r.statement(device, m.signature).Genuine() {
		return Standing{}, invalid("the receipt has cohort %q as finished, but no statement by this device is shown", m.cohort)
	}
	return Standing{Log: r.Log, Cohort: m.cohort}, nil
}

// membership is a decoded Membership.
type membership struct {
	cohort                 string
	index                  uint32
	inRoster, inStatements kt.InclusionProof
	signature              Signature
}

func (m *membership) read(in *cryptobyte.String) bool {
	var finished uint8
	ok := readText(in, &m.cohort, CheckName) && in.ReadUint32(&m.index) && readPath(in, &m.inRoster) && in.ReadUint8(&finished)
	return ok && (finished == 0 || finished == 1 && in.CopyBytes(m.signature[:]) && readPath(in, &m.inStatements))
}

func readPath(in *cryptobyte.String, proof *kt.InclusionProof) bool {
	var err error
	*proof, *in, err = kt.ReadInclusionProof(*in)
	return err == nil
}

func (m *membership) leadsTo(root kt.Hash, cohort Cohort, leaf kt.Hash, proof kt.InclusionProof) bool {
	claim := kt.LogClaim{Size: kt.Size(cohort.Devices), Leaves: []kt.LogLeaf{{Position: kt.Position(m.index), Value: leaf}}}
	frontier, err := kt.CheckLog(proof, claim)
	return err == nil && frontier.Root() == root
}
