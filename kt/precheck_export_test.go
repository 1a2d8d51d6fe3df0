package kt

// Remembers reports whether the verifier's Memo has a claim.
func (v *Verifier) Remembers(c VRFClaim) bool {
	_, err := v.memo.do(v.appendStepSubject(nil, c.Label, c.Version, c.Proof), func() (SearchKey, error) { return SearchKey{}, ErrProof })
	return err == nil
}
