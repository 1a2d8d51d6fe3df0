package status_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/admin/local"
	"keyferry.example/keyferry/internal/admin/status"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

func TestReplicasThatCannotReachThePreviousLogHoldUpAMove(t *testing.T) {
	c, err := local.Up(t.Context(), t.TempDir(), local.Shape{Sequencers: 1, Cells: 1, PartitionBits: 2})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	defer c.Down(context.Background())
	obstacle := status.Collect(t.Context(), firewalled{c.Net()}, c.Layout()).Obstacle(c.Layout().Logs[0], c.Layout().Logs[1])
	if !strings.Contains(obstacle, "cannot reach") {
		t.Errorf("the obstacle is %q", obstacle)
	}
}

// firewalled has every replica say that it cannot reach the previous log. The simulation tests when one does.
type firewalled struct{ rpc.Network }

func (n firewalled) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method != protocol.ReachesPredecessor.Name {
		return n.Network.Call(ctx, node, method, request, limit)
	}
	var mux rpc.Mux
	protocol.ReachesPredecessor.Handle(&mux, func(context.Context, *rpc.None) (*bool, error) { return new(false), nil })
	return mux.Serve(ctx, layout.Identity{Role: layout.Operator}, method, request)
}
