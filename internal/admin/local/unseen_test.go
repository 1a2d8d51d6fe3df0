package local_test

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/signer/signertest"
	"keyferry.example/keyferry/internal/transport/token"
)

// These are outages, or outages in waiting, that no probe of the operator's meets.

func (r *rig) hasTrouble(word string) bool {
	return slices.ContainsFunc(status.Collect(r.Context(), r.Net(), r.Layout()).Troubles, func(t status.Trouble) bool { return strings.Contains(t.Text, word) })
}

func TestStatusSaysThatEveryTokenIsRefused(t *testing.T) {
	const symptom = "status names no trouble with tokens"
	r, stranger := upAnother(t, local.Shape{Cells: 1}), token.NewMinter([32]byte{7}, token.Policy{Issuer: "login", Audience: "keyferry"})
	o := r.ClientOptions()
	o.Tokens = func(_ context.Context, label []byte) (string, error) { return stranger.Owner(label, time.Hour), nil }
	phone := must(client.New(o))
	for began := time.Now(); !r.hasTrouble("token"); time.Sleep(200 * time.Millisecond) {
		for range 20 {
			if _, err := phone.Lookup(t.Context(), []byte("alice")); err == nil {
				t.Fatal("the token was accepted")
			}
		}
		if time.Since(began) > 15*time.Second {
			t.Fatal(symptom)
		}
	}
}

func TestAServerWhoseTokenKeysHaveLapsedIsNotReadyBesideOneThatHasThem(t *testing.T) {
	const symptom = "it refuses every phone, and is ready"
	minter := token.NewMinter([32]byte{7}, token.Policy{Issuer: "login", Audience: "keyferry"})
	provider := serveTokenKeys(t, minter)
	r := upAnother(t, local.Shape{Cells: 3})
	r.must(r.Change(func(s *deploy.Spec) { s.Tokens.Keys, s.Tokens.Issuer = provider.URL, "login" }))
	r.settle()
	path := filepath.Join(deploy.Data(deploy.NodeFolder(r.Dir, "old-a-1")), "provider-keys.json")
	r.eventually("the keys are saved", func() bool { _, err := os.Stat(path); return err == nil })
	r.must(r.Stop(t.Context(), "old-a-1"))
	provider.Close()
	var saved map[string]any
	r.must(json.Unmarshal(must(os.ReadFile(path)), &saved))
	saved["fetched"] = time.Now().Add(-2 * time.Hour)
	r.must(os.WriteFile(path, must(json.Marshal(saved)), 0o600))
	r.must(r.Start(t.Context(), "old-a-1"))
	r.eventually("the keys count as lapsed", func() bool { u, err := r.vitals("old-a-1"); return err == nil && u.LacksTokenKeys })
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
		if u, err := r.vitals("old-a-1"); err == nil && u.Ready && time.Since(began) > 5*time.Second {
			t.Fatal(symptom)
		}
	}
}

func TestStatusSaysThatNoReplicaCouldStartAgain(t *testing.T) {
	const symptom = "status names no trouble with the signer"
	dir, service := filepath.Dir(signertest.Socket(t)), new(signertest.Service)
	shape := local.Shape{Logs: 1, Sequencers: 1, Cells: 1, PartitionBits: 2, Cores: 2, Period: 100 * time.Millisecond}
	r := &rig{T: t, Cluster: must(local.Up(t.Context(), dir, shape))}
	t.Cleanup(r.close)
	shape.Logs, shape.NewSigner = 2, socketName
	signertest.Serve(t, filepath.Join(dir, socketName), service)
	logs := shape.Spec().Logs
	r.must(r.Change(func(s *deploy.Spec) { s.Logs = append(s.Logs, logs[1]) }))
	signertest.Serve(t, filepath.Join(deploy.NodeFolder(dir, "new-seq-1"), socketName), service)
	stop := signertest.Serve(t, filepath.Join(deploy.NodeFolder(dir, "new-a-1"), socketName), service)
	r.settle()
	stop()
	for began := time.Now(); !r.hasTrouble("signer"); time.Sleep(500 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatal(symptom)
		}
	}
	if risk := status.Collect(t.Context(), r.Net(), r.Layout()).RestartRisks(r.Layout())("new-a-1"); !strings.Contains(risk, "could not start again") {
		t.Errorf("the risk of a restart is %q", risk)
	}
	signertest.Serve(t, filepath.Join(deploy.NodeFolder(dir, "new-a-1"), socketName), service)
	r.eventually("the trouble ends", func() bool { return !r.hasTrouble("signer") })
}

// serveTokenKeys starts an account service that the nodes of the test will trust.
func serveTokenKeys(t *testing.T, minter *token.Minter) *httptest.Server {
	provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(token.KeySet{Keys: []token.Key{minter.Key()}})
	}))
	t.Cleanup(provider.Close)
	roots := filepath.Join(t.TempDir(), "roots.pem")
	t.Setenv("SSL_CERT_FILE", roots) // which the nodes inherit
	must(0, os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw}), 0o600))
	return provider
}
