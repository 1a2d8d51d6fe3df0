package token

import (
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"keyferry.example/keyferry/api"
)

// issuer is an identity provider, and the disk of a node that follows it.
type issuer struct {
	*testing.T
	server  *httptest.Server
	policy  Policy
	answer  atomic.Pointer[http.HandlerFunc]
	fetches atomic.Int64
	disk    atomic.Pointer[[]byte]
}

func newIssuer(t *testing.T, keys ...any) *issuer {
	t.Parallel()
	i := &issuer{T: t}
	i.publish(keys...)
	i.server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		i.fetches.Add(1)
		(*i.answer.Load())(w, r)
	}))
	i.server.EnableHTTP2 = true
	i.server.StartTLS()
	t.Cleanup(i.server.Close)
	i.policy = Policy{KeysURL: i.server.URL, Audience: "keyferry", Rate: 10}
	return i
}

func (i *issuer) check(err error) {
	if i.Helper(); err != nil {
		i.Fatal(err)
	}
}

func (i *issuer) serve(answer http.HandlerFunc) { i.answer.Store(&answer) }

func page(text string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, text) }
}

func (i *issuer) publish(keys ...any) {
	text, err := json.Marshal(map[string]any{"keys": keys})
	i.check(err)
	i.serve(page(string(text)))
}

// node returns a source once its first fetch has ended.
func (i *issuer) node(refresh, demand time.Duration) *Source {
	roots := x509.NewCertPool()
	roots.AddCert(i.server.Certificate())
	s := NewSource(SourceOptions{
		Roots: roots, Memory: MostMemory, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		Save: func(content []byte) error { i.disk.Store(&content); return nil },
		Load: func() ([]byte, error) {
			if content := i.disk.Load(); content != nil {
				return *content, nil
			}
			return nil, fs.ErrNotExist
		},
	})
	s.refresh, s.demand = refresh, demand
	i.check(s.Follow(i.Context(), i.policy))
	<-s.provider.fetching
	return s
}

// verdict asks again while a fetch is under way, as a phone does.
func verdict(s *Source, token string) error {
	_, err := s.Verifier().Verify([]byte(token), time.Now())
	if !api.Is(err, api.Unavailable) {
		return err
	}
	s.mu.Lock()
	fetching := s.provider.fetching
	s.demand, s.provider.demanded = s.demand+time.Hour, time.Now()
	s.mu.Unlock()
	<-fetching
	_, err = s.Verifier().Verify([]byte(token), time.Now())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.demand -= time.Hour
	return err
}

func (i *issuer) refuses(s *Source, token string, code api.Code) {
	i.Helper()
	if err := verdict(s, token); !api.Is(err, code) {
		i.Fatalf("got %v, want %v", err, code)
	}
}

func signer(n byte) (Key, string) {
	m := NewMinter([32]byte{n}, Policy{Audience: "keyferry"})
	return m.Key(), m.Lookup(time.Hour, 0)
}

func TestProvidersNewKeyIsFetchedForItsFirstToken(t *testing.T) {
	first, firstToken := signer(1)
	second, secondToken := signer(2)
	i := newIssuer(t, first)
	s := i.node(time.Hour, 0)
	i.check(verdict(s, firstToken))
	i.publish(second)
	i.check(verdict(s, secondToken))
	i.refuses(s, firstToken, api.Unauthenticated) // although it had been verified and remembered
}

func TestProvidersWithdrawnKeyGoesWithNoPrompting(t *testing.T) {
	first, token := signer(1)
	second, _ := signer(2)
	i := newIssuer(t, first, second)
	s := i.node(10*time.Millisecond, time.Hour)
	i.check(verdict(s, token))
	i.publish(second)
	for deadline := time.Now().Add(time.Minute); verdict(s, token) == nil && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	i.refuses(s, token, api.Unauthenticated)
}

func TestMadeUpKidsCauseOneFetch(t *testing.T) {
	key, _ := signer(0)
	i := newIssuer(t, key)
	s := i.node(time.Hour, time.Hour)
	s.provider.demanded = time.Now().Add(-time.Hour)
	before := s.Verifier()
	var phones sync.WaitGroup
	for n := range byte(100) {
		phones.Go(func() {
			_, token := signer(n + 1)
			if err := verdict(s, token); !api.Is(err, api.Unauthenticated) {
				t.Errorf("got %v", err)
			}
		})
	}
	phones.Wait()
	if i.fetches.Load() != 2 || s.Verifier() != before {
		t.Errorf("%d fetches; the same set kept the tokens' rates: %v", i.fetches.Load(), s.Verifier() == before)
	}
}

