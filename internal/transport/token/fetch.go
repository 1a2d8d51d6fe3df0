package token

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/platform/wire/textfile"
	"keyferry.example/keyferry/internal/transport/peer/dial"
)

const (
	fetchLimit    = 5 * time.Second
	maxKeySetSize = 1 << 20
)

// fetch returns the keys at a URL that may verify a token. A set with none is an answer like any other: the provider
// has withdrawn them all.
func fetch(ctx context.Context, url string, roots *x509.CertPool) (KeySet, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return KeySet{}, err
	}
	// Fetches are minutes apart, in which a firewall may forget a connection, so each makes its own.
	transport := &http.Transport{
		DialContext: dial.Context, DisableKeepAlives: true, Proxy: http.ProxyFromEnvironment,
		TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true,
	}
	response, err := (&http.Client{Transport: onlyHTTPS{transport}, Timeout: fetchLimit}).Do(request)
	if err != nil {
		return KeySet{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return KeySet{}, fmt.Errorf("%s answered with the status %d", url, response.StatusCode)
	}
	text, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxKeySetSize))
	if err != nil {
		return KeySet{}, err
	}
	return usableKeys(text)
}

// onlyHTTPS holds redirects to HTTPS too.
type onlyHTTPS struct{ next http.RoundTripper }

func (o onlyHTTPS) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != "https" {
		return nil, errors.New("keys are fetched only over https")
	}
	return o.next.RoundTrip(request)
}

func usableKeys(text []byte) (set KeySet, err error) {
	if err := textfile.UnmarshalJSON(bytes.TrimPrefix(text, []byte("\ufeff")), &set); err != nil {
		return set, textfile.Explain(text, "a JSON Web Key Set", err)
	}
	if set.Keys == nil {
		return set, errors.New(`the answer has no array of "keys": it must be a JSON Web Key Set, as at the provider's "jwks_uri"`)
	}
	set.Keys = slices.DeleteFunc(set.Keys, func(k Key) bool {
		_, _, err := k.parse()
		return err != nil
	})
	return set, nil
}
