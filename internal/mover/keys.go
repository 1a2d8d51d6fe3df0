package mover

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

var errWrongKey = errors.New("a copy is not under its label's key")

// provenKeys remembers the VRF proofs that were verified before a piece's labels were frozen. Verifying is most of a
// mover's work, and a pass has only a quarter of a period between the new log's epoch and the old log's.
// It is safe for concurrent use.
type provenKeys struct {
	mu    sync.Mutex
	log   kt.Hash            // the configuration under which every step was verified
	steps map[string]kt.Step // for version 0, by label
}

// learn verifies and remembers the proofs with which the new log has answered a precomputation. It need give none.
func (k *provenKeys) learn(config *kt.Configuration, items []protocol.Item, results []protocol.PutResult) error {
	claims := make([]kt.VRFClaim, 0, len(items))
	for i := range min(len(items), len(results)) {
		if proof := results[i].Proof; len(proof) > 0 {
			claims = append(claims, kt.VRFClaim{Label: items[i].Label, Proof: proof})
		}
	}
	keys, err := verifyAll(config, claims)
	if err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if log := config.Hash(); k.log != log {
		k.log, k.steps = log, make(map[string]kt.Step, len(claims))
	}
	for i, c := range claims {
		k.steps[string(c.Label)] = kt.Step{Key: keys[i], Proof: c.Proof}
	}
	return nil
}

// check checks that each copy is where a phone will look for it. It verifies every proof but those that
// learn has verified for the same log, label and key.
func (k *provenKeys) check(config *kt.Configuration, items []protocol.Item, copies []protocol.PutResult) error {
	claims, claimed := k.unproven(config.Hash(), items, copies)
	keys, err := verifyAll(config, claims)
	if err == nil && !slices.Equal(keys, claimed) {
		return errWrongKey
	}
	return err
}

// unproven returns the copies' claims that are not remembered, and the key that each should establish.
func (k *provenKeys) unproven(log kt.Hash, items []protocol.Item, copies []protocol.PutResult) (claims []kt.VRFClaim, keys []kt.SearchKey) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i, copied := range copies {
		step, known := k.steps[string(items[i].Label)]
		if !known || k.log != log || step.Key != copied.Leaf.Key || !bytes.Equal(step.Proof, copied.Proof) {
			claims, keys = append(claims, kt.VRFClaim{Label: items[i].Label, Proof: copied.Proof}), append(keys, copied.Leaf.Key)
		}
	}
	return claims, keys
}

func verifyAll(config *kt.Configuration, claims []kt.VRFClaim) ([]kt.SearchKey, error) {
	vrf, err := kt.NewVRFVerifier(config)
	if err != nil {
		return nil, err
	}
	keys, err := vrf.VerifyAll(claims)
	if err != nil {
		return nil, errWrongKey
	}
	return keys, nil
}
