package token

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"strings"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"

	"keyferry.example/keyferry/api"
)

const (
	// leeway allows for the difference between the account service's clock and a node's.
	leeway = 30 * time.Second
	// generation bounds the memory of verified tokens: between one and two times as many are kept.
	generation = 1 << 15
	// burst lets any token send a few full batches at once.
	burst = 4 * api.MaxBatch
)

// Pass is what a verified token allows.
type Pass struct {
	Owner bool
	Label []byte // if Owner
	// signature is the one with which the token was first verified.
	signature []byte
	expires   time.Time
	limiter   *rate.Limiter
}

// Spend counts n requests against the token's rate, or refuses all of them.
func (p *Pass) Spend(now time.Time, n int) error {
	if p.limiter.AllowN(now, n) {
		return nil
	}
	lacking := float64(n) - p.limiter.TokensAt(now)
	refusal := api.Errorf(api.RateLimited, "this token may make %g requests a second", p.limiter.Limit())
	refusal.RetryAfter = time.Duration(lacking / float64(p.limiter.Limit()) * float64(time.Second))
	return refusal
}

// Verifier checks tokens against one policy, and each token's signature only once.
//
// A token is known by its signed part alone. Whoever holds one can make other signatures that verify,
// such as the second that every ECDSA signature has, and they must all share one rate.
type Verifier struct {
	policy Policy
	keys   keyring

	mu         sync.RWMutex
	young, old map[string]*Pass // by signed part
}

// NewVerifier fails if the policy has keys, but none that it can use.
func NewVerifier(policy Policy) (*Verifier, error) {
	keys, err := policy.Keys.parse()
	return &Verifier{policy: policy, keys: keys, young: map[string]*Pass{}}, err
}

// Verify returns what a token allows at the given time. It does not keep the slice.
func (v *Verifier) Verify(token []byte, now time.Time) (*Pass, error) {
	dot := max(bytes.LastIndexByte(token, '.'), 0)
	signed, signature := token[:dot], token[dot:]
	v.mu.RLock()
	pass, recent := v.young[string(signed)]
	if !recent {
		pass = v.old[string(signed)]
	}
	v.mu.RUnlock()
	if pass == nil || now.After(pass.expires) || subtle.ConstantTimeCompare(signature, pass.signature) == 0 {
		parsed, err := v.parse(string(token), now)
		if err != nil {
			return nil, err
		}
		parsed.signature = bytes.Clone(signature)
		pass = cmp.Or(pass, parsed)
	}
	if !recent {
		pass = v.remember(string(signed), pass)
	}
	return pass, nil
}

// remember returns the one pass that all requests with the token share.
func (v *Verifier) remember(signed string, pass *Pass) *Pass {
	v.mu.Lock()
	defer v.mu.Unlock()
	pass = cmp.Or(v.young[signed], v.old[signed], pass)
	if len(v.young) >= generation {
		v.young, v.old = map[string]*Pass{}, v.young
	}
	v.young[signed] = pass
	return pass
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
		return nil, api.Errorf(api.Unauthenticated, "%v", err)
	}
	pass := &Pass{Owner: c.grants(scopeOwner), expires: c.ExpiresAt.Add(leeway)}
	switch {
	case pass.Owner && c.Label == nil:
		return nil, api.Errorf(api.Forbidden, "a token with the scope %s needs a label claim", scopeOwner)
	case pass.Owner:
		pass.Label = *c.Label
	case !c.grants(scopeLookup):
		return nil, api.Errorf(api.Forbidden, "the token needs the scope %s or %s", scopeLookup, scopeOwner)
	}
	perSecond := cmp.Or(max(c.Rate, 0), v.policy.Rate)
	pass.limiter = rate.NewLimiter(rate.Limit(perSecond), int(min(max(burst, perSecond), 1<<30)))
	return pass, nil
}
