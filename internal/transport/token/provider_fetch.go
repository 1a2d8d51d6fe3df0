package token

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"golang.org/x/time/rate"

	"keyferry.example/keyferry/internal/platform/wire/textfile"
)

const (
	fetchLimit    = 5 * time.Second
	maxKeySetSize = 1 << 20
)

// subscribe fetches a provider's keys now and at intervals. Reading a key that the result lacks fetches
// them again. It returns nil if the URL is malformed.
func (s *Source) subscribe(p *provider) jwkset.Storage {
	fail := func(_ context.Context, err error) {
		if p.ctx.Err() == nil {
			s.failures.Inc()
			s.options.Logger.Warn("cannot refresh the identity provider's keys, so the last good ones stay in force", "error", err)
		}
	}
	periodic, err := jwkset.NewStorageFromHTTP(p.url, jwkset.HTTPClientStorageOptions{
		Ctx: p.ctx, Client: &http.Client{Transport: &screen{next: s.options.Transport}, Timeout: fetchLimit},
		RefreshInterval: s.refresh, NoErrorReturnFirstHTTPReq: true, RefreshErrorHandler: fail,
		Storage: relay{jwkset.NewMemoryStorage(), func(keys KeySet) error { return s.adopt(p, keys) }},
	})
	if err != nil {
		fail(p.ctx, err)
		return nil
	}
	// The library's limiter would queue the callers. Source.renew turns them away instead.
	remote, err := jwkset.NewHTTPClient(jwkset.HTTPClientOptions{
		HTTPURLs: map[string]jwkset.Storage{p.url: periodic}, RefreshUnknownKID: rate.NewLimiter(rate.Inf, 1),
	})
	if err != nil {
		fail(p.ctx, err)
	}
	return remote
}

// screen leaves in a fetched set only the keys that may verify a token. The library would refuse
// a whole set for one malformed key, and take any JSON object for a set that withdraws every key.
type screen struct {
	next  http.RoundTripper
	begun atomic.Uint64 // counts the fetches

	mu       sync.Mutex
	answered uint64 // the latest fetch that has brought a set
	set      []byte // which it brought
}

// latest returns the set of the last fetch to begin, of those that have brought one. A periodic fetch
// can overlap one that a token caused, and the slower of them must not bring back a withdrawn key.
func (s *screen) latest(fetch uint64, set []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if fetch > s.answered {
		s.answered, s.set = fetch, set
	}
	return s.set
}

func (s *screen) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != "https" {
		return nil, errors.New("keys are fetched only over https")
	}
	fetch := s.begun.Add(1)
	response, err := s.next.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxKeySetSize))
	if err != nil {
		return nil, err
	}
	text, err = usableKeys(text)
	if err != nil {
		return nil, err
	}
	text = s.latest(fetch, text)
	screened := *response
	screened.Body, screened.ContentLength = io.NopCloser(bytes.NewReader(text)), int64(len(text))
	return &screened, nil
}

func usableKeys(text []byte) ([]byte, error) {
	var set KeySet
	if err := textfile.UnmarshalJSON(bytes.TrimPrefix(text, []byte("\ufeff")), &set); err != nil {
		return nil, textfile.Explain(text, "a JSON Web Key Set", err)
	}
	if len(set.Keys) == 0 {
		return nil, errors.New(`the answer holds no key: it must be a JSON Web Key Set, as at the provider's "jwks_uri"`)
	}
	if _, err := set.parse(); err != nil {
		return nil, err
	}
	set.Keys = slices.DeleteFunc(set.Keys, func(k Key) bool {
		_, _, err := k.parse()
		return err != nil
	})
	for i := range set.Keys {
		set.Keys[i].Operations = nil // they have been checked, and the library refuses any that it does not know
	}
	return json.Marshal(set)
}

// relay passes on each set that the library stores.
type relay struct {
	jwkset.Storage
	adopt func(KeySet) error
}

func (r relay) KeyReplaceAll(ctx context.Context, keys []jwkset.JWK) error {
	if err := r.Storage.KeyReplaceAll(ctx, keys); err != nil {
		return err
	}
	text, err := r.JSONPublic(ctx)
	if err != nil {
		return err
	}
	var set KeySet
	if err := json.Unmarshal(text, &set); err != nil {
		return err
	}
	return r.adopt(set)
}
