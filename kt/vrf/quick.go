package vrf

// QuickOutput returns the output that a proof claims, without checking it, if that takes no curve
// arithmetic. It does for Ed25519, whose output hashes a multiple of the proof's point.
func QuickOutput(proof []byte) (output Output, ok bool) {
	if len(proof) != P256ProofSize {
		return Output{}, false
	}
	return p256Output(proof[:p256PointSize]), true
}
