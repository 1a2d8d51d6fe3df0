package replica

import (
	"reflect"
	"testing"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestRememberedStepsAreThoseOfTheVRF(t *testing.T) {
	s := stepper{vrf: kt.NewVRFKey(kt.Ed25519, [32]byte{1})}
	if s.step([]byte("alice"), 0); !reflect.ValueOf(&s.reserved).Elem().IsZero() {
		t.Error("a user's label was remembered")
	}
	for log := range byte(40) { // enough that labels share slots
		label := chain.TopicSuccessor.Label(kt.Hash{log})
		for _, v := range []kt.Version{0, 1, 0, kt.Version(len(s.reserved))} {
			if got, want := s.step(label, v), s.vrf.Step(label, v); !reflect.DeepEqual(got, want) {
				t.Fatalf("version %d for log %d has the step %v, not %v", v, log, got, want)
			}
		}
	}
}
