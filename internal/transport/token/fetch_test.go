package token

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"keyferry.example/keyferry/internal/testing/nameless"
)

func TestKeysAreFetchedWhileTheNameServerIsDown(t *testing.T) {
	provider, roots := httptest.NewTLSServer(page(`{"keys": []}`)), x509.NewCertPool()
	defer provider.Close()
	roots.AddCert(provider.Certificate())
	url := strings.Replace(provider.URL, "127.0.0.1", provider.Certificate().DNSNames[0], 1)
	if must(http.ProxyFromEnvironment(httptest.NewRequest(http.MethodGet, url, nil))) != nil {
		t.Skip("a proxy would resolve the name")
	}
	down := nameless.ResolveToLoopback(t, 1)
	for _, isDown := range []bool{false, true} {
		down.Store(isDown)
		if _, err := fetch(t.Context(), url, roots); err != nil {
			t.Errorf("with the name server down: %t, the fetch gives %v", isDown, err)
		}
	}
}
