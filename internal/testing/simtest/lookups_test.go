package simtest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// TestLookupSeeds is TestSeeds with phones that know only lookup servers.
func TestLookupSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.lookups = 1 + w.Rand.IntN(4)
			moveUnderFaults(t, w, s)
		})
	}
}

var withLookups = shape{logs: 2, sequencers: 3, movers: 1, lookups: 3, cells: []int{2, 1, 1}, bits: 2}

func TestAStaleLookupServerIsNoLaterThanTheFirstTombstone(t *testing.T) {
	for name, leaveBehind := range map[string]func(*cluster){
		"cut off": func(c *cluster) { c.strand("old-lookup-1") },
		"with leases but no heads": func(c *cluster) {
			c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Pull.Name || m.To.Name != "old-lookup-1" }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 5, withLookups)
			labels := c.accounts(8)
			c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 2}))
			leaveBehind(c)
			load := c.pester(labels, "old-lookup-1", "old-lookup-2")
			c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
			load.stop()
		})
	}
}

func TestALookupServerThatIsBehindPassesOnSearchesAtRealHeads(t *testing.T) {
	c, passed := start(t, 5, withLookups), 0
	labels := c.accounts(6)
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Ask.Name && m.From.Name == "old-lookup-1" && m.To.Role != layout.Operator {
			passed++
		}
		return m.Method != protocol.Pull.Name || m.To.Name != "old-lookup-1"
	}
	c.Sleep(3 * time.Second)
	size := status(c, protocol.ReplicaStatus, "old-lookup-2").Head.Size
	for _, label := range labels {
		search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte(label), Last: size}.Encode()}
		if _, err := c.RoundTrip(ctx, "old-lookup-1", &search); err != nil {
			t.Errorf("%s at a head that the others have: %v", label, err)
		}
		search.MinSize, passed = size+1000, 0
		if _, err := c.RoundTrip(ctx, "old-lookup-1", &search); !api.Is(err, api.Behind) || passed > 0 {
			t.Errorf("%s at a made-up head was passed on %d times, with %v", label, passed, err)
		}
	}
}

func TestLookupServersAnswerWithNoReplica(t *testing.T) {
	c := start(t, 6, withLookups)
	labels := c.accounts(8)
	c.Sleep(2 * time.Second)
	for _, m := range c.machines(c.Layout.Log("old").Replicas()) {
		m.Kill()
	}
	c.Machine("old-lookup-3").Kill()
	phone := c.newPhone("old-lookup-1")
	for _, label := range append(labels, "nobody") {
		if a, err := phone.Lookup(ctx, []byte(label)); err != nil || a.Found != (label != "nobody") {
			t.Errorf("%s: found is %v, with %v", label, a.Found, err)
		}
	}
}

// One bit of a leaf is changed on its way to one server, which must load again and never show it.
func TestALookupServerThatIsFedAWrongLeafLoadsAgain(t *testing.T) {
	c := start(t, 7, withLookups)
	labels := c.accounts(4)
	key, spoiled := kt.NewVRFKey(kt.P256, c.secrets["old"]).Key([]byte("late"), 0), 0
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Pull.Name && m.To.Name == "old-lookup-1" && spoiled == 0 {
			spoiled += bytes.Count(m.Body, key[:])
			copy(m.Body, bytes.ReplaceAll(m.Body, key[:], append(key[:31:31], key[31]^1)))
		}
		return true
	}
	load := c.pester(append(labels, "late"), "old-lookup-1")
	_, err := c.save(c.newPhone("old-lookup-2"), "late")
	c.must(err)
	c.eventually(time.Minute, "it serves again", func() bool {
		state := status(c, protocol.ReplicaStatus, "old-lookup-1")
		return state.Rebuilds == 1 && state.Phase == protocol.Serving
	})
	load.stop()
	if a, err := c.newPhone("old-lookup-1").Lookup(ctx, []byte("late")); err != nil || !a.Found {
		t.Errorf("afterwards found is %v, with %v", a.Found, err)
	}
}

// One server outgrows its disk while it runs, and another is too small when it starts. Phones know only those two.
func TestFullLookupServersPassRequestsOn(t *testing.T) {
	c := start(t, 8, withLookups)
	labels := c.accounts(4)
	c.Sleep(2 * time.Second)
	c.Machine("old-lookup-1").Disk.Fill(int(status(c, protocol.ReadRoom, "old-lookup-1").Held / 10))
	small := c.Machine("old-lookup-2")
	small.Kill()
	small.Disk.Wipe()
	small.Disk.Fill(500)
	small.Restart()
	c.Machine("old-lookup-3").Kill()
	phone := c.newPhone("old-lookup-1", "old-lookup-2")
	for before := len(labels); !status(c, protocol.ReadRoom, "old-lookup-1").Full || len(labels) == before; {
		labels = append(labels, fmt.Sprint("newcomer ", len(labels)))
		_, err := c.save(phone, labels[len(labels)-1])
		c.must(err)
	}
	for _, name := range []string{"old-lookup-1", "old-lookup-2"} {
		if !status(c, protocol.ReadRoom, name).Full {
			t.Errorf("%s does not say that it is full", name)
		}
		var asked [][]byte
		for _, label := range append(labels, "nobody") {
			if a, err := c.lookUp(c.newPhone(name), label); err != nil || a.Found != (label != "nobody") {
				t.Errorf("%s at %s: found is %v, with %v", label, name, a.Found, err)
			}
			asked = append(asked, []byte(label))
		}
		results, err := c.newPhone(name).Sync(ctx, asked)
		c.must(err)
		for i, r := range results {
			if r.Err != nil || r.Found != (i < len(labels)) {
				t.Errorf("%s in a sync at %s: found is %v, with %v", asked[i], name, r.Found, r.Err)
			}
		}
	}
}

// The server keeps 4,096 entries of the log tree, and trims them when it has twice as many.
func TestASmallLookupServerAnswersHeadsOlderThanItKeeps(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{1}})
	label := c.accounts(1)[0]
	c.Layout.Logs[0].Period = 10 * time.Millisecond
	c.restartLookups(8<<20, "old-lookup-1")
	var phones []*client.Client
	for c.logState("old").Head.Size < 9000 {
		phones = append(phones, c.newPhone("old-lookup-1"))
		c.must(second(c.lookUp(phones[len(phones)-1], label)))
		c.Sleep(5 * time.Second)
		for _, phone := range phones {
			c.must(second(c.lookUp(phone.Clone(), label)))
		}
	}
}

func TestASmallLookupServerIsReadyWhileTheAuditorIsWithinItsLag(t *testing.T) {
	s := audited
	s.lookups, s.auditorLag = 1, 5*time.Minute
	c, _ := startAudited(t, 1, s)
	c.Layout.Log("new").Period = 10 * time.Millisecond
	c.Machine(newAuditor).Kill()
	for from := c.logState("new").Head.Size; c.logState("new").Head.Size < from+4500; {
		c.Sleep(time.Second)
	}
	c.restartLookups(8<<20, "new-lookup-1")
	c.eventually(10*time.Second, "it is ready", c.ready["new-lookup-1"])
}
