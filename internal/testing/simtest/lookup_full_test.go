package simtest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A replica keeps its whole journal while a lookup server loads from it. This server has some room, but not enough for one partition.
func TestALookupServerThatCannotFitAPartitionLetsReplicasTrimTheirJournals(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{1}, bits: 2})
	items := make([]protocol.Item, 400)
	for i := range items {
		items[i] = protocol.Item{Label: fmt.Append(nil, "large-", i), Value: make([]byte, 4000)}
	}
	c.must(second((&operator.Intake{Operator: c.operator}).Import(ctx, items)))
	server, calls := c.Machine("old-lookup-1"), c.countShardCalls()
	server.Kill()
	server.Disk.Wipe()
	server.Disk.Fill(200 << 10)
	server.Restart()
	c.Sleep(10 * time.Minute)
	journal := 0
	for name, data := range c.Machine("old-a-1").Disk.Snapshot() {
		if strings.HasPrefix(name, "journal-") {
			journal += len(data)
		}
	}
	if journal > len(items)*4000 {
		t.Errorf("the replica's journal of %d bytes still has the import, after the calls %v", journal, calls)
	}
	if !status(c, protocol.ReadRoom, server.Name).Full {
		t.Error("the server does not say that it is full")
	}
	server.Disk.Mend()
	c.eventually(time.Minute, "the server loads once it has room", c.ready[server.Name])
}
