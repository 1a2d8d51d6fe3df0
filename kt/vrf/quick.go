package vrf

// QuickOutput returns the output that a proof claims, without checking it, if that takes no curve
// arithmetic. That is so for P-256, but an Ed25519 output hashes a multiple of the proof's point.
func QuickOutput(proof []byte) (output Output, ok bool) {
	if !HasQuickOutput(proof) {
		return Output{}, false
	}
	return p256Output(proof[:p256PointSize]), true
}

// HasQuickOutput reports whether QuickOutput can read a proof.
func HasQuickOutput(proof []byte) bool { return len(proof) == P256ProofSize }