func TestLastGoodKeysOutlastOutagesAndRestarts(t *testing.T) {
	key, token := signer(1)
	other, unknown := signer(2)
	otherSet, _ := json.Marshal(KeySet{[]Key{other}})
	plain := httptest.NewServer(page(string(otherSet)))
	t.Cleanup(plain.Close)
	i := newIssuer(t, key)
	s := i.node(time.Hour, 0)
	outages := []http.HandlerFunc{
		http.NotFound, page("<html>Sign in</html>"), page(`{"error": "try later"}`), page(`{"keys": null}`), page(`{"keys": "none"}`),
		page(strings.Repeat(" ", maxKeySetSize) + string(otherSet)), http.RedirectHandler(plain.URL, http.StatusFound).ServeHTTP,
	}
	for _, outage := range outages {
		i.serve(outage)
		i.refuses(s, unknown, api.Unauthenticated)
		i.check(verdict(s, token))
		i.check(verdict(i.node(time.Hour, 0), token))
	}
	var failures dto.Metric
	i.check(s.failures.Write(&failures))
	if got := failures.GetCounter().GetValue(); got != float64(len(outages)) {
		t.Errorf("counted %v failures", got)
	}
	i.policy.KeysURL += "/another"
	i.refuses(i.node(time.Hour, 0), token, api.Unavailable) // the saved keys are not this URL's
}

func TestNodeWithNoKeysYetSendsPhonesElsewhere(t *testing.T) {
	key, token := signer(1)
	operator, operatorToken := signer(2)
	i := newIssuer(t)
	i.policy.Keys.Keys = []Key{operator}
	s := i.node(time.Hour, 0)
	i.refuses(s, token, api.Unavailable)
	i.check(verdict(s, operatorToken))
	stale := s.age()
	i.publish(key)
	i.check(verdict(s, token))
	if stale < 1e6 || s.age() > 1e3 {
		t.Errorf("the keys' age went from %v to %v", stale, s.age())
	}
	i.policy.KeysURL = ""
	i.check(s.Follow(t.Context(), i.policy))
	i.refuses(s, token, api.Unauthenticated)
}

