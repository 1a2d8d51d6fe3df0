package operator

import (
	"context"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Call makes a survey into a network whose servers say the same again.
func (s Survey) Call(ctx context.Context, node, method string, request []byte, _ time.Duration) ([]byte, error) {
	var mux rpc.Mux
	protocol.ReplicaStatus.Handle(&mux, func(context.Context, *rpc.None) (*protocol.ReplicaState, error) { return s[node].State, nil })
	return mux.Serve(ctx, layout.Identity{Role: layout.Operator}, method, request)
}

// naming is a survey whose old log may have named its successor.
type naming struct {
	Survey
	named bool
}

func (n naming) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if method != protocol.ReadRecord.Name {
		return n.Survey.Call(ctx, node, method, request, limit)
	} else if !n.named {
		return nil, api.Errorf(api.NotFound, "no record")
	}
	var mux rpc.Mux
	protocol.ReadRecord.Handle(&mux, func(context.Context, *protocol.Labels) (*protocol.Item, error) {
		return &protocol.Item{Value: []byte("successor")}, nil
	})
	return mux.Serve(ctx, layout.Identity{Role: layout.Operator}, method, request)
}

func TestAMoveThatMightNotFitIsRefused(t *testing.T) {
	const room = protocol.MostVersions << 10
	for _, c := range []struct {
		labels uint64
		named  bool
		advice string
	}{
		{room / 2, false, ""}, {room/2 + 1, false, "replace it"}, {room + 1, false, "replace it"},
		{room, true, ""}, {room + 1, true, ""},
	} {
		s := Survey{}
		logs := Pair{surveyedLog("old", s), surveyedLog("new", s)}
		for _, n := range logs.From.Replicas() {
			s[n.Name].State.Census.Live = c.labels
		}
		cluster := &layout.Cluster{Logs: []*layout.Log{logs.From, logs.To}}
		err := Operator{Host: host.OS{}, Net: naming{s, c.named}, Layout: func() *layout.Cluster { return cluster }}.checkFits(t.Context(), logs)
		if (err == nil) != (c.advice == "") || err != nil && (!api.Is(err, api.Invalid) || !strings.Contains(err.Error(), c.advice)) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
