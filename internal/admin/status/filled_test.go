package status

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// oneRecord is a network whose logs have a record under this label, and no other.
type oneRecord []byte

func (label oneRecord) Call(ctx context.Context, _, method string, request []byte, _ time.Duration) ([]byte, error) {
	var mux rpc.Mux
	protocol.ReadRecord.Handle(&mux, func(_ context.Context, q *protocol.Labels) (*protocol.Item, error) {
		if !bytes.Equal(q.Each[0], label) {
			return nil, api.Errorf(api.NotFound, "no record")
		}
		return &protocol.Item{Value: []byte("record")}, nil
	})
	return mux.Serve(ctx, layout.Identity{Role: layout.Operator}, method, request)
}

func TestALogThatARecoveryHasFilledIsAnObstacle(t *testing.T) {
	log := threeCells()
	r, cluster := &Report{Logs: []*Log{{}}}, &layout.Cluster{Logs: []*layout.Log{log}}
	for label, filled := range map[string]bool{string(protocol.TopicFilling.Label(log.ID())): true, "another": false} {
		o := operator.Operator{Host: host.OS{}, Net: oneRecord(label), Layout: func() *layout.Cluster { return cluster }}
		if got := r.filled(t.Context(), o, log); strings.Contains(got, "a recovery has filled") != filled {
			t.Errorf("filled: %v, and it gave %q", filled, got)
		}
	}
}
