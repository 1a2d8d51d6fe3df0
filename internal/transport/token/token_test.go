package token

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"keyferry.example/keyferry/api"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newPair(others ...Key) (*Minter, *Verifier) {
	policy := Policy{Issuer: "accounts", Audience: "keyferry", Rate: 10}
	m := NewMinter([32]byte{1}, policy)
	policy.Keys.Keys = append(others, m.Key())
	return m, must(NewVerifier(policy))
}

// sign makes a token as an account service would. A nil claim is left out.
func sign(method jwt.SigningMethod, kid string, key any, changes jwt.MapClaims) []byte {
	c := jwt.MapClaims{"iss": "accounts", "aud": "keyferry", "exp": time.Now().Add(time.Hour).Unix(), "scope": "profile owner", "label": "YWxpY2U"}
	maps.Copy(c, changes)
	maps.DeleteFunc(c, func(_ string, v any) bool { return v == nil })
	t := jwt.NewWithClaims(method, c)
	t.Header["kid"] = kid
	return []byte(must(t.SignedString(key)))
}

func TestAnAccountServicesKeys(t *testing.T) {
	ec, rs := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must(rsa.GenerateKey(rand.Reader, 2048))
	point := must(ec.PublicKey.Bytes())
	_, v := newPair(Key{ID: "ec", Type: "EC", Curve: "P-256", X: point[1:33], Y: point[33:]}, Key{ID: "rs", Type: "RSA", N: rs.N.Bytes(), E: []byte{1, 0, 1}})
	for _, token := range [][]byte{sign(jwt.SigningMethodES256, "ec", ec, nil), sign(jwt.SigningMethodRS256, "rs", rs, nil)} {
		if pass := must(v.Verify(token, time.Now())); !pass.Owner || string(pass.Label) != "alice" {
			t.Errorf("got %+v", pass)
		}
	}
}

func ecKey(id string, curve elliptic.Curve) (*ecdsa.PrivateKey, Key) {
	private := must(ecdsa.GenerateKey(curve, rand.Reader))
	point := must(private.PublicKey.Bytes())[1:]
	return private, Key{ID: id, Type: "EC", Curve: curve.Params().Name, X: point[:len(point)/2], Y: point[len(point)/2:]}
}

func TestTokensAsIdentityProvidersWriteThem(t *testing.T) {
	rs := must(rsa.GenerateKey(rand.Reader, 2048))
	p384, p384Key := ecKey("shared", elliptic.P384())
	p521, p521Key := ecKey("", elliptic.P521())
	m, v := newPair(p384Key, p521Key, Key{ID: "shared", Type: "RSA", N: rs.N.Bytes(), E: []byte{1, 0, 1}})
	with := func(changes jwt.MapClaims) []byte {
		return sign(jwt.SigningMethodEdDSA, m.public.ID, m.private, changes)
	}
	tokens := map[string][]byte{
		"scp":              with(jwt.MapClaims{"scope": nil, "scp": "profile owner"}),
		"scp array":        with(jwt.MapClaims{"scope": nil, "scp": []string{"profile", "owner"}}),
		"scope array":      with(jwt.MapClaims{"scope": []string{"owner"}}),
		"audiences":        with(jwt.MapClaims{"aud": []string{"mail", "keyferry"}}),
		"Ed25519":          sign(jwt.GetSigningMethod("Ed25519"), m.public.ID, m.private, nil),
		"token has no kid": sign(jwt.SigningMethodEdDSA, "", m.private, nil),
		"key has no kid":   sign(jwt.SigningMethodES512, "any", p521, nil),
		"ES384":            sign(jwt.SigningMethodES384, "shared", p384, nil),
	}
	for _, name := range rsaAlgorithms {
		tokens[name] = sign(jwt.GetSigningMethod(name), "shared", rs, nil)
	}
	for name, token := range tokens {
		if pass, err := v.Verify(token, time.Now()); err != nil || !pass.Owner {
			t.Errorf("%s: got %+v, %v", name, pass, err)
		}
	}
}

