package local_test

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/transport/token"
)

func TestNodeFetchesTokenKeysAndRestartsWithoutTheProvider(t *testing.T) {
	minter := token.NewMinter([32]byte{7}, token.Policy{Issuer: "login", Audience: "keyferry"})
	provider := serveTokenKeys(t, minter)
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
