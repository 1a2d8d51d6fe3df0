package token

import (
	"testing"
	"time"
)

func TestOnlyAnEdgesTokenFromTheClustersKeyOutlastsItsIssuer(t *testing.T) {
	before := Policy{Audience: "keyferry"}
	own, accounts := NewMinter([32]byte{1}, before), NewMinter([32]byte{2}, before)
	for _, after := range []Policy{{Issuer: "accounts", Audience: "keyferry"}, {Audience: "keys"}} {
		after.Keys.Keys, after.Own = []Key{accounts.Key(), own.Key()}, append(after.Own, own.Key().fingerprint())
		v := must(NewVerifier(after))
		if pass, err := v.Verify([]byte(own.Edge(time.Hour, 1)), time.Now()); err != nil || !pass.Edge {
			t.Errorf("an edge's token got %v", err)
		}
		for name, token := range map[string]string{
			"the account service's": accounts.Edge(time.Hour, 1), "an expired one": own.Edge(-time.Hour, 1),
			"a phone's": own.Lookup(time.Hour, 1), "an owner's": own.Owner([]byte("alice"), time.Hour),
		} {
			if _, err := v.Verify([]byte(token), time.Now()); err == nil {
				t.Errorf("%s was accepted", name)
			}
		}
	}
}