func TestAKeyVerifiesOnlyWhatItIsFor(t *testing.T) {
	rs := must(rsa.GenerateKey(rand.Reader, 2048))
	rsaKey := func(n *big.Int, members string) string {
		return fmt.Sprintf(`{"kid": "k", "kty": "RSA", "e": "AQAB", "n": %q, %s}`, base64.URLEncoding.EncodeToString(n.Bytes()), members)
	}
	token := sign(jwt.SigningMethodRS256, "k", rs, nil)
	for text, want := range map[string]string{
		rsaKey(rs.N, `"use": "sig", "alg": "RS256", "key_ops": ["verify"], "x5t": "?", "d": "AQ"`): "",

		rsaKey(rs.N, `"use": "enc"`):                                  "not for signatures",
		rsaKey(rs.N, `"key_ops": ["wrapKey"]`):                        "not for signatures",
		rsaKey(rs.N, `"key_ops": []`):                                 "not for signatures",
		rsaKey(rs.N, `"use": ["enc"]`):                                "malformed",
		rsaKey(rs.N, `"alg": "RSA-OAEP"`):                             "not a signature algorithm",
		rsaKey(rs.N, `"alg": "PS256"`):                                "name no known key",
		rsaKey(new(big.Int).Rsh(rs.N, 1), `"use": "sig"`):             "at least 2048 bits",
		`{"kid": "k", "kty": "AKP", "alg": "ML-DSA-44", "pub": "AQ"}`: "not an Ed25519",
		`{"kid": "k", "kty": "OKP", "crv": "X25519", "x": "AQ"}`:      "not an Ed25519",
		`{"kid": "k", "kty": "OKP", "crv": "Ed25519", "x": "AQ"}`:     "malformed",
		`{"kid": "k", "kty": "EC", "crv": "P-256", "x": "!"}`:         "malformed",
		`{"kid": "k", "kty": "oct", "k": "AQ"}`:                       "not an Ed25519",

		rsaKey(new(big.Int).Lsh(rs.N, 2049), `"use": "sig"`):                                   "at most 4096",
		rsaKey(rs.N, `"e": "AQ"`):                                                              "exponent",
		`{"kid": "k", "kty": "OKP", "crv": "Ed25519", "x": "` + strings.Repeat("A", 43) + `"}`: "low order",
		`{"kid": "k", "kty": "EC", "crv": "P-256", "x": "` + strings.Repeat("A", 43) + `", "y": "` + strings.Repeat("A", 43) + `"}`: "malformed",
	} {
		// A node gets the key as the operator's folder stores it.
		var read, stored Key
		if err := errors.Join(json.Unmarshal([]byte(text), &read), json.Unmarshal(must(json.Marshal(read)), &stored)); err != nil {
			t.Fatal(err)
		}
		m, v := newPair(stored)
		must(v.Verify([]byte(m.Lookup(time.Hour, 0)), time.Now()))
		if _, err := v.Verify(token, time.Now()); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	if _, err := NewVerifier(Policy{Keys: KeySet{[]Key{{ID: "only", Use: "enc"}}}}); !strings.Contains(fmt.Sprint(err), `"only"`) {
		t.Errorf("a set with no usable key gave %v", err)
	}
}

func TestEverySpellingOfATokenIsRefusedOrSharesItsRate(t *testing.T) {
	private, key := ecKey("ec", elliptic.P256())
	_, v := newPair(key)
	token, now := string(sign(jwt.SigningMethodES256, "ec", private, nil)), time.Now()
	pass := must(v.Verify([]byte(token), now))

	dot := strings.LastIndex(token, ".") + 1
	signature := must(base64.RawURLEncoding.DecodeString(token[dot:]))
	s := new(big.Int).SetBytes(signature[32:])
	s.Sub(private.Params().N, s).FillBytes(signature[32:])
	if twin := token[:dot] + base64.RawURLEncoding.EncodeToString(signature); must(v.Verify([]byte(twin), now)) != pass {
		t.Error("the signature's twin has a rate of its own")
	}

	last := len(token) - 1
	spellings := []string{token[:dot], token[:dot-1], token[:last] + string(token[last]+1)} // the last sets a bit that decodes to nothing
	for i := range len(token) + 1 {
		for _, extra := range []string{"\n", "\r", " ", "=", "==", "\x00", "."} {
			spellings = append(spellings, token[:i]+extra+token[i:])
		}
	}
	for _, spelling := range spellings {
		if _, err := v.Verify([]byte(spelling), now); !api.Is(err, api.Unauthenticated) {
			t.Errorf("%q: got %v", spelling, err)
		}
	}
}

func TestCriticalHeadersAreRefused(t *testing.T) {
	m, v := newPair()
	for _, crit := range []any{[]string{"b64"}, []string{}, "exp", nil} {
		token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"iss": "accounts", "aud": "keyferry", "exp": time.Now().Add(time.Hour).Unix(), "scope": "lookup"})
		must(v.Verify([]byte(must(token.SignedString(m.private))), time.Now()))
		token.Header["crit"] = crit
		if _, err := v.Verify([]byte(must(token.SignedString(m.private))), time.Now()); !api.Is(err, api.Unauthenticated) {
			t.Errorf("%v: got %v", crit, err)
		}
	}
}

