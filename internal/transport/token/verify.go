package token

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/transport/admission"
)

const (
	// leeway allows for the difference between the account service's clock and a node's.
	leeway = 30 * time.Second
	// MaxOwnerLife is the most time that an owner's token may have left. No token can be revoked, and this one can replace a key.
	MaxOwnerLife = 24 * time.Hour
	// MostMemory is the most that the verified tokens need: enough for tens of thousands of short ones.
	MostMemory = 64 << 20
	// burst lets any token send a few full batches at once.
	burst = 4 * api.MaxBatch
)

// Pass is what a verified token allows.
type Pass struct {
	Token   string // as it was first verified, which an edge passes on
	Edge    bool
	Owner   bool
	Label   []byte // if Owner
	Lookups Labels
	Signer  tokenkey.ID
	// signature is the one with which the token was first verified.
	signature []byte
	expires   time.Time
	verified  time.Time
	account   *admission.Account
}

// Account returns what the token has used of this server. A nil Pass has none.
func (p *Pass) Account() *admission.Account {
	if p == nil {
		return nil
	}
	return p.account
}

// Spend counts n requests against the token's rate, or refuses all of them.
func (p *Pass) Spend(now time.Time, n int) error {
	wait := p.account.Spend(now.Sub(p.verified), n)
	if wait == 0 {
		return nil
	}
	refusal := api.Errorf(api.RateLimited, "this token may make %g requests a second", p.account.Rate())
	refusal.RetryAfter = wait
	return refusal
}

// Charge counts a request against the token's rate, and a batch once for each item. A nil Pass is charged nothing.
func (p *Pass) Charge(request *api.Request, now time.Time) error {
	switch {
	case p == nil:
		return nil
	case request.Op != api.OpBatch:
		return p.Spend(now, 1)
	}
	items, err := api.BatchLen(request.Body)
	if err != nil {
		return err
	}
	return p.Spend(now, items)
}

// Verifier checks tokens against one policy, and each token's signature only once.
//
// A token is known by its signed part alone. Whoever holds one can make other signatures that verify,
// such as the second that every ECDSA signature has, and they must all share one rate.
type Verifier struct {
	policy Policy
	keys   keyring
	// named are the keys and the provider that the cluster's files name.
	named *tokenkey.Set
	// renew, if set, returns a verifier with later keys, if there are any.
	renew  func() (*Verifier, error)
	passes *passes
}

// NewVerifier fails if the policy has keys, but none that it can use.
func NewVerifier(policy Policy) (*Verifier, error) {
	keys, err := policy.Keys.parse()
	return &Verifier{policy: policy, keys: keys, named: policy.KeysAt(0), passes: newPasses(MostMemory)}, err
}

// Recall returns what Verify would if that needs no cryptography, and otherwise nil.
func (v *Verifier) Recall(token []byte, now time.Time) *Pass {
	signed, signature := split(token)
	pass := v.passes.get(signed)
	if pass == nil || now.After(pass.expires) || subtle.ConstantTimeCompare(signature, pass.signature) == 0 {
		return nil
	}
	return pass
}

// Verify returns what a token allows at the given time. It does not keep the slice.
func (v *Verifier) Verify(token []byte, now time.Time) (*Pass, error) {
	pass, err := v.verify(token, now)
	// A provider may put a new key under an old kid, or name none, so a wrong signature calls for later keys too.
	if v.renew != nil && (errors.Is(err, errNoKey) || errors.Is(err, jwt.ErrTokenSignatureInvalid)) {
		later, unknown := v.renew()
		if unknown != nil {
			return nil, unknown
		}
		if later != v {
			pass, err = later.verify(token, now)
		}
	}
	if _, refusal := errors.AsType[*api.Error](err); err != nil && !refusal {
		return nil, api.Errorf(api.Unauthenticated, "%v", err)
	}
	return pass, err
}

// verify fails with an *api.Error, or with the reason that the token is not authentic.
func (v *Verifier) verify(token []byte, now time.Time) (*Pass, error) {
	pass := v.Recall(token, now)
	if pass != nil {
		return pass, nil
	}
	pass, err := v.parse(string(token), now)
	if err != nil {
		return nil, err
	}
	signed, signature := split(token)
	pass.signature = bytes.Clone(signature)
	return v.passes.remember(pass.Token[:len(signed)], pass), nil
}

func split(token []byte) (signed, signature []byte) {
	dot := max(bytes.LastIndexByte(token, '.'), 0)
	return token[:dot], token[dot:]
}

func (v *Verifier) authenticate(token string, now time.Time) (*claims, *jwt.Token, error) {
	var c claims
	checks := []jwt.ParserOption{jwt.WithStrictDecoding(), jwt.WithExpirationRequired(), jwt.WithLeeway(leeway), jwt.WithTimeFunc(func() time.Time { return now })}
	parsed, err := jwt.ParseWithClaims(token, &c, v.keys.candidates, append(checks, jwt.WithAudience(v.policy.Audience), jwt.WithIssuer(v.policy.Issuer))...)
	if errors.Is(err, jwt.ErrTokenInvalidClaims) && c.grants(scopeEdge) && !c.grants(scopeOwner) {
		if parsed, err := jwt.ParseWithClaims(token, new(claims), v.keys.candidates, checks...); err == nil && slices.Contains(v.policy.Own, v.signerOf(parsed)) {
			return &c, parsed, nil
		}
	}
	return &c, parsed, err
}

func (v *Verifier) parse(token string, now time.Time) (*Pass, error) {
	if strings.ContainsAny(token, "\r\n") { // which Go's base64 skips, even when strict
		return nil, api.Errorf(api.Unauthenticated, "the token has a line break in it")
	}
	c, parsed, err := v.authenticate(token, now)
	if err != nil {
		return nil, err
	}
	pass := &Pass{Token: token, Owner: c.grants(scopeOwner), Lookups: c.Lookups, Signer: v.signerOf(parsed), expires: c.ExpiresAt.Add(leeway)}
	switch {
	case pass.Owner && c.Label == nil:
		return nil, api.Errorf(api.Forbidden, "a token with the scope %s needs a label claim", scopeOwner)
	case pass.Owner && c.ExpiresAt.After(now.Add(MaxOwnerLife+leeway)):
		return nil, api.Errorf(api.Unauthenticated, "a token with the scope %s must expire within %v", scopeOwner, MaxOwnerLife)
	case pass.Owner:
		pass.Label = *c.Label
	case !c.grants(scopeLookup) && !c.grants(scopeLatest):
		return nil, api.Errorf(api.Forbidden, "the token needs the scope %s, %s or %s", scopeLookup, scopeLatest, scopeOwner)
	}
	pass.Lookups.latestOnly = c.grants(scopeLatest)
	pass.Edge = c.grants(scopeEdge) && !pass.Lookups.limited && !pass.Lookups.latestOnly
	pass.verified, pass.account = now, admission.NewAccount(cmp.Or(max(c.Rate, 0), v.policy.Rate), burst)
	return pass, nil
}
