package receipt

import (
	"bytes"
	"crypto/sha256"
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
	// recoveredProofsMagic starts a file that has a Notice.
	recoveredProofsMagic = "KFPR\x03"
	// firstProofsMagic starts a file that has no Frozen.
	firstProofsMagic = "KFPR\x01"
	// maxSmallFile bounds what is read of the two files that are read whole.
	maxSmallFile = 16 << 20
)

// LogFile names the file that has a log's configuration. It is read only for a hash that a verified seal or notice gives.
func LogFile(log kt.Hash) string { return fmt.Sprintf("log-%x", log) }

// Proofs shows that a receipt is recorded. Each proof is the response to a chain.Topic's Request.
type Proofs struct {
	// Seals has the seal of the retiring log, and then of each log between it and the recording one.
	Seals [][]byte
	// Notice, if a recovery came between, leads from the first seal to the log that has the second, or records.
	Notice []byte
	// These are the recording log's, all at one head.
	Final, Enrolment, Receipt []byte
	// Frozen is what ProveFrozen returns.
	Frozen [][]byte

	firstFormat bool
}

// Encode returns the contents of ProofsFile.
func (p *Proofs) Encode() []byte {
	b := cryptobyte.NewBuilder([]byte(proofsMagic))
	if p.Notice != nil {
		b = cryptobyte.NewBuilder([]byte(recoveredProofsMagic))
		b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(p.Notice) })
	}
	b.AddUint16(uint16(len(p.Frozen)))
	for _, part := range slices.Concat(p.Frozen, [][]byte{p.Final, p.Enrolment, p.Receipt}, p.Seals) {
		b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(part) })
	}
	return b.BytesOrPanic()
}

// ParseProofs reads the contents of ProofsFile, and verifies nothing.
func ParseProofs(encoded []byte) (*Proofs, error) {
	var (
		parts  [][]byte
		frozen uint16
		notice cryptobyte.String
	)
	rest, first := bytes.CutPrefix(encoded, []byte(firstProofsMagic))
	rest, recovered := bytes.CutPrefix(rest, []byte(recoveredProofsMagic))
	in := cryptobyte.String(rest)
	ok := first && !recovered
	if !first {
		ok = (recovered && in.ReadUint24LengthPrefixed(&notice) && len(notice) > 0 || !recovered && readMagic(&in, proofsMagic)) && in.ReadUint16(&frozen)
	}
	for ok && !in.Empty() {
		var part cryptobyte.String
		ok = in.ReadUint24LengthPrefixed(&part) && len(part) > 0
		parts = append(parts, part)
	}
	if !ok || len(parts) < int(frozen)+4 {
		return nil, invalid("the file of proofs is malformed")
	}
	kept := parts[frozen:]
	return &Proofs{Frozen: parts[:frozen], Final: kept[0], Enrolment: kept[1], Receipt: kept[2], Seals: kept[3:], Notice: notice, firstFormat: first}, nil
}

// Recorded is a receipt that has been verified, and where it is.
type Recorded struct {
	*Receipt
	In   kt.Hash       // the recording log
	Head kt.SignedRoot // a head of that log which holds it
	// ListProven says that no distinguished entry ever held another list of cohorts. It is false for a
	// folder in the first format, which cannot show that, until the folder is written again.
	ListProven bool
	// Distinct is set only by Verify, which reads the cohorts' files.
	Distinct Count
}

// Verify checks a receipt's folder with nothing but the logs' configurations, at any later time:
// that the log is sealed, that its successor recorded this receipt and the same frozen list,
// and every roster, statement and exception. For progress see Receipt.VerifyEvidence.
// A receipt that was recorded after a recovery needs [Trust.Verify].
func Verify(files fs.FS, configs []*kt.Configuration, progress func(done, total uint64)) (*Recorded, error) {
	return Trust{Configs: configs}.Verify(files, progress)
}

// Trust is what an app ships, and all that a verifier takes for granted.
type Trust struct {
	Configs      []*kt.Configuration
	RecoveryKeys chain.RecoveryKeys
	Notice       []byte   // the directory's latest, if it has one
	Earlier      [][]byte // the notices before that, which other recovery keys may have signed
}