func TestFetchedKeysKeepTheirLimits(t *testing.T) {
	i := newIssuer(t)
	rsaKey, err := rsa.GenerateKey(rand.Reader, minRSABits)
	i.check(err)
	ecPrivate, curve := ecKey("curve", elliptic.P256())
	base := Key{Type: "RSA", N: rsaKey.N.Bytes(), E: []byte{1, 0, 1}}
	with := func(id string, edit func(*Key)) Key { k := base; k.ID = id; edit(&k); return k }
	i.publish(
		map[string]any{"kid": "malformed", "kty": "RSA", "n": 7}, map[string]any{"kid": "future", "kty": "AKP"}, curve,
		with("any", func(*Key) {}),
		with("zero", func(k *Key) { k.N = append([]byte{0}, k.N...) }),
		with("pinned", func(k *Key) { k.Algorithm, k.Operations = "RS256", []string{"verify", "audit"} }),
		with("enc", func(k *Key) { k.Use = "enc" }),
		with("wrap", func(k *Key) { k.Operations = []string{"wrapKey"} }),
	)
	s := i.node(time.Hour, time.Hour)
	for _, c := range []struct {
		id, algorithm string
		critical, ok  bool
	}{
		{"any", "PS256", false, true}, {"curve", "ES256", false, true}, {"zero", "RS256", false, true}, {"pinned", "RS256", false, true},
		{"pinned", "PS256", false, false}, {"enc", "RS256", false, false}, {"wrap", "RS256", false, false}, {"any", "RS256", true, false},
	} {
		token := jwt.NewWithClaims(jwt.GetSigningMethod(c.algorithm), jwt.MapClaims{"aud": "keyferry", "scope": "lookup", "exp": time.Now().Add(time.Hour).Unix()})
		token.Header["kid"] = c.id
		if c.critical {
			token.Header["crit"] = []string{"b64"}
		}
		var private any = rsaKey
		if c.id == "curve" {
			private = ecPrivate
		}
		signed, err := token.SignedString(private)
		i.check(err)
		if err := verdict(s, signed); (err == nil) != c.ok {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestFetchingLeavesKeysAsAFileWould(t *testing.T) {
	ed, _ := signer(1)
	named, twin, nameless := ed, ed, ed
	named.ID, named.Algorithm, nameless.ID = "named", "Ed25519", ""
	twin.X = NewMinter([32]byte{2}, Policy{}).Key().X
	keys := []any{ed, named, twin, nameless}
	for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P384(), elliptic.P521()} {
		_, key := ecKey(curve.Params().Name, curve)
		for key.X[0] != 0 { // until a coordinate starts with a zero
			_, key = ecKey(key.ID, curve)
		}
		keys = append(keys, key)
	}
	private, _ := rsa.GenerateKey(rand.Reader, minRSABits)
	keys = append(keys, Key{ID: "padded", Type: "RSA", Algorithm: "PS256", N: append([]byte{0}, private.N.Bytes()...), E: []byte{0, 1, 0, 1}})

	i := newIssuer(t, keys...)
	var file KeySet
	text, err := json.Marshal(map[string]any{"keys": keys})
	i.check(err)
	i.check(json.Unmarshal(text, &file))
	want, err := file.parse()
	i.check(err)
	got := i.node(time.Hour, time.Hour).Verifier().keys
	for _, k := range want {
		i.check(k.unusable)
		if !slices.ContainsFunc(got, func(g verifyingKey) bool { return reflect.DeepEqual(g, k) }) {
			t.Errorf("key %q was lost or changed", k.id)
		}
	}
}

func TestSlowFetchDoesNotUndoALaterOne(t *testing.T) {
	first, firstToken := signer(1)
	second, secondToken := signer(2)
	i := newIssuer(t, first)
	s := i.node(10*time.Millisecond, 0)
	before, arrived, release, ended := *i.answer.Load(), make(chan struct{}), make(chan struct{}), make(chan struct{})
	i.serve(func(w http.ResponseWriter, r *http.Request) { // holds up a periodic fetch
		defer close(ended)
		close(arrived)
		<-release
		before(w, r)
	})
	<-arrived
	i.publish(second)
	i.check(verdict(s, secondToken))
	var failures dto.Metric
	if i.check(s.failures.Write(&failures)); failures.GetCounter().GetValue() > 0 {
		t.Error("the new key had to wait until the stalled fetch failed")
	}
	close(release)
	<-ended
	i.refuses(s, firstToken, api.Unauthenticated)
}

func TestProvidersNewKeyIsFetchedUnderAnOldKidOrNone(t *testing.T) {
	for _, id := range []string{"main", ""} {
		t.Run(id, func(t *testing.T) {
			named := func(n byte) (Key, string) {
				m := NewMinter([32]byte{n}, Policy{Audience: "keyferry"})
				m.public.ID = id
				return m.Key(), m.Lookup(time.Hour, 0)
			}
			first, firstToken := named(1)
			second, secondToken := named(2)
			i := newIssuer(t, first)
			s := i.node(time.Hour, 0)
			i.check(verdict(s, firstToken))
			i.publish(second)
			i.check(verdict(s, secondToken))
			i.refuses(s, firstToken, api.Unauthenticated)
		})
	}
}

// A connection that is never used twice cannot have died in between.
func TestEachFetchHasItsOwnConnection(t *testing.T) {
	key, _ := signer(1)
	_, stranger := signer(2)
	i := newIssuer(t, key)
	var seen sync.Map
	answer := *i.answer.Load()
	i.serve(func(w http.ResponseWriter, r *http.Request) {
		if _, again := seen.LoadOrStore(r.RemoteAddr, true); again {
			t.Errorf("a second fetch came over %s from %s", r.Proto, r.RemoteAddr)
		}
		answer(w, r)
	})
	s := i.node(time.Hour, 0)
	for range 2 {
		i.refuses(s, stranger, api.Unauthenticated)
	}
	if i.fetches.Load() != 3 {
		t.Errorf("%d fetches", i.fetches.Load())
	}
}

func TestAProviderCanWithdrawItsOnlyKey(t *testing.T) {
	key, token := signer(1)
	_, stranger := signer(2)
	i := newIssuer(t)
	for _, left := range []string{`{"keys": []}`, `{"keys": [{"kty": "oct", "k": "AA"}]}`} {
		i.publish(key)
		s := i.node(time.Hour, 0)
		i.check(verdict(s, token))
		i.serve(page(left))
		i.refuses(s, stranger, api.Unauthenticated) // which makes it fetch
		i.refuses(s, token, api.Unauthenticated)
		i.serve(http.NotFound)
		i.refuses(i.node(time.Hour, 0), token, api.Unauthenticated)
	}
}

func TestAServerThatCannotFetchHonoursAWithdrawnKeyForAnHourAtMost(t *testing.T) {
	policy := Policy{Audience: "keyferry"}
	provider, operator := NewMinter([32]byte{1}, policy), NewMinter([32]byte{2}, policy)
	_, stranger := signer(3)
	i := newIssuer(t, provider.Key())
	i.policy.Keys.Keys = []Key{operator.Key()}
	tokens := []string{provider.Lookup(time.Hour, 0), provider.Owner([]byte("alice"), time.Hour)}
	expect := func(s *Source, honoured bool) {
		t.Helper()
		_ = verdict(s, stranger) // which makes it fetch
		i.check(verdict(s, operator.Owner([]byte("alice"), time.Hour)))
		for _, token := range tokens {
			if err := verdict(s, token); honoured && err != nil || !honoured && !api.Is(err, api.Unavailable) || s.LacksKeys() == honoured {
				t.Fatalf("got %v, and LacksKeys is %t", err, s.LacksKeys())
			}
		}
	}
	running := i.node(time.Hour, 0)
	i.serve(http.NotFound)
	expect(running, true)

	saved := must(running.load())
	saved.Fetched = saved.Fetched.Add(-time.Hour - time.Minute)
	i.disk.Store(new(must(json.Marshal(saved))))
	running.mu.Lock()
	running.provider.fetchedAt = saved.Fetched
	running.mu.Unlock()
	for _, s := range []*Source{running, i.node(time.Hour, 0)} {
		i.serve(http.NotFound)
		expect(s, false)
		i.publish(provider.Key())
		expect(s, true)
	}
}
