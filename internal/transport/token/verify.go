package token

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"errors"
	"strings"
	"time"
	"unsafe"

	"github.com/golang-jwt/jwt/v5"
	lru "github.com/hashicorp/golang-lru/v2"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/admission"
)

const (
	// leeway allows for the difference between the account service's clock and a node's.
	leeway = 30 * time.Second
	// mostPasses bounds the memory of verified tokens.
	mostPasses = 1 << 16
	// burst lets any token send a few full batches at once.
	burst = 4 * api.MaxBatch
)

// Pass is what a verified token allows.
type Pass struct {
	Owner   bool
	Label   []byte // if Owner
	Lookups Labels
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

// Verifier checks tokens against one policy, and each token's signature only once.
//
// A token is known by its signed part alone. Whoever holds one can make other signatures that verify,
// such as the second that every ECDSA signature has, and they must all share one rate.
type Verifier struct {
	policy Policy
	keys   keyring
	// renew, if set, returns a verifier with later keys, if there are any.
	renew  func() (*Verifier, error)
	passes *lru.Cache[string, *Pass] // by signed part
}

// NewVerifier fails if the policy has keys, but none that it can use.
func NewVerifier(policy Policy) (*Verifier, error) {
	keys, err := policy.Keys.parse()
	passes, _ := lru.New[string, *Pass](mostPasses) // which fails only for a size below 1
	return &Verifier{policy: policy, keys: keys, passes: passes}, err
}

// Recall returns what Verify would if that needs no cryptography, and otherwise nil.
func (v *Verifier) Recall(token []byte, now time.Time) *Pass {
	signed, signature := split(token)
	pass, _ := v.passes.Get(unsafe.String(unsafe.SliceData(signed), len(signed))) // Get keeps no key, so it needs no copy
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
	return v.remember(string(signed), pass), nil
}

func split(token []byte) (signed, signature []byte) {
	dot := max(bytes.LastIndexByte(token, '.'), 0)
	return token[:dot], token[dot:]
}

// remember returns the one pass that all requests with the token share.
func (v *Verifier) remember(signed string, pass *Pass) *Pass {
	first, _, _ := v.passes.PeekOrAdd(signed, pass)
	return cmp.Or(first, pass)
}

func (v *Verifier) parse(token string, now time.Time) (*Pass, error) {
	if strings.ContainsAny(token, "\r\n") { // which Go's base64 skips, even when strict
		return nil, api.Errorf(api.Unauthenticated, "the token has a line break in it")
	}
	var c claims
	_, err := jwt.ParseWithClaims(token, &c, v.keys.candidates, jwt.WithStrictDecoding(),
		jwt.WithAudience(v.policy.Audience), jwt.WithIssuer(v.policy.Issuer),
		jwt.WithExpirationRequired(), jwt.WithLeeway(leeway), jwt.WithTimeFunc(func() time.Time { return now }))
	if err != nil {
		return nil, err
	}
	pass := &Pass{Owner: c.grants(scopeOwner), Lookups: c.Lookups, expires: c.ExpiresAt.Add(leeway)}
	switch {
	case pass.Owner && c.Label == nil:
		return nil, api.Errorf(api.Forbidden, "a token with the scope %s needs a label claim", scopeOwner)
	case pass.Owner:
		pass.Label = *c.Label
	case !c.grants(scopeLookup):
		return nil, api.Errorf(api.Forbidden, "the token needs the scope %s or %s", scopeLookup, scopeOwner)
	}
	pass.verified, pass.account = now, admission.NewAccount(cmp.Or(max(c.Rate, 0), v.policy.Rate), burst)
	return pass, nil
}
