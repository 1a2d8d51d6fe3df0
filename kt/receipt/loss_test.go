package receipt_test

import (
	"errors"
	"slices"
	"testing"
	"testing/fstest"

	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

func (s *story) lose(record []byte) []byte {
	id := s.old.Config.Hash()
	put(s.next, chain.TopicLost, id, record)
	return receipt.LossProof(id, s.next.Config.Hash(), prove(s.next, chain.TopicLost, id))
}

func (s *story) verifyLoss(proof []byte) (*receipt.RecordedLoss, error) {
	return receipt.Trust{Configs: s.configs()}.VerifyLoss(fstest.MapFS{receipt.LossFile: {Data: proof}})
}

func TestALossVerifiesOnlyAsItWasRecorded(t *testing.T) {
	s := newStory()
	loss := receipt.GiveUp(s.operator, s.old.Config.Hash())
	proof := s.lose(loss.Record())
	if got, err := s.verifyLoss(proof); err != nil || got.Loss != loss || got.In != s.next.Config.Hash() {
		t.Fatalf("got %+v, %v", got, err)
	}
	for i := range proof {
		changed := slices.Clone(proof)
		changed[i] ^= 1
		if _, err := s.verifyLoss(changed); err == nil {
			t.Errorf("it verifies with byte %d changed", i)
		}
	}
	unsigned := loss
	unsigned.Signature[0] ^= 1
	for name, record := range map[string]receipt.Loss{"unsigned": unsigned, "of another log": receipt.GiveUp(s.operator, s.next.Config.Hash())} {
		s := newStory()
		if _, err := s.verifyLoss(s.lose(record.Record())); !errors.Is(err, receipt.ErrInvalid) {
			t.Errorf("a record that is %s gave %v", name, err)
		}
	}
}
