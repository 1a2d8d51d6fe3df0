package token

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

// KeySet is a JSON Web Key Set (RFC 7517) of public keys.
type KeySet struct {
	Keys []Key `json:"keys"`
}

// Key is a JSON Web Key: Ed25519, P-256 or RSA.
type Key struct {
	ID    string    `json:"kid,omitempty"`
	Type  string    `json:"kty"`
	Curve string    `json:"crv,omitempty"`
	X     Base64URL `json:"x,omitempty"`
	Y     Base64URL `json:"y,omitempty"`
	N     Base64URL `json:"n,omitempty"`
	E     Base64URL `json:"e,omitempty"`
}

func (k Key) public() (crypto.PublicKey, error) {
	switch {
	case k.Type == "OKP" && k.Curve == "Ed25519" && len(k.X) == ed25519.PublicKeySize:
		return ed25519.PublicKey(k.X), nil
	case k.Type == "EC" && k.Curve == "P-256":
		const uncompressed = 4
		return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), slices.Concat([]byte{uncompressed}, k.X, k.Y))
	case k.Type == "RSA" && len(k.N) >= 2048/8 && len(k.E) > 0 && len(k.E) <= 3:
		return &rsa.PublicKey{N: new(big.Int).SetBytes(k.N), E: int(new(big.Int).SetBytes(k.E).Int64())}, nil
	}
	return nil, errors.New("it is not an Ed25519 key, a P-256 key, or an RSA key of at least 2048 bits")
}

func (s KeySet) byID() (map[string]crypto.PublicKey, error) {
	keys := map[string]crypto.PublicKey{}
	for _, k := range s.Keys {
		public, err := k.public()
		if err != nil {
			return nil, fmt.Errorf("token key %q: %w", k.ID, err)
		}
		if keys[k.ID] != nil {
			return nil, fmt.Errorf("two token keys have the kid %q", k.ID)
		}
		keys[k.ID] = public
	}
	return keys, nil
}

// Base64URL is bytes in the encoding that JSON Web Tokens use.
type Base64URL []byte

// MarshalText implements encoding.TextMarshaler.
func (b Base64URL) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, b), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Base64URL) UnmarshalText(text []byte) (err error) {
	*b, err = base64.RawURLEncoding.DecodeString(strings.TrimRight(string(text), "="))
	return err
}
