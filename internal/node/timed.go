package node

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// timedNetwork notes how long each phone's request waits for other nodes, for the log of slow requests.
type timedNetwork struct{ rpc.Network }

// Call implements rpc.Network.
func (n timedNetwork) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	ticket := admission.TicketOf(ctx)
	ticket.BeginCall()
	defer ticket.EndCall()
	return n.Network.Call(ctx, node, method, request, limit)
}
