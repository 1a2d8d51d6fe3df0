package protocol

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// Clock asks a sequencer, a replica or a witness what its wall clock reads. Release 0.6.0 lacks it.
var Clock = rpc.Method[rpc.None, kt.Timestamp]{Name: "clock", Callers: []layout.Role{layout.Sequencer}}

// ServeClock implements Clock.
func ServeClock(mux *rpc.Mux, now func() time.Time) {
	Clock.Handle(mux, func(context.Context, *rpc.None) (*kt.Timestamp, error) {
		return new(kt.Timestamp(max(now().UnixMilli(), 0))), nil
	})
}
