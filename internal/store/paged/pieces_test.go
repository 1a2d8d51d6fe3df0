package paged

import (
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// narrowNetwork can carry no whole shard.
type narrowNetwork struct{ rpc.Network }

func (n narrowNetwork) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method == shardsCall.Name {
		return nil, api.Errorf(api.TooLarge, "an answer exceeds %d bytes", rpc.MaxFrame)
	}
	return n.Network.Call(ctx, node, method, request, limit)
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
