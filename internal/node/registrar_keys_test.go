package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// fromRegistrar is a network on which every call reaches one node.
type fromRegistrar struct{ *rpc.Mux }

func (n fromRegistrar) Call(ctx context.Context, _, method string, request []byte, _ time.Duration) ([]byte, error) {
	return n.Serve(ctx, layout.Identity{Name: "registrar", Role: layout.Registrar}, method, request)
}

func TestARegistrarWithOldFilesHonoursNoDroppedKey(t *testing.T) {
	replica, outage := &rpc.Mux{Log: "old"}, errors.New("no leader")
	protocol.SealedLease.Handle(replica, func(context.Context, *rpc.None) (*protocol.Promise, error) {
		return &protocol.Promise{TokenKeys: tokenkey.Set{Revision: 2, Keys: []tokenkey.ID{"kept"}}}, outage
	})
	cluster := &layout.Cluster{Logs: []*layout.Log{{Name: "old", Cells: []*layout.Cell{{Replicas: []*layout.Node{{Identity: layout.Identity{Name: "a-1"}}}}}}}}
	env := &role.Env{
		Host: host.OS{}, Net: fromRegistrar{replica}, Layout: func() *layout.Cluster { return cluster },
		TokenKeys: tokenkey.NewLatest(func() *tokenkey.Set { return &tokenkey.Set{Revision: 1, Keys: []tokenkey.ID{"leaked", "kept"}} }),
	}
	keys := &registrarKeys{env: env, replicas: env.Peers()}
	check := func(key tokenkey.ID) error { return keys.check(t.Context(), tokenkey.Use{Revision: 1, Key: key}) }
	if err := check("leaked"); !api.Is(err, api.Unavailable) {
		t.Errorf("before any lease: %v", err)
	}
	outage = nil
	if leaked, kept := check("leaked"), check("kept"); !errors.Is(leaked, tokenkey.ErrDropped) || kept != nil {
		t.Errorf("the dropped key gives %v, and the other %v", leaked, kept)
	}
}
