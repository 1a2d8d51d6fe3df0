package simtest

import (
	"bytes"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// The proof that ties a copy's leaf to its label is the last thing in the new log's answer.
func TestNoTombstoneFollowsACopyWhoseVRFProofIsWrong(t *testing.T) {
	c := start(t, 1, usual)
	c.accounts(5)
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Put.Name && m.Answer && m.From.Log == "new" && m.To.Role == layout.Mover && len(m.Body) > 100 {
			var results protocol.PutResults
			c.must(wire.Parse(m.Body, &results))
			if proof := results.Each[len(results.Each)-1].Proof; len(proof) > 0 {
				m.Body[bytes.LastIndex(m.Body, proof)+len(proof)-1] ^= 1
			}
		}
		return true
	}
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	if c.Sleep(30 * time.Second); c.progress().Moved > 0 {
		t.Fatalf("the move is at %+v", c.progress())
	}
	c.Net.Intercept = nil
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
}
