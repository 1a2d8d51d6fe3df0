package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// lookUpAt has four callers ask one replica for labels, and returns how many answers took over 50 ms.
func (c *cluster) lookUpAt(replica string, labels []string, during time.Duration) (slow int) {
	end := c.Elapsed() + during
	c.must(host.Each(c.Operator.Host, 4, 4, func(int) (err error) {
		for began := c.Elapsed(); began < end && err == nil; began = c.Elapsed() {
			search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(pick(c, labels))}.Encode()}
			_, err = protocol.Ask.Call(ctx, c.Operator.Net, replica, &protocol.Question{Request: search}, time.Second)
			if c.Elapsed()-began > 50*time.Millisecond {
				slow++
			}
		}
		return err
	}))
	return slow
}

func TestLookupsWaitForASilentPeerOnlyOnce(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, cells: []int{4, 4, 4}, bits: 2})
	labels := c.accounts(200)
	c.Net.MinDelay, c.Net.MaxDelay = time.Millisecond, time.Millisecond
	peer, detours := c.Machine("old-a-2"), 0
	peer.Pause()
	c.lookUpAt("old-a-1", labels, time.Second)
	if slow := c.lookUpAt("old-a-1", labels, 6*time.Second); slow > 0 {
		t.Errorf("%d lookups waited for the peer after the first second", slow)
	}
	peer.Resume()
	c.lookUpAt("old-a-1", labels, 3*time.Second)
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == "paths" && m.From == c.Machine("old-a-1") && m.To == c.Machine("old-b-2") {
			detours++
		}
		return true
	}
	if c.lookUpAt("old-a-1", labels, 2*time.Second); detours > 0 {
		t.Errorf("%d calls went round the peer after it was back", detours)
	}
}
