package protocol

import (
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// ReadEffort asks a lookup server how long its epochs take. One that is loading refuses, and so does one of 0.5.0.
var ReadEffort = rpc.Method[rpc.None, Effort]{Name: "effort", Foreign: true, Callers: []layout.Role{layout.Mover}}

// Effort is a mean over a server's last few epochs.
type Effort struct {
	Leaves int `json:"leaves"`
	// Took is by the clock, so it includes the waits for processors, for sweeps and for the disk.
	Took time.Duration `json:"took_ns"`
}

// With returns the mean after one more epoch, which counts for half.
func (e Effort) With(leaves int, took time.Duration) Effort {
	return Effort{(e.Leaves + leaves) / 2, (e.Took + took) / 2}
}
