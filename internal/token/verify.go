package token

import (
	"cmp"
	"crypto"
	"errors"
	"slices"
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
	Owner   bool
	Label   []byte // if Owner
	expires time.Time
	limiter *rate.Limiter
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
type Verifier struct {
	policy Policy
	keys   map[string]crypto.PublicKey

	mu         sync.RWMutex
	young, old map[string]*Pass
}

// NewVerifier fails if the policy holds a key that it cannot use.
func NewVerifier(policy Policy) (*Verifier, error) {
	keys, err := policy.Keys.byID()
	return &Verifier{policy: policy, keys: keys, young: map[string]*Pass{}}, err
}

// Verify returns what a token allows at the given time. It does not keep the slice.
func (v *Verifier) Verify(token []byte, now time.Time) (*Pass, error) {
	v.mu.RLock()
	pass, recent := v.young[string(token)]
	if !recent {
		pass = v.old[string(token)]
	}
	v.mu.RUnlock()
	if pass == nil || now.After(pass.expires) {
		var err error
		if pass, err = v.parse(string(token), now); err != nil {
			return nil, err
		}
	}
	if !recent {
		pass = v.remember(string(token), pass)
	}
	return pass, nil
}

// remember returns the one pass that all requests with the token share.
func (v *Verifier) remember(token string, pass *Pass) *Pass {
	v.mu.Lock()
	defer v.mu.Unlock()
	pass = cmp.Or(v.young[token], pass)
	if len(v.young) >= generation {
		v.young, v.old = map[string]*Pass{}, v.young
	}
	v.young[token] = pass
	return pass
}

func (v *Verifier) parse(token string, now time.Time) (*Pass, error) {
	var c claims
	_, err := jwt.ParseWithClaims(token, &c, v.key,
		jwt.WithValidMethods([]string{"EdDSA", "ES256", "RS256"}), jwt.WithStrictDecoding(),
		jwt.WithAudience(v.policy.Audience), jwt.WithIssuer(v.policy.Issuer),
		jwt.WithExpirationRequired(), jwt.WithLeeway(leeway), jwt.WithTimeFunc(func() time.Time { return now }))
	if err != nil {
		return nil, api.Errorf(api.Unauthenticated, "%v", err)
	}
	scopes := strings.Fields(c.Scope)
	pass := &Pass{Owner: slices.Contains(scopes, scopeOwner), expires: c.ExpiresAt.Add(leeway)}
	switch {
	case pass.Owner && c.Label == nil:
		return nil, api.Errorf(api.Forbidden, "a token with the scope %s needs a label claim", scopeOwner)
	case pass.Owner:
		pass.Label = *c.Label
	case !slices.Contains(scopes, scopeLookup):
		return nil, api.Errorf(api.Forbidden, "the token needs the scope %s or %s", scopeLookup, scopeOwner)
	}
	perSecond := cmp.Or(max(c.Rate, 0), v.policy.Rate)
	pass.limiter = rate.NewLimiter(rate.Limit(perSecond), int(min(max(burst, perSecond), 1<<30)))
	return pass, nil
}

func (v *Verifier) key(t *jwt.Token) (any, error) {
	id, _ := t.Header["kid"].(string)
	if key := v.keys[id]; key != nil {
		return key, nil
	}
	return nil, errors.New("its kid names no known key")
}
