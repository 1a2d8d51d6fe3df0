package token

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// The scopes. An owner may also look up.
const (
	scopeLookup = "lookup"
	scopeOwner  = "owner"
)

type claims struct {
	jwt.RegisteredClaims
	Scope   scopes     `json:"scope"`
	Scp     scopes     `json:"scp,omitempty"`   // what some identity providers call the scope
	Label   *Base64URL `json:"label,omitempty"` // that an owner may write; the empty label is one
	Lookups Labels     `json:"lookup_labels,omitzero"`
	Rate    float64    `json:"rate,omitempty"` // requests a second, in place of the policy's
}

func (c *claims) grants(scope string) bool {
	return slices.Contains(c.Scope, scope) || slices.Contains(c.Scp, scope)
}

// scopes is written as words with spaces between them, as in OAuth. It is also read from an array.
type scopes []string

func (s scopes) MarshalJSON() ([]byte, error) { return json.Marshal(strings.Join(s, " ")) }

func (s *scopes) UnmarshalJSON(text []byte) error {
	var words string
	if json.Unmarshal(text, &words) != nil {
		return json.Unmarshal(text, (*[]string)(s))
	}
	*s = strings.Fields(words)
	return nil
}