func TestWrongTokens(t *testing.T) {
	m, v := newPair()
	with := func(changes jwt.MapClaims) []byte {
		return sign(jwt.SigningMethodEdDSA, m.public.ID, m.private, changes)
	}
	for want, tokens := range map[api.Code]map[string][]byte{
		api.Unauthenticated: {
			"another audience": with(jwt.MapClaims{"aud": "mail"}),
			"another issuer":   with(jwt.MapClaims{"iss": "other"}),
			"no expiry":        with(jwt.MapClaims{"exp": nil}),
			"not yet valid":    with(jwt.MapClaims{"nbf": time.Now().Add(time.Hour).Unix()}),
			"never valid":      with(jwt.MapClaims{"nbf": 1e19}),
			"nearly never":     with(jwt.MapClaims{"nbf": int64(1<<63 - 1<<20)}),
			"another key":      sign(jwt.SigningMethodEdDSA, m.public.ID, NewMinter([32]byte{2}, Policy{}).private, nil),
			"unsigned":         sign(jwt.SigningMethodNone, m.public.ID, jwt.UnsafeAllowNoneSignatureType, nil),
			"symmetric":        sign(jwt.SigningMethodHS256, m.public.ID, []byte(m.public.X), nil),
		},
		api.Forbidden: {
			"no label": with(jwt.MapClaims{"label": nil}),
			"no scope": with(jwt.MapClaims{"scope": "profile"}),
		},
	} {
		for name, token := range tokens {
			if _, err := v.Verify(token, time.Now()); !api.Is(err, want) {
				t.Errorf("%s: got %v", name, err)
			}
		}
	}
}

func TestARememberedTokenExpiresAndKeepsItsRate(t *testing.T) {
	m, v := newPair()
	token, now := []byte(m.Lookup(time.Minute, 0)), time.Now()
	if err := must(v.Verify(token, now)).Spend(now, burst); err != nil {
		t.Fatal(err)
	}
	for i := range 1<<16 - 1 {
		v.passes.remember(fmt.Sprint(i), new(Pass))
	}
	if err := must(v.Verify(token, now)).Spend(now, 5); !api.Is(err, api.RateLimited) || api.AsError(err).RetryAfter != time.Second/2 {
		t.Errorf("past its burst, got %v", err)
	}
	if _, err := v.Verify(token, now.Add(time.Minute+2*leeway)); !api.Is(err, api.Unauthenticated) {
		t.Errorf("after its expiry, got %v", err)
	}
}

func FuzzKeySet(f *testing.F) {
	m, _ := newPair()
	f.Add(must(json.Marshal(KeySet{[]Key{m.Key()}})), []byte(m.Owner(nil, time.Hour)))
	f.Fuzz(func(t *testing.T, set, token []byte) {
		policy := m.policy
		if json.Unmarshal(set, &policy.Keys) != nil {
			return
		}
		if v, err := NewVerifier(policy); err == nil {
			if pass, err := v.Verify(token, time.Now()); (pass == nil) == (err == nil) {
				t.Errorf("got %v and %v", pass, err)
			}
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	m, v := newPair()
	token, now := m.Lookup(time.Hour, 0), time.Now()
	b.Run("new", func(b *testing.B) {
		for b.Loop() {
			must(v.parse(token, now))
		}
	})
	b.Run("remembered", func(b *testing.B) {
		for raw := []byte(token); b.Loop(); {
			must(v.Verify(raw, now))
		}
	})
}
