package replica

import (
	"testing"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

func TestMadeUpReservedLabelsDoNotEvictTheSeal(t *testing.T) {
	var labels reservedLabels
	vrf, name := kt.NewVRFKey(kt.Ed25519, [32]byte{1}), chain.TopicSealed.Label(kt.Hash{})
	seal := labels.find(name, vrf)
	seal.record.value = []byte("sealed")
	for log := range byte(2 * mostReserved) {
		labels.find(chain.TopicSuccessor.Label(kt.Hash{log}), vrf)
	}
	if labels.find(name, vrf) != seal || len(labels.known) > mostReserved {
		t.Errorf("the seal was forgotten, or %d labels are too many", len(labels.known))
	}
}
