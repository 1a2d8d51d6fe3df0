package token

import (
	"testing"
	"time"
)

// Keys with no kid are all candidates for every token.
func TestAPassNamesTheKeyThatSignedIt(t *testing.T) {
	policy := Policy{Audience: "keyferry"}
	minters := []*Minter{NewMinter([32]byte{1}, policy), NewMinter([32]byte{2}, policy), NewMinter([32]byte{3}, policy)}
	for _, m := range minters {
		key := m.Key()
		key.ID = ""
		policy.Keys.Keys = append(policy.Keys.Keys, key)
	}
	v, set := must(NewVerifier(policy)), policy.KeysAt(1)
	for i, m := range minters {
		if pass := must(v.Verify([]byte(m.Owner([]byte("alice"), time.Hour)), time.Now())); pass.Signer != set.Keys[i] {
			t.Errorf("a token of key %d is put down to %q, of %q", i, pass.Signer, set.Keys)
		}
	}
}
