package local_test

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/transport/token"
)

func TestNodeFetchesTokenKeysAndRestartsWithoutTheProvider(t *testing.T) {
	minter := token.NewMinter([32]byte{7}, token.Policy{Issuer: "login", Audience: "keyferry"})
	provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(token.KeySet{Keys: []token.Key{minter.Key()}})
	}))
	defer provider.Close()
	roots := filepath.Join(t.TempDir(), "roots.pem")
	t.Setenv("SSL_CERT_FILE", roots) // which the nodes inherit
	if err := os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	shape := local.Shape{Logs: 1, Sequencers: 1, Cells: 1, PartitionBits: 2, Cores: 2, Period: 100 * time.Millisecond}
	r := &rig{T: t, Cluster: must(local.Up(t.Context(), t.TempDir(), shape))}
	t.Cleanup(r.close)
	r.must(r.Change(func(s *deploy.Spec) { s.Tokens.Keys, s.Tokens.Issuer = provider.URL, "login" }))
	r.settle()

	o := r.ClientOptions()
	o.ReadPatience, o.WritePatience = time.Minute, time.Minute
	o.Tokens = func(_ context.Context, label []byte) (string, error) { return minter.Owner(label, time.Hour), nil }
	r.alice = must(client.New(o))
	r.update()
	provider.Close()
	r.must(r.Kill("old-a-1"))
	r.settle()
	r.update()
}
