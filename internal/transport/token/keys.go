package token

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"

	"filippo.io/edwards25519"
	"github.com/golang-jwt/jwt/v5"

	"keyferry.example/keyferry/internal/model/tokenkey"
)

const minRSABits, maxRSABits = 2048, 4096

// The names of the signature algorithms that each kind of key allows. RFC 9864 calls EdDSA on its
// usual curve Ed25519, so those two are one algorithm.
var (
	edAlgorithms  = []string{"EdDSA", "Ed25519"}
	rsaAlgorithms = []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512"}
	ecAlgorithms  = map[string][]string{"P-256": {"ES256"}, "P-384": {"ES384"}, "P-521": {"ES512"}}
)

var curves = map[string]elliptic.Curve{"P-256": elliptic.P256(), "P-384": elliptic.P384(), "P-521": elliptic.P521()}

// errNoKey is the refusal of a token that no key of the set can have signed.
var errNoKey = errors.New("its kid and alg name no known key")

func init() {
	jwt.RegisterSigningMethod("Ed25519", func() jwt.SigningMethod { return namedEd25519{jwt.SigningMethodEdDSA} })
}

type namedEd25519 struct{ jwt.SigningMethod }

func (namedEd25519) Alg() string { return "Ed25519" }

// KeySet is a JSON Web Key Set (RFC 7517) of public keys.
type KeySet struct {
	Keys []Key `json:"keys"`
}

// Key is the members of a JSON Web Key that checking a token needs. It has no place for a private
// key, so one that is in a set by mistake goes no further.
type Key struct {
	ID         string    `json:"kid,omitempty"`
	Type       string    `json:"kty"`
	Use        string    `json:"use,omitempty"`
	Operations []string  `json:"key_ops,omitzero"`
	Algorithm  string    `json:"alg,omitempty"`
	Curve      string    `json:"crv,omitempty"`
	X          Base64URL `json:"x,omitempty"`
	Y          Base64URL `json:"y,omitempty"`
	N          Base64URL `json:"n,omitempty"`
	E          Base64URL `json:"e,omitempty"`
}

// UnmarshalJSON makes a malformed key one of no type, which leaves the rest of its set usable.
func (k *Key) UnmarshalJSON(text []byte) error {
	type members Key
	*k = Key{}
	if json.Unmarshal(text, (*members)(k)) != nil {
		*k = Key{ID: k.ID}
	}
	return nil
}

// verifyingKey is a key of a set, and what it may verify.
type verifyingKey struct {
	id          string
	public      crypto.PublicKey
	algorithms  []string
	unusable    error // why it has none
	fingerprint tokenkey.ID
}

func (k Key) parse() (public crypto.PublicKey, algorithms []string, err error) {
	if k.Use != "" && k.Use != "sig" || k.Operations != nil && !slices.Contains(k.Operations, "verify") {
		return nil, nil, errors.New(`its "use" or "key_ops" says that it is not for signatures`)
	}
	switch {
	case k.Type == "OKP" && k.Curve == "Ed25519":
		public, err = k.ed25519()
		algorithms = edAlgorithms
	case k.Type == "EC" && curves[k.Curve] != nil && len(k.X) == len(k.Y):
		public, err = ecdsa.ParseUncompressedPublicKey(curves[k.Curve], slices.Concat([]byte{4}, k.X, k.Y))
		algorithms = ecAlgorithms[k.Curve]
	case k.Type == "RSA":
		public, err = k.rsa()
		algorithms = rsaAlgorithms
	default:
		return nil, nil, errors.New("it is malformed, or not an Ed25519, ECDSA or RSA key")
	}
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("it is malformed: %w", err)
	case k.Algorithm != "" && !slices.Contains(algorithms, k.Algorithm):
		return nil, nil, fmt.Errorf("%q is not a signature algorithm that its type supports", k.Algorithm)
	case k.Algorithm != "" && k.Type == "RSA": // the others have only one
		algorithms = []string{k.Algorithm}
	}
	return public, algorithms, nil
}

func (k Key) ed25519() (ed25519.PublicKey, error) {
	point, err := new(edwards25519.Point).SetBytes(k.X)
	if err == nil && point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		err = errors.New("anyone can sign for a point of low order")
	}
	return ed25519.PublicKey(k.X), err
}

func (k Key) rsa() (*rsa.PublicKey, error) {
	n, e := new(big.Int).SetBytes(k.N), new(big.Int).SetBytes(k.E)
	if n.BitLen() < minRSABits || n.BitLen() > maxRSABits {
		return nil, fmt.Errorf("an RSA key needs at least %d bits, and at most %d", minRSABits, maxRSABits)
	}
	if !e.IsInt64() || e.Int64() < 3 || e.Int64() > math.MaxInt32 {
		return nil, errors.New("its exponent is out of range")
	}
	return &rsa.PublicKey{N: n, E: int(e.Int64())}, nil
}

// keyring is a parsed key set. An identity provider publishes one set for all its purposes, so a key
// that cannot be used is passed over, as RFC 7517 asks, and is named only to a token that needs it.
type keyring []verifyingKey

// parse fails if the set has keys, and none of them can verify a token.
func (s KeySet) parse() (keyring, error) {
	var (
		ring     keyring
		unusable []error
	)
	for _, k := range s.Keys {
		public, algorithms, err := k.parse()
		if err != nil {
			err = fmt.Errorf("token key %q: %w", k.ID, err)
			unusable = append(unusable, err)
		}
		ring = append(ring, verifyingKey{k.ID, public, algorithms, err, k.fingerprint()})
	}
	if len(unusable) == len(ring) {
		return nil, errors.Join(unusable...)
	}
	return ring, nil
}

// candidates is the jwt.Keyfunc of a keyring.
func (ring keyring) candidates(t *jwt.Token) (any, error) {
	matching, err := ring.matching(t)
	var set jwt.VerificationKeySet
	for _, k := range matching {
		set.Keys = append(set.Keys, k.public)
	}
	return set, err
}

// matching returns the keys that may have signed a token. A kid narrows them down, if both have one.
func (ring keyring) matching(t *jwt.Token) (found keyring, _ error) {
	if _, critical := t.Header["crit"]; critical {
		return nil, errors.New(`its "crit" header demands an extension, and none is supported`)
	}
	id, _ := t.Header["kid"].(string)
	why := errNoKey
	for _, k := range ring {
		switch {
		case id == k.id && k.unusable != nil:
			why = k.unusable
		case (id == k.id || id == "" || k.id == "") && slices.Contains(k.algorithms, t.Method.Alg()):
			found = append(found, k)
		}
	}
	if len(found) == 0 {
		return nil, why
	}
	return found, nil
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
