package receipt

import (
	"bytes"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
)

const receiptMagic = "KFRC\x01"

// The first byte of an encoded outcome.
const (
	outcomeFinished = 1
	outcomeExcepted = 2
)

// Outcome is why a log's retirement no longer waits for one cohort.
type Outcome struct {
	// Exception is nil if every device in the cohort made its statement.
	Exception *Exception
	// Statements is then the root of the tree over Leaf of each key with its signature.
	Statements kt.Hash
}

// Receipt accounts for every cohort of a sealed log.
type Receipt struct {
	Enrolment
	Final    kt.SignedRoot
	Outcomes []Outcome // one for each of the Cohorts
}

// Encode returns the record that goes under chain.TopicReceipt.
func (r *Receipt) Encode() []byte {
	b := cryptobyte.NewBuilder([]byte(receiptMagic))
	r.add(b)
	b.AddUint64(uint64(r.Final.Size))
	b.AddBytes(r.Final.Root[:])
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(r.Final.Signature) })
	for _, o := range r.Outcomes {
		o.add(b)
	}
	return b.BytesOrPanic()
}

func (o Outcome) add(b *cryptobyte.Builder) {
	if o.Exception == nil {
		b.AddUint8(outcomeFinished)
		b.AddBytes(o.Statements[:])
		return
	}
	b.AddUint8(outcomeExcepted)
	addText(b, o.Exception.Reason)
	b.AddBytes(o.Exception.Signature[:])
}

// Parse is the inverse of Encode. It also checks the operator's signature on each exception.
func Parse(record []byte) (*Receipt, error) {
	r := new(Receipt)
	if in := cryptobyte.String(bytes.Clone(record)); !r.readAll(&in) {
		return nil, invalid("malformed receipt")
	}
	for i, o := range r.Outcomes {
		if o.Exception != nil && !o.Exception.SignedBy(r.Operator, r.Log, r.Cohorts[i]) {
			return nil, invalid("the operator did not sign the exception for cohort %q", r.Cohorts[i].Name)
		}
	}
	return r, nil
}

func (r *Receipt) readAll(in *cryptobyte.String) bool {
	ok := readMagic(in, receiptMagic) && r.read(in) &&
		in.ReadUint64((*uint64)(&r.Final.Size)) && in.CopyBytes(r.Final.Root[:]) &&
		in.ReadUint16LengthPrefixed((*cryptobyte.String)(&r.Final.Signature))
	r.Outcomes = make([]Outcome, len(r.Cohorts))
	for i := range r.Outcomes {
		ok = ok && r.Outcomes[i].read(in)
	}
	return ok && in.Empty()
}

func (o *Outcome) read(in *cryptobyte.String) bool {
	var kind uint8
	if in.ReadUint8(&kind) && kind == outcomeFinished {
		return in.CopyBytes(o.Statements[:])
	}
	o.Exception = new(Exception)
	return kind == outcomeExcepted && readText(in, &o.Exception.Reason, CheckReason) && in.CopyBytes(o.Exception.Signature[:])
}

// Settles checks that r is about the given final head and accounts for exactly the frozen list,
// which is the record under chain.TopicEnrolment. A head is its size and root: anyone can turn
// one ECDSA signature of it into another.
func (r *Receipt) Settles(enrolment []byte, final kt.SignedRoot) error {
	switch {
	case !bytes.Equal(r.Enrolment.Encode(), enrolment):
		return invalid("the receipt's cohorts are not those of the frozen list")
	case r.Final.Size != final.Size || r.Final.Root != final.Root:
		return invalid("the receipt names another head than the log's final one")
	}
	return nil
}

// statement returns the statement that a row of a finished cohort stands for.
func (r *Receipt) statement(key DeviceKey, signature Signature) Statement {
	return Statement{r.Log, r.Final.Size, r.Final.Root, key, signature}
}
