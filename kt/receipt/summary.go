package receipt

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/tile"
)

const summaryMagic = "KFRS\x01"

// ErrSummary reports a record that commits to a list or a receipt without spelling it out.
// It wraps ErrInvalid.
var ErrSummary = fmt.Errorf("%w: the record is only a summary", ErrInvalid)

// listSummary commits to an Enrolment.
type listSummary struct {
	Log      kt.Hash // of the retiring log's configuration
	operator OperatorKey
	count    uint16
	cohorts  kt.Hash // the root of the tree over Leaf of each encoded Cohort
}

func (e *Enrolment) summary() listSummary {
	return listSummary{e.Log, e.Operator, uint16(len(e.Cohorts)), newTree(e.Cohorts, Cohort.add).root}
}

func (s listSummary) add(b *cryptobyte.Builder) {
	b.AddBytes(s.Log[:])
	b.AddBytes(s.operator[:])
	b.AddUint16(s.count)
	b.AddBytes(s.cohorts[:])
}

func (s *listSummary) read(in *cryptobyte.String) bool {
	return in.CopyBytes(s.Log[:]) && in.CopyBytes(s.operator[:]) && in.ReadUint16(&s.count) && in.CopyBytes(s.cohorts[:])
}

// matches reports whether a record under chain.TopicEnrolment is of the same list.
func (s listSummary) matches(record []byte) bool {
	list, err := ParseEnrolment(record)
	if errors.Is(err, ErrSummary) {
		return s.count > maxListed && bytes.Equal(record, encode(listSummaryMagic, s.add))
	}
	return err == nil && list.summary() == s
}

// Summary is what a device learns from the record under chain.TopicReceipt. It commits to the whole
// receipt in a size that does not grow with it. The registrar proves the parts that concern a device.
type Summary struct {
	listSummary
	final    kt.SignedRoot
	outcomes kt.Hash // the root of the tree over Leaf of each encoded Outcome
	// whole is the receipt, if the record spells it out.
	whole *Receipt
}

func (r *Receipt) summary() *Summary {
	s := &Summary{listSummary: r.Enrolment.summary(), final: r.recordedHead(), outcomes: newTree(r.Outcomes, Outcome.add).root}
	if !r.Summarised() {
		s.whole = r
	}
	return s
}

// Encode returns the record.
func (s *Summary) Encode() []byte {
	if s.whole != nil {
		return s.whole.Encode()
	}
	return encode(summaryMagic, func(b *cryptobyte.Builder) {
		s.add(b)
		addHead(b, s.final)
		b.AddBytes(s.outcomes[:])
	})
}

// ParseRecord reads what Receipt.Record returns.
func ParseRecord(record []byte) (*Summary, error) {
	if bytes.HasPrefix(record, []byte(receiptMagic)) {
		r, err := Parse(record)
		if err != nil {
			return nil, err
		}
		return r.summary(), nil
	}
	s, in := new(Summary), cryptobyte.String(bytes.Clone(record))
	ok := readMagic(&in, summaryMagic) && s.read(&in) && readHead(&in, &s.final) && in.CopyBytes(s.outcomes[:])
	if !ok || !in.Empty() {
		return nil, invalid("malformed receipt")
	}
	return s, nil
}

// Settles is Receipt.Settles.
func (s *Summary) Settles(enrolment []byte, final kt.SignedRoot) error {
	switch {
	case !s.matches(enrolment):
		return invalid("the receipt's cohorts are not those of the frozen list")
	case s.final.Size != final.Size || s.final.Root != final.Root:
		return invalid("the receipt names another head than the log's final one")
	}
	return nil
}

// tree is a tree that is small enough to keep in memory.
type tree struct {
	size  kt.Size
	root  kt.Hash
	tiles map[tile.Place][]kt.Hash
}

func leafOf[T any](item T, add func(T, *cryptobyte.Builder)) kt.Hash {
	return Leaf(encode("", func(b *cryptobyte.Builder) { add(item, b) }))
}

func newTree[T any](items []T, add func(T, *cryptobyte.Builder)) tree {
	t := tree{size: kt.Size(len(items)), tiles: make(map[tile.Place][]kt.Hash)}
	builder := tile.Builder{Emit: func(p tile.Place, hashes []kt.Hash) { t.tiles[p] = hashes }}
	for _, item := range items {
		builder.Append(leafOf(item, add))
	}
	t.root = builder.Finish()
	return t
}

func (t tree) prove(index int) []byte {
	tiles := tile.NewReader(t.size, func(p tile.Place) ([]kt.Hash, error) { return t.tiles[p], nil })
	return kt.ProveLog(nil, tiles, 0, t.size, []kt.Position{kt.Position(index)})
}

// Extracts returns what must go before a Membership of each cohort, in the answer to an Inquiry: the
// cohort and its outcome, proved against the record. They are empty unless the receipt is Summarised.
func (r *Receipt) Extracts() [][]byte {
	extracts := make([][]byte, len(r.Cohorts))
	if !r.Summarised() {
		return extracts
	}
	cohorts, outcomes := newTree(r.Cohorts, Cohort.add), newTree(r.Outcomes, Outcome.add)
	for i := range extracts {
		extracts[i] = encode("", func(b *cryptobyte.Builder) {
			b.AddUint16(uint16(i))
			r.Cohorts[i].add(b)
			r.Outcomes[i].add(b)
			b.AddBytes(cohorts.prove(i))
			b.AddBytes(outcomes.prove(i))
		})
	}
	return extracts
}

// extract is one cohort's part of a receipt.
type extract struct {
	cohort  Cohort
	outcome Outcome
}

// readExtract reads and checks one of Receipt.Extracts.
func (s *Summary) readExtract(in *cryptobyte.String) (x extract, err error) {
	var (
		index                 uint16
		inCohorts, inOutcomes kt.InclusionProof
	)
	ok := in.ReadUint16(&index) && x.cohort.read(in) && x.outcome.read(in, x.cohort) && readPath(in, &inCohorts) && readPath(in, &inOutcomes)
	if !ok {
		return x, errMalformedAnswer
	}
	if !leadsTo(s.cohorts, uint32(s.count), uint32(index), leafOf(x.cohort, Cohort.add), inCohorts) ||
		!leadsTo(s.outcomes, uint32(s.count), uint32(index), leafOf(x.outcome, Outcome.add), inOutcomes) {
		return x, invalid("the recorded receipt does not say that of cohort %q", x.cohort.Name)
	}
	return x, x.outcome.checkException(s.operator, s.Log, x.cohort)
}
