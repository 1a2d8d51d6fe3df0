package move

import (
	"context"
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

func TestAMoveThatCouldNeverFitIsRefused(t *testing.T) {
	for labels, fits := range map[uint64]bool{protocol.MostVersions << 10: true, protocol.MostVersions<<10 + 1: false} {
		s := Survey{}
		logs := pair{surveyedLog("old", s), surveyedLog("new", s)}
		for _, n := range logs.from.Replicas() {
			s[n.Name].State.Census.Live = labels
		}
		if err := (Operator{Host: host.OS{}, Net: s}).checkFits(t.Context(), logs); fits != (err == nil) || !fits && !api.Is(err, api.Invalid) {
			t.Errorf("with %d labels: %v", labels, err)
		}
	}
}
