package vault

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The tests with a real Vault are in internal/admin/local.

func TestATokenNeverTravelsInTheClear(t *testing.T) {
	for address, valid := range map[string]bool{
		"https://vault.example:8200": true, "http://127.0.0.1:8200": true, "http://[::1]:8200": true,
		"http://vault.example:8200": false, "vault.example:8200": false, "https://": false, "": false,
	} {
		if _, err := New(Options{Address: address}); (err == nil) != valid {
			t.Errorf("%q gave %v", address, err)
		}
	}
}

func TestEachCallHasTheLatestTokenAndFollowsNoRedirect(t *testing.T) {
	var seen []string
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen = append(seen, r.URL.Path+" "+r.Header.Get("X-Vault-Token")+" "+r.Header.Get("X-Vault-Namespace"))
		http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
	}))
	defer server.Close()
	o := Options{Address: server.URL, Mount: "keys/transit", Namespace: "team", TokenFile: filepath.Join(t.TempDir(), "token"), CAFile: filepath.Join(t.TempDir(), "ca")}
	write := func(path string, content []byte) {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write(o.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	transit, err := New(o)
	if err != nil {
		t.Fatal(err)
	}
	for _, token := range []string{"first\n", "second"} {
		write(o.TokenFile, []byte(token))
		if _, err := transit.Unwrap(t.Context(), "keyferry-a", []byte("x")); err == nil || !strings.Contains(err.Error(), "307") {
			t.Errorf("got %v", err)
		}
	}
	const path = "/v1/keys/transit/decrypt/keyferry-a-wrap "
	if got := strings.Join(seen, ", "); got != path+"first team, "+path+"second team" {
		t.Errorf("the server saw %s", got)
	}
}
