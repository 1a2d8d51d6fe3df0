package receipt

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// The files of a receipt's folder, besides each cohort's CohortFile and ClosedFile.
const (
	ReceiptFile = "receipt"
	ProofsFile  = "proofs"
)

const (
	proofsMagic = "KFPR\x02"
	// firstProofsMagic starts a file that has no Frozen.
	firstProofsMagic = "KFPR\x01"
	// maxSmallFile bounds what is read of the two files that are read whole.
	maxSmallFile = 16 << 20
)

// Proofs shows that a receipt is recorded. Each proof is the response to a chain.Topic's Request.
type Proofs struct {
	// Seals has the seal of the retiring log, and then of each log between it and the recording one.
	Seals [][]byte
	// These are the recording log's, all at one head.
	Final, Enrolment, Receipt []byte
	// Frozen is what ProveFrozen returns.
	Frozen [][]byte

	firstFormat bool
}

// Encode returns the contents of ProofsFile.
func (p *Proofs) Encode() []byte {
	b := cryptobyte.NewBuilder([]byte(proofsMagic))
	b.AddUint16(uint16(len(p.Frozen)))
	for _, part := range slices.Concat(p.Frozen, [][]byte{p.Final, p.Enrolment, p.Receipt}, p.Seals) {
		b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(part) })
	}
	return b.BytesOrPanic()
}

func parseProofs(encoded []byte) (*Proofs, error) {
	var (
		parts  [][]byte
		frozen uint16
	)
	rest, first := bytes.CutPrefix(encoded, []byte(firstProofsMagic))
	in := cryptobyte.String(rest)
	ok := first || readMagic(&in, proofsMagic) && in.ReadUint16(&frozen)
	for ok && !in.Empty() {
		var part cryptobyte.String
		ok = in.ReadUint24LengthPrefixed(&part) && len(part) > 0
		parts = append(parts, part)
	}
	if !ok || len(parts) < int(frozen)+4 {
		return nil, invalid("the file of proofs is malformed")
	}
	kept := parts[frozen:]
	return &Proofs{Frozen: parts[:frozen], Final: kept[0], Enrolment: kept[1], Receipt: kept[2], Seals: kept[3:], firstFormat: first}, nil
}

// Recorded is a receipt that has been verified, and where it is.
type Recorded struct {
	*Receipt
	In   kt.Hash       // the recording log
	Head kt.SignedRoot // a head of that log which holds it
	// ListProven says that no distinguished entry ever held another list of cohorts. It is false for a
	// folder in the first format, which cannot show that, until the folder is written again.
	ListProven bool
}

// Verify checks a receipt's folder with nothing but the logs' configurations, at any later time:
// that the log is sealed, that its successor recorded this receipt and the same frozen list,
// and every roster, statement and exception. For progress see Receipt.VerifyEvidence.
func Verify(files fs.FS, configs []*kt.Configuration, progress func(done, total uint64)) (*Recorded, error) {
	record, err := readSmall(files, ReceiptFile)
	if err != nil {
		return nil, err
	}
	proofs, err := readSmall(files, ProofsFile)
	if err != nil {
		return nil, err
	}
	recorded, err := VerifyRecorded(record, proofs, configs)
	if err == nil {
		err = recorded.VerifyEvidence(files, progress)
	}
	if err != nil {
		return nil, err
	}
	return recorded, nil
}

func readSmall(files fs.FS, name string) ([]byte, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxSmallFile+1))
}

// ErrUnknownLog reports that a configuration which a proof needs was not given.
var ErrUnknownLog = errors.New("no configuration was given for log")

// VerifyRecorded is the part of Verify that needs only ReceiptFile and ProofsFile.
func VerifyRecorded(record, encodedProofs []byte, configs []*kt.Configuration) (*Recorded, error) {
	r, err := Parse(record)
	if err != nil {
		return nil, err
	}
	proofs, err := parseProofs(encodedProofs)
	if err != nil {
		return nil, err
	}
	final, recorder, err := proofs.followSeals(r.Log, configs)
	if err != nil {
		return nil, err
	}
	if r.Final.Size != final.Size || r.Final.Root != final.Root {
		return nil, invalid("the receipt names another head than the one that the log was sealed with")
	}
	recorded, err := proofs.checkRecords(recorder, r)
	if err != nil || proofs.firstFormat {
		return recorded, err
	}
	if err := proofs.checkFrozen(recorder, r.Log); err != nil {
		return nil, err
	}
	recorded.ListProven = true
	return recorded, nil
}

// followSeals returns a log's final head, and the log to which the seals lead from it.
func (p *Proofs) followSeals(log kt.Hash, configs []*kt.Configuration) (final kt.SignedRoot, last *kt.Verifier, err error) {
	last, err = verifierFor(log, configs)
	for i := 0; i < len(p.Seals) && err == nil; i++ {
		head, successor, sealErr := chain.ReadKeptSeal(last, p.Seals[i])
		if sealErr != nil {
			return final, nil, invalid("%v", sealErr)
		}
		if i == 0 {
			final = head
		}
		last, err = verifierFor(successor, configs)
	}
	return final, last, err
}

func verifierFor(log kt.Hash, configs []*kt.Configuration) (*kt.Verifier, error) {
	i := slices.IndexFunc(configs, func(c *kt.Configuration) bool { return c.Hash() == log })
	if i < 0 {
		return nil, fmt.Errorf("%w %x", ErrUnknownLog, log)
	}
	return kt.NewVerifier(configs[i], nil)
}

func (p *Proofs) checkRecords(recorder *kt.Verifier, r *Receipt) (*Recorded, error) {
	recorded := &Recorded{Receipt: r, In: recorder.Config().Hash()}
	for i, want := range []struct {
		topic         chain.Topic
		proof, record []byte
	}{
		{chain.TopicFinal, p.Final, chain.EncodeFinal(r.Final)},
		{chain.TopicEnrolment, p.Enrolment, r.Enrolment.Encode()},
		{chain.TopicReceipt, p.Receipt, r.Record()},
	} {
		record, found, err := want.topic.ReadKept(recorder, r.Log, want.proof)
		switch {
		case err != nil:
			return nil, invalid("%v", err)
		case !bytes.Equal(record, want.record):
			return nil, invalid("the log's %s record differs from this receipt", want.topic)
		case i > 0 && found.View.Head().Root != recorded.Head.Root:
			return nil, invalid("the records are proved at different heads")
		}
		recorded.Head = found.View.Head()
	}
	return recorded, nil
}
