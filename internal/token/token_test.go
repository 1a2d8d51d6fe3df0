package token

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"maps"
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
	for i := range generation {
		v.remember(fmt.Sprint(i), new(Pass))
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
