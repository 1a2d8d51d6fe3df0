package receipt_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing/fstest"
	"time"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/kttest"
	"keyferry.example/keyferry/kt/receipt"
	"keyferry.example/keyferry/kt/tile"
)

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
}

func put(log *kttest.Log, topic chain.Topic, about kt.Hash, record []byte) {
	log.Put(topic.Label(about), chain.Value{Kind: chain.KindRecord, Bytes: record}.Encode())
	log.Commit(time.Second)
}

func prove(log *kttest.Log, topic chain.Topic, about kt.Hash) []byte {
	response, _, _ := log.Answer("search", topic.Request(about).Encode(), false)
	return response
}

func seal(log, next *kttest.Log) kt.SignedRoot {
	id := next.Config.Hash()
	put(log, chain.TopicSealed, log.Config.Hash(), id[:])
	return log.Head()
}

func root(rows [][]byte, width int) kt.Hash {
	var tree tile.Builder
	for _, row := range rows {
		tree.Append(receipt.Leaf(row[:width]))
	}
	return tree.Finish()
}

// story is a retirement that its operator may tell untruthfully. Cohort "awake" has finished,
// and "drawer" is excepted.
type story struct {
	old, next     *kttest.Log
	operator      ed25519.PrivateKey
	final         kt.SignedRoot
	awake, drawer [][]byte // rows
}

func newStory() *story {
	s := &story{old: kttest.New(kt.P256, 1, time.Hour), next: kttest.New(kt.Ed25519, 2, time.Hour), operator: newKey(0)}
	s.old.Advance(4, time.Second)
	s.final = seal(s.old, s.next)
	for seed := range byte(5) {
		s.awake = append(s.awake, s.row(newKey(1+seed), s.final))
	}
	for seed := range byte(2) {
		s.drawer = append(s.drawer, newKey(10 + seed)[32:])
	}
	slices.SortFunc(s.awake, bytes.Compare)
	slices.SortFunc(s.drawer, bytes.Compare)
	return s
}

func (s *story) row(device ed25519.PrivateKey, head kt.SignedRoot) []byte {
	statement := receipt.Sign(device, s.old.Config.Hash(), head)
	return slices.Concat(statement.Device[:], statement.Signature[:])
}

func (s *story) configs() []*kt.Configuration {
	return []*kt.Configuration{s.old.Config, s.next.Config}
}

// receipt commits to the rows, whatever they are.
func (s *story) receipt() *receipt.Receipt {
	r := &receipt.Receipt{Final: s.final, Enrolment: receipt.Enrolment{
		Log: s.old.Config.Hash(), Operator: receipt.OperatorKey(receipt.KeyOf(s.operator)),
		Cohorts: []receipt.Cohort{
			{Name: "awake", Devices: uint32(len(s.awake)), Roster: root(s.awake, receipt.KeyRow)},
			{Name: "drawer", Devices: uint32(len(s.drawer)), Roster: root(s.drawer, receipt.KeyRow)},
		},
	}}
	r.Outcomes = []receipt.Outcome{
		{Statements: root(s.awake, receipt.SignedRow)},
		{Exception: receipt.Except(s.operator, r.Log, r.Cohorts[1], "out of support")},
	}
	return r
}

// publish records a frozen list and a receipt in the next log, and returns the receipt's folder.
func (s *story) publish(frozen *receipt.Enrolment, r *receipt.Receipt) fstest.MapFS {
	id := s.old.Config.Hash()
	put(s.next, chain.TopicFinal, id, chain.EncodeFinal(s.final))
	put(s.next, chain.TopicEnrolment, id, frozen.Encode())
	put(s.next, chain.TopicReceipt, id, r.Record())
	return fstest.MapFS{
		receipt.ReceiptFile:   {Data: r.Encode()},
		receipt.ProofsFile:    {Data: s.proofs().Encode()},
		receipt.CohortFile(0): {Data: append([]byte(receipt.CohortMagic), bytes.Join(s.awake, nil)...)},
		receipt.CohortFile(1): {Data: append([]byte(receipt.CohortMagic), bytes.Join(s.drawer, nil)...)},
	}
}

func (s *story) proofs() *receipt.Proofs {
	id := s.old.Config.Hash()
	verifier, _ := kt.NewVerifier(s.next.Config, nil)
	// An operator who lies publishes whatever its log answered.
	frozen, _ := receipt.ProveFrozen(verifier, id, prove(s.next, chain.TopicEnrolment, id), func(op string, request []byte) ([]byte, error) {
		response, _, err := s.next.Answer(op, request, false)
		return response, err
	})
	return &receipt.Proofs{
		Frozen:    frozen,
		Seals:     [][]byte{prove(s.old, chain.TopicSealed, id)},
		Final:     prove(s.next, chain.TopicFinal, id),
		Enrolment: prove(s.next, chain.TopicEnrolment, id),
		Receipt:   prove(s.next, chain.TopicReceipt, id),
	}
}

// tell publishes the receipt for the story as it stands.
func (s *story) tell() fstest.MapFS { return s.publish(&s.receipt().Enrolment, s.receipt()) }

// membership proves the place of a row of "awake", or of "drawer" if its rows are given.
func membership(name string, rows [][]byte, index int) *receipt.Membership {
	path := func(width int) []byte {
		var leaves []kt.Hash
		for _, row := range rows {
			leaves = append(leaves, receipt.Leaf(row[:width]))
		}
		tree := tile.NewReader(kt.Size(len(rows)), func(tile.Place) ([]kt.Hash, error) { return leaves, nil })
		return kt.ProveLog(nil, tree, 0, kt.Size(len(rows)), []kt.Position{kt.Position(index)})
	}
	m := &receipt.Membership{Cohort: name, Index: uint32(index), InRoster: path(receipt.KeyRow)}
	if len(rows[index]) == receipt.SignedRow {
		m.Signature, m.InStatements = receipt.Signature(rows[index][receipt.KeyRow:]), path(receipt.SignedRow)
	}
	return m
}
