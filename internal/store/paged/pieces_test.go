package paged

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// narrowNetwork has a donor refuse each whole shard as too large.
type narrowNetwork struct{ *model }

func (n narrowNetwork) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method != shardsCall.Name {
		return n.model.Call(ctx, node, method, request, limit)
	}
	mux := new(rpc.Mux)
	store.Donate(mux, func() *store.Store { return n.replica }, shardsCall, func(*store.Store, *shardsRequest) (*shardCopies, error) {
		return nil, errShardTooLarge
	})
	return mux.Serve(ctx, layout.Identity{Role: layout.Lookup}, method, request)
}

func TestAServerLoadsShardsThatAreTooLargeForOneAnswer(t *testing.T) {
	m := newModel(t, 1, 1).grow(20, 40)
	config, donors := m.config(), m.donors()
	donors.Net = narrowNetwork{m}
	must(0, Load(t.Context(), m.host, config, donors))
	s := must(Open(m.host, config))
	defer m.run(s)()
	m.compare(s, m.frontier.Size, 200)
}
