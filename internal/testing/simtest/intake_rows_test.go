package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/publish"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

func TestPublishedRowsProbeAFullEpochWithOneBatch(t *testing.T) {
	c := startWithBulkShareFull(t)
	const batches, rowsEach, stall = 20, 100, 3 * time.Second
	calls, began := 0, c.Elapsed()
	c.Net.Intercept = func(m sim.Message) bool {
		stalled := c.Elapsed()-began < stall
		if stalled && m.Method == protocol.Submit.Name && !m.Answer {
			calls++
		}
		return m.Method != protocol.Vote.Name || !stalled
	}
	c.must(host.Each(c.Operator.Host, batches, batches, func(batch int) error {
		rows := make([]publish.Row, rowsEach)
		for i := range rows {
			rows[i] = publish.Row{Label: fmt.Append(nil, "row-", batch, "-", i), Value: []byte("key"), Revision: 1}
		}
		return second(newPublisher(c.operator).Publish(ctx, rows))
	}))
	if most := batches + int(stall/(time.Second/4)); calls == 0 || calls > most {
		t.Errorf("%d batches took %d calls while the epoch was full, and not at most %d", batches, calls, most)
	}
}
