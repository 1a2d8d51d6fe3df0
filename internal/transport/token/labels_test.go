package token

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestOnlyAMissingClaimAllowsEveryLabel(t *testing.T) {
	for text, want := range map[string][2]bool{ // for alice and bea
		`{}`:                                  {true, true},
		`{"lookup_labels": ["em9l", "YmVh"]}`: {false, true},
		`{"lookup_labels": ["YWxpY2U="]}`:     {true, false},
		`{"lookup_labels": ["YWxpYw", ""]}`:   {false, false},
		`{"lookup_labels": []}`:               {false, false},
		`{"lookup_labels": null}`:             {false, false},
	} {
		var c claims
		err := json.Unmarshal([]byte(text), &c)
		if got := [2]bool{c.Lookups.Allow([]byte("alice")), c.Lookups.Allow([]byte("bea"))}; err != nil || got != want {
			t.Errorf("%s: got %v and %v, want %v", text, got, err, want)
		}
	}
	for _, text := range []string{`{"lookup_labels": "YmVh"}`, `{"lookup_labels": ["bea@chat.example"]}`} {
		if json.Unmarshal([]byte(text), new(claims)) == nil {
			t.Errorf("%s is accepted", text)
		}
	}
}

func TestTheScopeForLatestValuesLimitsEveryOther(t *testing.T) {
	minter := NewMinter([32]byte{1}, Policy{Audience: "a"})
	verifier, err := NewVerifier(Policy{Keys: KeySet{Keys: []Key{minter.Key()}}, Audience: "a", Rate: 1})
	if err != nil {
		t.Fatal(err)
	}
	for scope, versions := range map[string]bool{
		"lookup": true, "owner": true, "lookup-latest": false, "owner lookup-latest": false, "edge lookup lookup-latest": false,
	} {
		pass, err := verifier.Verify([]byte(minter.mint(claims{Scope: strings.Fields(scope), Label: new(Base64URL("me"))}, time.Hour)), time.Now())
		if err != nil || pass.Lookups.AllowVersions() != versions || pass.Edge {
			t.Errorf("%s gave %+v (%v)", scope, pass, err)
		}
	}
}
