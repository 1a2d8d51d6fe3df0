// Package token mints and checks the JSON Web Tokens that phones present.
package token

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"keyferry.example/keyferry/internal/model/tokenkey"
)

// Policy says which tokens a node accepts.
type Policy struct {
	Keys     KeySet  `json:"keys"`
	KeysURL  string  `json:"keys_url,omitempty"` // of more keys, which a Source fetches
	Issuer   string  `json:"issuer,omitempty"`   // any, if empty
	Audience string  `json:"audience"`
	Rate     float64 `json:"rate"` // requests a second, for one token at one replica
	// Own names those of the Keys that are the cluster's, and not the account service's. An edge's token
	// from one of them lasts a year, and so is held to neither Issuer nor Audience, which may change meanwhile.
	Own []tokenkey.ID `json:"own,omitempty"`
}

// Minter signs tokens, as an account service would.
type Minter struct {
	private    ed25519.PrivateKey
	public     Key
	policy     Policy
	lookups    Labels
	latestOnly bool
}

// NewMinter returns a minter whose tokens suit the policy, once that lists its key.
func NewMinter(seed [32]byte, policy Policy) *Minter {
	private := ed25519.NewKeyFromSeed(seed[:])
	x := Base64URL(private.Public().(ed25519.PublicKey))
	id := sha256.Sum256(x)
	return &Minter{private, Key{ID: hex.EncodeToString(id[:4]), Type: "OKP", Curve: "Ed25519", X: x}, policy, Labels{}, false}
}

// Key returns the public key that checks the minter's tokens.
func (m *Minter) Key() Key { return m.public }

// Limited returns a minter whose tokens may look up only some labels, and an owner's its own.
func (m Minter) Limited(lookups Labels) *Minter {
	m.lookups = lookups
	return &m
}

// LatestOnly returns a minter whose tokens may read no earlier value, except an owner's of its own label.
func (m Minter) LatestOnly() *Minter {
	m.latestOnly = true
	return &m
}

// Lookup returns a token for lookups. A rate of zero leaves the policy's in force.
func (m *Minter) Lookup(life time.Duration, rate float64) string {
	return m.mint(claims{Scope: scopes{scopeLookup}, Rate: rate}, life)
}

// Edge returns a token that may look up any label, and ask which servers hold it.
func (m *Minter) Edge(life time.Duration, rate float64) string {
	return m.mint(claims{Scope: scopes{scopeEdge, scopeLookup}, Rate: rate}, life)
}

// UnverifiedExpiry returns when a token says that it expires, or the zero time.
func UnverifiedExpiry(token string) time.Time {
	var c claims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &c); err != nil || c.ExpiresAt == nil {
		return time.Time{}
	}
	return c.ExpiresAt.Time
}

// Owner returns a token that may also update and monitor one label.
func (m *Minter) Owner(label []byte, life time.Duration) string {
	return m.mint(claims{Scope: scopes{scopeOwner}, Label: new(Base64URL(label))}, life)
}

func (m *Minter) mint(c claims, life time.Duration) string {
	c.Issuer, c.Audience = m.policy.Issuer, jwt.ClaimStrings{m.policy.Audience}
	c.Lookups, c.ExpiresAt = m.lookups, jwt.NewNumericDate(time.Now().Add(life))
	if m.latestOnly {
		c.Scope = append(slices.DeleteFunc(c.Scope, func(scope string) bool { return scope == scopeLookup }), scopeLatest)
	}
	t := jwt.NewWithClaims(jwt.SigningMethodEdDSA, c)
	t.Header["kid"] = m.public.ID
	signed, err := t.SignedString(m.private)
	if err != nil {
		panic(err) // only a key of the wrong type, or a rate that is not finite, fails
	}
	return signed
}
