package token

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
)

func TestOnlyAnOwnersTokenMustExpireWithinADay(t *testing.T) {
	policy := Policy{Audience: "keyferry", Rate: 10}
	m := NewMinter([32]byte{1}, policy)
	policy.Keys.Keys = []Key{m.Key()}
	v, label := must(NewVerifier(policy)), []byte("alice")
	for _, token := range []string{m.Owner(label, 24*time.Hour), m.Lookup(1000*time.Hour, 0)} {
		if _, err := v.Verify([]byte(token), time.Now().Add(-leeway/2)); err != nil {
			t.Error(err)
		}
	}
	if _, err := v.Verify([]byte(m.Owner(label, 24*time.Hour+time.Minute)), time.Now()); !api.Is(err, api.Unauthenticated) {
		t.Errorf("an owner's token of over a day gave %v", err)
	}
}

// Issuers were told by release 0.6.1 to add this scope.
func TestTheScopeTicketsChangesNothing(t *testing.T) {
	policy := Policy{Audience: "keyferry", Rate: 10}
	m := NewMinter([32]byte{1}, policy)
	policy.Keys.Keys = []Key{m.Key()}
	token := m.Limited(Only([]byte("bea"))).mint(claims{Scope: scopes{scopeLookup, "tickets"}}, time.Hour)
	if pass := must(must(NewVerifier(policy)).Verify([]byte(token), time.Now())); !pass.Lookups.Allow([]byte("bea")) || pass.Lookups.Allow([]byte("cy")) {
		t.Errorf("got %+v", pass)
	}
}
