package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/testing/knownbug"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// A hybrid signature makes every answer that has a head larger than a packet.
func TestAHybridLeaderThatGetsNoLargePacketsGivesWay(t *testing.T) {
	knownbug.Expect(t, "the hybrid log signs again")
	c := start(t, 1, shape{logs: 2, hybrid: true, sequencers: 3, witnesses: 3, cells: []int{1, 1, 1}, bits: 8})
	c.unattended = true
	c.Sleep(5 * time.Second)
	// The first log is not hybrid, and shows that the fault can be borne.
	for _, step := range []struct{ log, what string }{{"old", "the other log signs again"}, {"new", "the hybrid log signs again"}} {
		deaf := c.leader(step.log)
		c.stallOnLargePackets(deaf)
		size := c.oracle.last[step.log]
		c.eventually(90*time.Second, step.what, func() bool { return c.oracle.last[step.log] > size+5 })
	}
}

// stallOnLargePackets loses the large messages to a machine. As on TCP, each holds up the rest of its connection until that is replaced.
func (c *cluster) stallOnLargePackets(deaf *sim.Machine) {
	type connection struct {
		from           *sim.Machine
		answer, urgent bool
	}
	urgent := []string{protocol.Lease.Name, protocol.Vote.Name, protocol.Reserve.Name, protocol.RaftControl}
	stalledUntil := map[connection]time.Duration{}
	c.Net.Intercept = func(m sim.Message) bool {
		on := connection{m.From, m.Answer, slices.Contains(urgent, m.Method)}
		if m.To == deaf && len(m.Body) >= 1500 && c.Elapsed() >= stalledUntil[on] {
			stalledUntil[on] = c.Elapsed() + 2*time.Second
		}
		return m.To != deaf || c.Elapsed() >= stalledUntil[on]
	}
}
