package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/publish"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// startBulk returns a small cluster, its lookup server, and some batches of labels of which the last has a secret.
func startBulk(t *testing.T, batches int) (c *cluster, server *sim.Machine, labels []string) {
	c = start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{1}, bits: 2, lookups: 1})
	for i := range batches*protocol.MaxErasures - 1 {
		labels = append(labels, fmt.Sprint("nobody ", i))
	}
	return c, c.Machine(c.Layout.Log("old").Lookups[0].Name), append(labels, c.confide(1)...)
}

// outrun gives a command many labels, and fails if it leaves a slow lookup server far behind.
func outrun(t *testing.T, command func(c *cluster, labels []string) error) {
	c, server, labels := startBulk(t, 24)
	var fed, worst time.Duration
	c.Net.Intercept = func(m sim.Message) bool { // the server gets through 500 kB of epochs a second
		if m.To != server || !m.Answer || m.Method != protocol.Pull.Name {
			return true
		}
		if c.Elapsed()-fed < time.Duration(len(m.Body))*2*time.Microsecond {
			return false
		}
		fed = c.Elapsed()
		return true
	}
	c.Operator.Host.Go(func() {
		for replica := c.Layout.Log("old").Replicas()[0].Name; host.Sleep(ctx, c.Operator.Host, 200*time.Millisecond) == nil; {
			own, latest := status(c, protocol.ReplicaStatus, server.Name).Timestamp, status(c, protocol.ReplicaStatus, replica).Timestamp
			worst = max(worst, time.Duration(latest-min(own, latest))*time.Millisecond)
		}
	})
	if err := command(c, labels); err != nil || worst > 10*time.Second {
		t.Errorf("the lookup server fell behind by %v, and the command gives %v", worst, err)
	}
}

func TestALargeErasureLeavesNoSlowServerBehind(t *testing.T) {
	outrun(t, func(c *cluster, labels []string) error { return second(c.erase(labels...)) })
}

func TestALargePublicationLeavesNoSlowServerBehind(t *testing.T) {
	outrun(t, func(c *cluster, labels []string) error {
		p := newPublisher(c.operator)
		c.Operator.Host.Go(func() { _ = p.Watch(ctx) })
		for batch := range slices.Chunk(labels, 8192) {
			var rows []publish.Row
			for _, label := range batch {
				rows = append(rows, publish.Row{Label: []byte(label), Value: []byte("key"), Revision: 1})
			}
			c.must(second(p.Publish(ctx, rows)))
		}
		c.Sleep(20 * time.Second)
		return nil
	})
}

func TestAStoppedServerDelaysALargeErasureOnlyOnce(t *testing.T) {
	c, server, labels := startBulk(t, 13)
	server.Kill()
	began, sent := c.Elapsed(), time.Duration(0)
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Put.Name {
			sent = c.Elapsed() - began
		}
		return true
	}
	erasure, err := c.erase(labels...)
	if !api.Is(err, api.Unfinished) || !slices.Equal(erasure.Logs[0].Unconfirmed, []string{server.Name}) || sent > 50*time.Second {
		t.Errorf("the last batch went after %v, and the report is %+v, %v", sent, erasure.Logs[0], err)
	}
	if c.reveals(c.Layout.Log("old").Replicas()[0].Name, labels[len(labels)-1]) {
		t.Error("the last label is not erased")
	}
}
