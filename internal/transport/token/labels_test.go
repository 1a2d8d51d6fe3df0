package token

import (
	"encoding/json"
	"testing"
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
