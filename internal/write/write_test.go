package write

import (
	"reflect"
	"testing"

	"keyferry.example/keyferry/kt"
)

// A label may gain versions between its rehearsal and the fence.
func TestReadyStepsAreUsedOnlyForTheirOwnVersion(t *testing.T) {
	p, label := Preparer{VRF: kt.NewVRFKey(kt.Ed25519, [32]byte{1})}, []byte("label")
	for rehearsed := range kt.Version(9) {
		ready := p.Steps(label, rehearsed, 1, nil)
		for first := range kt.Version(9) {
			got := p.Steps(label, first, 1, ready)
			if !reflect.DeepEqual(got, p.Steps(label, first, 1, nil)) {
				t.Errorf("the steps for version %d changed those for %d", rehearsed, first)
			}
			if first == rehearsed && len(got) > 0 && &got[0] != &ready[0] {
				t.Errorf("the steps for version %d were evaluated again", first)
			}
		}
	}
}
