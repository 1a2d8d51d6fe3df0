package mover

import (
	"testing"

	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func TestACopyNeedsAProofOfItsLabelsKey(t *testing.T) {
	vrf := kt.NewVRFKey(kt.Ed25519, [32]byte{1})
	config := &kt.Configuration{Suite: kt.Ed25519, VRFKey: vrf.Public()}
	items := []protocol.Item{{Label: []byte("alice")}, {Label: []byte("bob")}}
	own, other := vrf.Step([]byte("alice"), 0), vrf.Step([]byte("bob"), 0)
	for name, test := range map[string]struct {
		key   kt.SearchKey
		proof []byte
		sound bool
	}{
		"its own key":                 {own.Key, own.Proof, true},
		"another key, with its proof": {other.Key, other.Proof, false},
		"another key, with own proof": {other.Key, own.Proof, false},
		"another key, with no proof":  {other.Key, nil, false},
		"its own key, with no proof":  {own.Key, nil, false},
	} {
		copies := []protocol.PutResult{{Leaf: kt.Leaf{Key: test.key}, Proof: test.proof}}
		for early, proofs := range map[string][]protocol.PutResult{
			"no proofs": {{}, {}}, "right ones": {{Proof: own.Proof}, {Proof: other.Proof}}, "swapped ones": {{Proof: other.Proof}, {Proof: own.Proof}},
		} {
			var keys provenKeys
			if err := keys.learn(config, items, proofs); (err != nil) != (early == "swapped ones") {
				t.Errorf("a precomputation with %s: got %v", early, err)
			}
			if err := keys.check(config, items[:1], copies); (err == nil) != test.sound {
				t.Errorf("%s, after a precomputation with %s: got %v", name, early, err)
			}
		}
	}
}

func TestAnEarlyProofCountsForItsOwnLogAlone(t *testing.T) {
	vrf, items := kt.NewVRFKey(kt.Ed25519, [32]byte{1}), []protocol.Item{{Label: []byte("alice")}}
	config, step := &kt.Configuration{Suite: kt.Ed25519, VRFKey: vrf.Public()}, vrf.Step(items[0].Label, 0)
	copies := []protocol.PutResult{{Leaf: kt.Leaf{Key: step.Key}, Proof: step.Proof}}
	var keys provenKeys
	if err := keys.learn(config, items, copies); err != nil {
		t.Fatal(err)
	}
	if left, _ := keys.unproven(config.Hash(), items, copies); len(left) > 0 {
		t.Error("the proof would be verified again")
	}
	if keys.check(&kt.Configuration{Suite: kt.Ed25519, VRFKey: kt.NewVRFKey(kt.Ed25519, [32]byte{2}).Public()}, items, copies) == nil {
		t.Error("the proof passed for another log")
	}
}
