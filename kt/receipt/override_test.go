package receipt_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"keyferry.example/keyferry/kt/receipt"
)

func TestAnOverrideCanBeNeitherChangedNorLeftOut(t *testing.T) {
	s := newStory()
	r := s.receipt()
	r.Overrule(s.operator, "the disks are failing", time.Minute)
	files := s.publish(&r.Enrolment, r)
	proofs := files[receipt.ProofsFile].Data
	recorded, err := receipt.VerifyRecorded(r.Encode(), proofs, s.configs())
	if err != nil || !reflect.DeepEqual(recorded.Receipt, r) {
		t.Fatalf("got %+v, %v, want %+v", recorded, err, r)
	}

	later := s.receipt()
	later.Overrule(s.operator, "the disks are failing", 0)
	for name, other := range map[string]*receipt.Receipt{"left out": s.receipt(), "signed anew": later} {
		if _, err := receipt.VerifyRecorded(other.Encode(), proofs, s.configs()); !errors.Is(err, receipt.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}

	stranger, moved := s.receipt(), s.receipt()
	stranger.Overrule(newKey(9), "the disks are failing", time.Minute)
	moved.Override, moved.Outcomes[0] = r.Override, receipt.Outcome{Exception: receipt.Except(s.operator, r.Log, r.Cohorts[0], "lost")}
	for name, encoded := range map[string][]byte{
		"a stranger's": stranger.Encode(), "with other outcomes": moved.Encode(),
		"reworded": bytes.Replace(r.Encode(), []byte("failing"), []byte("working"), 1),
	} {
		if _, err := receipt.Parse(encoded); !errors.Is(err, receipt.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
