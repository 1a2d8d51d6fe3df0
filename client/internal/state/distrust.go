package state

import (
	"crypto/sha256"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A Mark ends once its caveats are acknowledged, so that the owner's repair becomes usable. The copy that the recovery
// brought back may still hold a revoked key, so State.Distrusted keeps its digest until the user has checked that value.

func digestOfValue(value []byte) kt.Hash {
	return sha256.Sum256(chain.Value{Kind: chain.KindUser, Bytes: value}.Encode())
}

// distrustCopy notes the value of a CaveatReverted about a recovery's copy, which is version 0.
func distrustCopy(s *State, n Notice) {
	if n.Caveat == CaveatReverted && n.Version == 0 && len(n.Value) > 0 {
		put(&s.Distrusted, string(n.Label), digestOfValue(n.Value))
		s.touch(kindDistrusted, 0, string(n.Label))
	}
}

// Distrusts reports whether a user's value is the label's flagged copy, in whichever version it now stands.
func Distrusts(s *State, label, value []byte) bool {
	digest, noted := s.Distrusted[string(label)]
	return noted && digest == digestOfValue(value)
}

// TrustValue ends the distrust of a value, if there is any.
func TrustValue(s *State, label, value []byte) {
	if Distrusts(s, label, value) {
		delete(s.Distrusted, string(label))
		s.touch(kindDistrusted, 0, string(label))
	}
}
