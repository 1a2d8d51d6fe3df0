package receipt_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/kt/chain"
	"keyferry.example/keyferry/kt/receipt"
)

func TestListThatWasEverInADistinguishedEntryCannotBeSwapped(t *testing.T) {
	for _, c := range []struct{ before, held, after int }{{0, 200, 0}, {130, 3, 70}, {5, 1, 300}} {
		s := newStory()
		id, r := s.old.Config.Hash(), s.receipt()
		s.next.Advance(c.before, time.Hour)
		put(s.next, chain.TopicEnrolment, id, r.Enrolment.Encode())
		s.next.Advance(c.held, 2*time.Hour)
		s.next.Remove(chain.TopicEnrolment.Label(id), 0)
		s.next.Advance(c.after, time.Hour)
		r.Cohorts, r.Outcomes = r.Cohorts[:1], r.Outcomes[:1]
		_, err := receipt.Verify(s.publish(&r.Enrolment, r), s.configs(), nil)
		if err == nil || !strings.Contains(err.Error(), "never changed") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestListIsProvenOverManyPagesAndNoneCanBeLeftOut(t *testing.T) {
	s := newStory()
	s.next.Advance(200, time.Hour)
	files, proofs := s.tell(), s.proofs()
	recorded, err := receipt.Verify(files, s.configs(), nil)
	if err != nil || !recorded.ListProven || len(proofs.Frozen) < 4 {
		t.Fatalf("%v, with %d responses", err, len(proofs.Frozen))
	}
	whole := proofs.Frozen
	for i := range whole {
		proofs.Frozen = slices.Delete(slices.Clone(whole), i, i+1)
		files[receipt.ProofsFile].Data = proofs.Encode()
		if _, err := receipt.Verify(files, s.configs(), nil); err == nil {
			t.Errorf("it verifies without response %d", i)
		}
	}
}

func TestFolderInTheFirstFormatVerifiesWithItsListUnproven(t *testing.T) {
	s := newStory()
	files, proofs := s.tell(), s.proofs()
	proofs.Frozen = nil
	files[receipt.ProofsFile].Data = append([]byte("KFPR\x01"), proofs.Encode()[len("KFPR\x02")+2:]...)
	if recorded, err := receipt.Verify(files, s.configs(), nil); err != nil || recorded.ListProven {
		t.Errorf("got %+v, %v", recorded, err)
	}
}
