package receipt

import (
	"crypto/ed25519"
	"io/fs"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// LossFile is the file of a log's folder that proves its Loss.
const LossFile = "lost"

const (
	lossMagic      = "KFLS\x01"
	lossProofMagic = "KFLP\x01"
	lossContext    = "keyferry lost log v1\x00"
)

// Loss is the operator's signed word that a sealed log's data is lost, so that the log goes without retiring.
// It excepts every device from closing that log.
type Loss struct {
	Log       kt.Hash
	Operator  OperatorKey
	Signature Signature
}

// GiveUp signs the loss of a log.
func GiveUp(operator ed25519.PrivateKey, log kt.Hash) Loss {
	l := Loss{Log: log, Operator: OperatorKey(KeyOf(operator))}
	l.Signature = Signature(ed25519.Sign(operator, l.claim()))
	return l
}

func (l Loss) claim() []byte { return append([]byte(lossContext), l.Log[:]...) }

// Record returns the record that goes under chain.TopicLost.
func (l Loss) Record() []byte {
	return slices.Concat([]byte(lossMagic), l.Log[:], l.Operator[:], l.Signature[:])
}

// ParseLoss is the inverse of Loss.Record. It checks the operator's signature.
func ParseLoss(record []byte) (l Loss, _ error) {
	in := cryptobyte.String(record)
	if !readMagic(&in, lossMagic) || !in.CopyBytes(l.Log[:]) || !in.CopyBytes(l.Operator[:]) || !in.CopyBytes(l.Signature[:]) || !in.Empty() {
		return l, invalid("malformed record of a loss")
	}
	if !ed25519.Verify(l.Operator[:], l.claim(), l.Signature[:]) {
		return l, invalid("the operator did not sign the loss")
	}
	return l, nil
}

// LossProof returns the contents of LossFile, given the recording log's response to chain.TopicLost's Request.
func LossProof(log, recorder kt.Hash, response []byte) []byte {
	return slices.Concat([]byte(lossProofMagic), log[:], recorder[:], response)
}

// RecordedLoss is a loss that has been verified, and where it is.
type RecordedLoss struct {
	Loss
	In   kt.Hash       // the recording log
	Head kt.SignedRoot // a head of that log which holds it
}

// VerifyLoss checks the LossFile of a log's folder. The recording log must be trusted, or be one to which the folder's seals and notices lead.
func (t Trust) VerifyLoss(files fs.FS) (*RecordedLoss, error) {
	proof, err := readSmall(files, LossFile)
	if err != nil {
		return nil, err
	}
	var log kt.Hash
	r, in := new(RecordedLoss), cryptobyte.String(proof)
	if !readMagic(&in, lossProofMagic) || !in.CopyBytes(log[:]) || !in.CopyBytes(r.In[:]) {
		return nil, invalid("the proof of the loss is malformed")
	}
	recorder, err := verifierFor(r.In, t.extended(files).Configs)
	if err != nil {
		return nil, err
	}
	record, found, err := chain.TopicLost.ReadKept(recorder, log, in)
	if err != nil {
		return nil, invalid("%v", err)
	}
	if r.Loss, err = ParseLoss(record); err != nil {
		return nil, err
	} else if r.Log != log {
		return nil, invalid("the record is of another log's loss")
	}
	r.Head = found.View.Head()
	return r, nil
}
