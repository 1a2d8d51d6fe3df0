package token

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyferry.example/keyferry/api"
)

const (
	// refreshInterval is how long a key that the provider has withdrawn may still be accepted.
	refreshInterval = 5 * time.Minute
	// demandInterval is the least time between the fetches that tokens cause, since anyone can make one up.
	demandInterval = 10 * time.Second
	// demandWait is how long after such a fetch begins a request may wait for it. A pipeline waits with it.
	demandWait = 400 * time.Millisecond
	// keysLife is how long after their last fetch the provider's keys stay in force. It bounds the use of a withdrawn key
	// at a server that cannot reach the provider.
	keysLife = time.Hour

	savedFormat = "keyferry provider keys 1"
)

// ProviderKeysFile is where a process keeps what SourceOptions.Save is given, so that it can restart while the identity provider is down.
const ProviderKeysFile = "provider-keys.json"

var errKeysAwaited = &api.Error{
	Code: api.Unavailable, Message: "this server has yet to get the identity provider's current keys", RetryAfter: 100 * time.Millisecond,
}

// SourceOptions are the surroundings of a Source.
type SourceOptions struct {
	Roots *x509.CertPool // that the provider's certificate must lead to; the system's, if nil
	// Memory bounds the verified tokens that are remembered.
	Memory int64
	// Load and Save keep the last good key set across restarts.
	Load    func() ([]byte, error)
	Save    func([]byte) error
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Source keeps a verifier up to date with a policy, and with the keys at the policy's KeysURL.
type Source struct {
	options         SourceOptions
	refresh, demand time.Duration
	failures        prometheus.Counter
	verifier        atomic.Pointer[Verifier]

	mu       sync.Mutex
	policy   Policy
	provider *provider // nil unless the policy has a KeysURL
}

// provider is what is known of one URL. Source.mu guards the fields that change.
type provider struct {
	url    string
	cancel context.CancelFunc
	// demands asks for a fetch, by the channel to close when it has ended. It never holds more than one.
	demands chan chan struct{}

	keys      KeySet
	fetchedAt time.Time     // of the keys
	wasStale  bool          // when the verifier was made
	demanded  time.Time     // when the latest fetch was asked for, leaving aside the periodic ones
	fetching  chan struct{} // closed when that has ended
	giveWay   func()        // ends the periodic fetch, if one is under way
}

// savedKeys is the last good key set on disk.
type savedKeys struct {
	Format  string    `json:"format"`
	URL     string    `json:"url"`
	Fetched time.Time `json:"fetched"`
	KeySet
}

// NewSource returns a source that has no verifier until Follow is called.
func NewSource(o SourceOptions) *Source {
	s := &Source{options: o, refresh: refreshInterval, demand: demandInterval}
	metrics := promauto.With(o.Metrics)
	s.failures = metrics.NewCounter(prometheus.CounterOpts{
		Namespace: "keyferry", Subsystem: "tokens", Name: "key_fetch_failures_total", Help: "Failed fetches of the identity provider's keys.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Namespace: "keyferry", Subsystem: "tokens", Name: "keys_age_seconds",
		Help: "Time since the identity provider's keys were fetched. It is huge if they never were, and 0 if no URL is set.",
	}, s.age)
	return s
}

func (s *Source) age() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.provider == nil {
		return 0
	}
	return time.Since(s.provider.fetchedAt).Seconds()
}

// LacksKeys reports whether the source refuses the provider's tokens, because it has not fetched the keys within keysLife.
func (s *Source) LacksKeys() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.provider != nil && s.provider.stale()
}

// Verifier returns the one now in force.
func (s *Source) Verifier() *Verifier { return s.verifier.Load() }

// Follow puts a policy in force, without waiting for its provider. Keys are fetched until ctx ends.
func (s *Source) Follow(ctx context.Context, policy Policy) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.provider != nil && s.provider.url != policy.KeysURL {
		s.provider.cancel()
		s.provider = nil
	}
	if s.provider == nil && policy.KeysURL != "" {
		s.provider = s.start(ctx, policy.KeysURL)
	}
	s.policy = policy
	return s.rebuild()
}

