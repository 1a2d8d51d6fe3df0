package move

import (
	"testing"

	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

func TestACopyNeedsAProofOfItsLabelsKey(t *testing.T) {
	vrf := kt.NewVRFKey(kt.Ed25519, [32]byte{1})
	config := &kt.Configuration{Suite: kt.Ed25519, VRFKey: vrf.Public()}
	own, other := vrf.Step([]byte("alice"), 0), vrf.Step([]byte("bob"), 0)
	for name, test := range map[string]struct {
		key   kt.SearchKey
		proof []byte
		sound bool
	}{
		"its own key":                 {own.Key, own.Proof, true},
		"another key, with its proof": {other.Key, other.Proof, false},
		"another key, with no proof":  {other.Key, nil, false},
		"its own key, with no proof":  {own.Key, nil, false},
	} {
		copies := []protocol.PutResult{{Leaf: kt.Leaf{Key: test.key}, Proof: test.proof}}
		if err := checkKeys(config, []protocol.Item{{Label: []byte("alice")}}, copies); (err == nil) != test.sound {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
