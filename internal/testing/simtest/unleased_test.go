package simtest

import (
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// The server that is cut off from the sequencers still gets heads from its peers, which pass it the labels that it holds.
func TestABatchGoesRoundAHolderWithNoLease(t *testing.T) {
	for name, of := range map[string]shape{"a replica": usual, "a lookup server": withLookups} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, of)
			log := c.Layout.Log("old")
			var labels [][]byte
			for _, label := range c.accounts(40) {
				labels = append(labels, []byte(label))
			}
			entrances := slices.Clone(log.Entrances())
			c.Sleep(3 * time.Second)
			c.Net.Partition(c.machines(entrances[1:2]), c.machines(log.Sequencers))
			c.Sleep(log.IdleLease + 10*time.Second)
			for _, entrance := range slices.Delete(entrances, 1, 2) {
				for range 10 {
					for _, size := range []int{6, len(labels)} {
						if _, err := c.newPhone(entrance.Name).Sync(ctx, labels[:size]); err != nil {
							t.Fatalf("%d labels through %s: %v", size, entrance.Name, err)
						}
					}
					c.Sleep(time.Second)
				}
			}
		})
	}
}

func TestAbsencesBelowTheFenceShareOneQuestionToTheLeader(t *testing.T) {
	c, labels := restAtHalf(t, withLookups, 500)
	server, questions := c.Layout.Log("old").Lookups[0].Name, 0
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Lease.Name && !m.Answer && slices.Contains(c.machines(c.Layout.Log("old").Lookups), m.From) {
			questions++
		}
		return true
	}
	searches := make([]api.Request, len(labels))
	for i, label := range labels {
		searches[i] = api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode()}
	}
	send := func(request api.Request) error {
		request.Nonce = api.TimeNonce(c.Now())
		_, err := c.RoundTrip(ctx, server, &request)
		return err
	}
	// A server also renews its lease now and then, so this takes the least of a few tries.
	fewest := func(ask func() error) int {
		least := len(labels)
		for range 3 {
			questions = 0
			c.must(ask())
			least = min(least, questions)
		}
		return least
	}
	if n := fewest(func() error { return send(api.Request{Op: api.OpBatch, Body: api.EncodeBatch(searches)}) }); n != 1 {
		t.Errorf("a sync asked the leader %d times", n)
	}
	if n := fewest(func() error { return send(searches[0]) }); n != 1 {
		t.Errorf("a lookup asked the leader %d times", n)
	}
	c.Net.MaxDelay = c.Net.MinDelay // so that they arrive together. At each holder the first may still leave without the rest.
	if n := fewest(func() error {
		return host.Each(c.Operator.Host, 50, 50, func(i int) error { return send(searches[i]) })
	}); n > 2*withLookups.lookups {
		t.Errorf("50 lookups asked the leader %d times", n)
	}
}

func TestAServerThatLacksTheLatestHeadWaitsOnlyForTheLabelsThatItMayHaveMoved(t *testing.T) {
	for _, server := range []string{"old-c-1", "old-lookup-1"} {
		for name, withEpoch := range map[string]bool{"it lacks the epoch": false, "it lacks only the head": true} {
			t.Run(server+", "+name, func(t *testing.T) {
				c, moved, other := missTombstone(t, server, withEpoch)
				search := func(label string) (*api.Reply, error) {
					return c.RoundTrip(ctx, server, &api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label)}.Encode(), Nonce: api.TimeNonce(c.Now())})
				}
				if withEpoch {
					if reply, err := search(other); err != nil || !reply.Absent {
						t.Errorf("a label that the epoch does not touch gave %v", err)
					}
				}
				if reply, err := search(moved); err == nil && reply.Absent {
					t.Error("a label that had moved was called absent")
				}
				c.Sleep(2 * time.Second)
				if _, err := search(other); err == nil && server == "old-c-1" { // a lookup server passes the search on
					t.Error("a server that lacked several epochs called a label absent")
				}
			})
		}
	}
}