func (s *Source) start(ctx context.Context, url string) *provider {
	p := &provider{url: url, demands: make(chan chan struct{}, 1), giveWay: func() {}}
	ctx, p.cancel = context.WithCancel(ctx)
	saved, err := s.load()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.options.Logger.Warn("ignoring the saved copy of the identity provider's keys", "error", err)
	}
	if err == nil && saved.Format == savedFormat && saved.URL == url {
		p.keys, p.fetchedAt = saved.KeySet, saved.Fetched
	}
	p.demand()
	go s.track(ctx, p)
	return p
}

// track fetches a provider's keys at intervals and on demand. It makes one fetch at a time, so that
// a slow one cannot bring back a key that a later one saw withdrawn.
func (s *Source) track(ctx context.Context, p *provider) {
	for ctx.Err() == nil {
		select {
		case ended := <-p.demands:
			s.refetch(ctx, p)
			close(ended)
		case <-time.After(s.refresh):
			s.refetchUnlessDemanded(ctx, p)
		case <-ctx.Done():
		}
	}
}

// refetchUnlessDemanded gives way to a demand, which a stalled fetch would otherwise hold up.
func (s *Source) refetchUnlessDemanded(ctx context.Context, p *provider) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mu.Lock()
	p.giveWay = cancel
	idle := p.idle()
	s.mu.Unlock()
	if idle {
		s.refetch(ctx, p)
	}
}

func (s *Source) refetch(ctx context.Context, p *provider) {
	keys, err := fetch(ctx, p.url, s.options.Roots)
	if err == nil {
		err = s.adopt(p, keys)
	}
	if err != nil && ctx.Err() == nil {
		s.failures.Inc()
		s.options.Logger.Warn("cannot refresh the identity provider's keys, so the last good ones stay in force until they are an hour old", "error", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if p == s.provider && p.stale() != p.wasStale {
		_ = s.rebuild() // of keys that it has parsed before
	}
}

// stale goes by the wall clock, which also counts the time that a machine was suspended.
func (p *provider) stale() bool { return time.Since(p.fetchedAt.Round(0)).Abs() > keysLife }

func (s *Source) load() (saved savedKeys, err error) {
	content, err := s.options.Load()
	if err != nil {
		return saved, err
	}
	return saved, json.Unmarshal(content, &saved)
}

func (p *provider) demand() {
	p.demanded, p.fetching = time.Now(), make(chan struct{})
	p.demands <- p.fetching
	p.giveWay()
}

func (p *provider) idle() bool {
	select {
	case <-p.fetching:
		return true
	default:
		return false
	}
}

// rebuild makes a new verifier, which remembers no token, so that none outlives its key.
func (s *Source) rebuild() error {
	policy, p := s.policy, s.provider
	if p != nil {
		if p.wasStale = p.stale(); !p.wasStale {
			policy.Keys.Keys = slices.Concat(policy.Keys.Keys, p.keys.Keys)
		}
	}
	v, err := NewVerifier(policy)
	if err != nil {
		return err
	}
	v.passes = newPasses(s.options.Memory)
	if p != nil {
		v.named = s.policy.KeysAt(0)
		v.renew = func() (*Verifier, error) { return s.renew(p) }
	}
	s.verifier.Store(v)
	return nil
}

// adopt takes up a set that has been fetched.
func (s *Source) adopt(p *provider, keys KeySet) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p != s.provider {
		return nil
	}
	changed := !reflect.DeepEqual(keys, p.keys)
	p.keys, p.fetchedAt = keys, time.Now()
	if changed {
		level := slog.LevelInfo
		if len(keys.Keys) == 0 {
			level = slog.LevelWarn
		}
		s.options.Logger.Log(context.Background(), level, "took up the identity provider's keys", "usable", len(keys.Keys))
		if err := s.rebuild(); err != nil {
			return err
		}
	}
	saved, err := json.Marshal(savedKeys{savedFormat, p.url, p.fetchedAt, keys})
	if err != nil {
		return err
	}
	return s.options.Save(saved)
}

// renew is asked about a token that no known key verifies. It fetches the keys, unless that was done lately,
// and returns the verifier that has the last word.
func (s *Source) renew(p *provider) (*Verifier, error) {
	s.mu.Lock()
	if p.idle() && time.Since(p.demanded) >= s.demand {
		p.demand()
	}
	fetching, wait := p.fetching, demandWait-time.Since(p.demanded)
	s.mu.Unlock()
	select {
	case <-fetching:
	case <-time.After(wait):
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !p.idle() || p.wasStale { // the token may be good, so the phone must not be told otherwise
		return nil, errKeysAwaited
	}
	return s.Verifier(), nil
}
