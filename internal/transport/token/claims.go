package token

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// The scopes. An owner may also look up. An edge's token has the scope for lookups too.
const (
	scopeLookup = "lookup"
	scopeOwner  = "owner"
	scopeEdge   = "edge"
	// scopeLatest allows lookups of latest values only, whatever other scopes the token has.
	scopeLatest = "lookup-latest"
)

type claims struct {
	jwt.RegisteredClaims
	Scope   scopes     `json:"scope"`
	Scp     scopes     `json:"scp,omitempty"`   // what some identity providers call the scope
	Label   *Base64URL `json:"label,omitempty"` // that an owner may write; the empty label is one
	Lookups Labels     `json:"lookup_labels,omitzero"`
	Rate    float64    `json:"rate,omitempty"` // requests a second, in place of the policy's
}

// UnmarshalJSON matches the claims' names exactly, as RFC 7519 asks. Package json alone would ignore their
// case, and let a claim that the issuer does not reserve stand in for one that it does.
func (c *claims) UnmarshalJSON(text []byte) error {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(text, &members); err != nil {
		return err
	}
	for name, field := range map[string]any{
		"iss": &c.Issuer, "aud": &c.Audience, "exp": &date{&c.ExpiresAt}, "nbf": &date{&c.NotBefore},
		"scope": &c.Scope, "scp": &c.Scp, "label": &c.Label, "lookup_labels": &c.Lookups, "rate": &c.Rate,
	} {
		if value, given := members[name]; given {
			if err := json.Unmarshal(value, field); err != nil {
				return fmt.Errorf("claim %s: %w", name, err)
			}
		}
	}
	return nil
}

// date reads a claim's time. It refuses one so distant that the library's conversion could wrap it from the future into the past.
type date struct{ into **jwt.NumericDate }

const mostSeconds = 1 << 62

func (d *date) UnmarshalJSON(text []byte) error {
	var number json.Number
	if err := json.Unmarshal(text, &number); err != nil {
		return err
	}
	if seconds, _ := number.Float64(); math.Abs(seconds) > mostSeconds { // a number that is out of range gives an infinity
		return errors.New("the time is out of range")
	}
	return json.Unmarshal(text, d.into)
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
