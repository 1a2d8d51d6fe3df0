package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestAMovesProgressIsReadFromReplicasThatAreSlow(t *testing.T) {
	c := start(t, 1, usual)
	c.Net.Delay = func(m sim.Message) time.Duration {
		if m.Method == protocol.ReplicaStatus.Name {
			return 700 * time.Millisecond
		}
		return 0
	}
	_, err := c.operator.Progress(ctx, "old")
	c.must(err)
}