// Verify is like the function of that name.
func (t Trust) Verify(files fs.FS, progress func(done, total uint64)) (*Recorded, error) {
	record, err := readSmall(files, ReceiptFile)
	if err != nil {
		return nil, err
	}
	proofs, err := readSmall(files, ProofsFile)
	if err != nil {
		return nil, err
	}
	recorded, err := t.extended(files).verifyRecorded(record, proofs, files)
	if err == nil {
		err = recorded.VerifyEvidence(files, progress)
	}
	if err == nil {
		recorded.Distinct, err = recorded.Count(files)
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
	return Trust{Configs: configs}.VerifyRecorded(record, encodedProofs)
}

// VerifyRecorded is like the function of that name.
func (t Trust) VerifyRecorded(record, encodedProofs []byte) (*Recorded, error) {
	return t.verifyRecorded(record, encodedProofs, nil)
}

func (t Trust) verifyRecorded(record, encodedProofs []byte, files fs.FS) (*Recorded, error) {
	r, err := Parse(record)
	if err != nil {
		return nil, err
	}
	proofs, err := ParseProofs(encodedProofs)
	if err != nil {
		return nil, err
	}
	final, recorder, err := proofs.followSeals(r.Log, t, files)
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
func (p *Proofs) followSeals(log kt.Hash, t Trust, files fs.FS) (final kt.SignedRoot, last *kt.Verifier, err error) {
	last, err = verifierFor(log, t.Configs)
	for i := 0; i < len(p.Seals) && err == nil; i++ {
		head, successor, sealErr := chain.ReadKeptSeal(last, p.Seals[i])
		if sealErr != nil {
			return final, nil, invalid("%v", sealErr)
		}
		if i == 0 {
			final = head
		}
		if i == 0 && p.Notice != nil {
			if successor, err = t.follow(p.Notice, chain.End{Log: log, Size: final.Size, Root: final.Root}); err != nil {
				return final, nil, err
			}
		}
		last, err = verifierFor(successor, slices.Concat(t.Configs, offered(files, successor)))
	}
	return final, last, err
}

// offered returns what a folder, which may be nil, gives as a log's configuration. Its hash has yet to be checked.
func offered(files fs.FS, log kt.Hash) []*kt.Configuration {
	if files == nil {
		return nil
	}
	encoded, errFile := readSmall(files, LogFile(log))
	config, err := kt.ParseConfiguration(encoded)
	if errFile != nil || err != nil {
		return nil
	}
	return []*kt.Configuration{config}
}

// ErrUnknownNotice reports a proof that rests on a notice which the verifier has no reason to accept.
var ErrUnknownNotice = errors.New("the receipt was recorded after a recovery, whose notice is neither among those given nor signed by the keys given: " +
	"verify it with what the app has shipped since that recovery")

// follow returns the log to which a notice sends phones, if they would accept it and it agrees with a log's seal.
func (t Trust) follow(encoded []byte, sealed chain.End) (successor kt.Hash, _ error) {
	notice, err := chain.ParseNotice(encoded)
	if err != nil {
		return successor, invalid("%v", err)
	}
	same := func(encoded []byte) bool {
		shipped, err := chain.ParseNotice(encoded)
		return err == nil && shipped.Says(notice)
	}
	if !same(t.Notice) && !slices.ContainsFunc(t.Earlier, same) && t.RecoveryKeys.Verify(notice) != nil {
		return successor, ErrUnknownNotice
	}
	if end, _ := notice.End(sealed.Log); end != sealed {
		return successor, invalid("the notice does not end the log at its seal")
	}
	return sha256.Sum256(notice.Successor.Configuration), nil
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
		case !want.topic.Same(record, want.record):
			return nil, invalid("the log's %s record differs from this receipt", want.topic)
		case i > 0 && found.View.Head().Root != recorded.Head.Root:
			return nil, invalid("the records are proved at different heads")
		}
		recorded.Head = found.View.Head()
	}
	return recorded, nil
}
