package receipt

import (
	"bytes"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

// The starts of a receipt. The second is used only for one that the first cannot express.
const (
	receiptMagic       = "KFRC\x01"
	secondReceiptMagic = "KFRC\x02"
)

// The first byte of an encoded outcome.
const (
	outcomeFinished = 1
	outcomeExcepted = 2
	outcomePartial  = 3 // excepted, with the statements of some devices
)

// Outcome is why a log's retirement no longer waits for one cohort.
type Outcome struct {
	// Exception is nil if every device in the cohort made its statement.
	Exception *Exception
	// Closed is how many devices of an excepted cohort made theirs. Receipt.Closed covers any cohort.
	Closed uint32
	// Statements is the root of the tree over Leaf of each key with its signature, if there are any.
	Statements kt.Hash
}

// Partial reports whether the cohort is excepted although some of its devices made statements.
func (o Outcome) Partial() bool { return o.Exception != nil && o.Closed > 0 }

func (o Outcome) closed(c Cohort) uint32 {
	if o.Exception == nil {
		return c.Devices
	}
	return o.Closed
}

// Receipt accounts for every cohort of a sealed log.
type Receipt struct {
	Enrolment
	Final    kt.SignedRoot
	Outcomes []Outcome // one for each of the Cohorts
	// Override is nil unless the operator said that the receipt should be recorded early, or with few statements.
	Override *Override
}

// AllClosed returns the sum of Closed over the cohorts. Count takes a device that is in several once.
func (r *Receipt) AllClosed() (total uint64) {
	for i := range r.Cohorts {
		total += uint64(r.Closed(i))
	}
	return total
}

// Closed returns how many statements the receipt commits to for the cohort at an index.
func (r *Receipt) Closed(index int) uint32 { return r.Outcomes[index].closed(r.Cohorts[index]) }

// Summarised reports whether a log records only a summary of the receipt.
func (r *Receipt) Summarised() bool {
	return len(r.Cohorts) > maxListed || slices.ContainsFunc(r.Outcomes, Outcome.Partial)
}

// Record returns the record that goes under chain.TopicReceipt.
func (r *Receipt) Record() []byte {
	if r.Summarised() {
		return r.summary().Encode()
	}
	return r.Encode()
}

// Encode returns the whole receipt, as ReceiptFile has it.
func (r *Receipt) Encode() []byte {
	magic, version := receiptMagic, 1
	if r.Summarised() {
		magic, version = secondReceiptMagic, 2
	}
	return encode(magic, func(b *cryptobyte.Builder) {
		r.add(b, version)
		addHead(b, r.recordedHead())
		for _, o := range r.Outcomes {
			o.add(b)
		}
	})
}

func addHead(b *cryptobyte.Builder, head kt.SignedRoot) {
	b.AddUint64(uint64(head.Size))
	b.AddBytes(head.Root[:])
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(head.Signature) })
}

func readHead(in *cryptobyte.String, head *kt.SignedRoot) bool {
	return in.ReadUint64((*uint64)(&head.Size)) && in.CopyBytes(head.Root[:]) &&
		in.ReadUint16LengthPrefixed((*cryptobyte.String)(&head.Signature))
}

func (o Outcome) add(b *cryptobyte.Builder) {
	switch {
	case o.Exception == nil:
		b.AddUint8(outcomeFinished)
		b.AddBytes(o.Statements[:])
		return
	case o.Partial():
		b.AddUint8(outcomePartial)
		b.AddUint32(o.Closed)
		b.AddBytes(o.Statements[:])
	default:
		b.AddUint8(outcomeExcepted)
	}
	addText(b, o.Exception.Reason)
	b.AddBytes(o.Exception.Signature[:])
}

// Parse is the inverse of Encode. It also checks the operator's signature on each exception, and on an override.
// For a record that is only a summary it fails with ErrSummary.
func Parse(encoded []byte) (*Receipt, error) {
	if bytes.HasPrefix(encoded, []byte(summaryMagic)) {
		return nil, ErrSummary
	}
	r := new(Receipt)
	if in := cryptobyte.String(bytes.Clone(encoded)); !r.readAll(&in) {
		return nil, invalid("malformed receipt")
	}
	for i, o := range r.Outcomes {
		if err := o.checkException(r.Operator, r.Log, r.Cohorts[i]); err != nil {
			return nil, err
		}
	}
	if err := r.takeOverride(); err != nil {
		return nil, err
	}
	return r, nil
}

func (o Outcome) checkException(operator OperatorKey, log kt.Hash, c Cohort) error {
	if o.Exception != nil && !o.Exception.SignedBy(operator, log, c) {
		return invalid("the operator did not sign the exception for cohort %q", c.Name)
	}
	return nil
}

func (r *Receipt) readAll(in *cryptobyte.String) bool {
	magic, version := receiptMagic, 1
	if bytes.HasPrefix(*in, []byte(secondReceiptMagic)) {
		magic, version = secondReceiptMagic, 2
	}
	ok := readMagic(in, magic) && r.read(in, version) && readHead(in, &r.Final)
	r.Outcomes = make([]Outcome, len(r.Cohorts))
	for i := range r.Outcomes {
		ok = ok && r.Outcomes[i].read(in, r.Cohorts[i])
	}
	return ok && in.Empty() && r.Summarised() == (version > 1)
}

func (o *Outcome) read(in *cryptobyte.String, c Cohort) bool {
	var kind uint8
	ok := in.ReadUint8(&kind)
	switch kind {
	case outcomeFinished:
		return in.CopyBytes(o.Statements[:])
	case outcomePartial:
		ok = in.ReadUint32(&o.Closed) && o.Closed > 0 && o.Closed < c.Devices && in.CopyBytes(o.Statements[:])
	case outcomeExcepted:
	default:
		return false
	}
	o.Exception = new(Exception)
	return ok && readText(in, &o.Exception.Reason, CheckReason) && in.CopyBytes(o.Exception.Signature[:])
}

// Settles checks that r is about the given final head and accounts for exactly the frozen list,
// which is the record under chain.TopicEnrolment. A head is its size and root: anyone can turn
// one ECDSA signature of it into another.
func (r *Receipt) Settles(enrolment []byte, final kt.SignedRoot) error {
	return r.summary().Settles(enrolment, final)
}
