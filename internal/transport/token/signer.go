package token

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"

	"github.com/golang-jwt/jwt/v5"

	"keyferry.example/keyferry/internal/model/tokenkey"
)

// KeysAt returns what the policy trusts, as the Set of some revision.
func (p Policy) KeysAt(revision uint64) *tokenkey.Set {
	set := &tokenkey.Set{Revision: revision, Provider: tokenkey.ProviderPrefix + fingerprint([]byte(p.KeysURL))}
	for _, key := range p.Keys.Keys {
		set.Keys = append(set.Keys, key.fingerprint())
	}
	return set
}

// fingerprint must stay the same from release to release, since nodes of two releases compare it.
func (k Key) fingerprint() tokenkey.ID {
	encoded, _ := json.Marshal(k) // it was read from JSON
	return fingerprint(encoded)
}

func fingerprint(content []byte) tokenkey.ID {
	sum := sha256.Sum256(content)
	return tokenkey.ID(hex.EncodeToString(sum[:16]))
}

// signerOf names the key or provider that signed a verified token. It checks the signature again only if several keys may have.
func (v *Verifier) signerOf(t *jwt.Token) tokenkey.ID {
	matching, _ := v.keys.matching(t) // one of them has verified it
	signed, _ := split([]byte(t.Raw))
	for len(matching) > 1 && t.Method.Verify(string(signed), t.Signature, matching[0].public) != nil {
		matching = matching[1:]
	}
	if !slices.Contains(v.named.Keys, matching[0].fingerprint) {
		return v.named.Provider
	}
	return matching[0].fingerprint
}
