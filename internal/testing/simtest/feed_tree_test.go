package simtest

import (
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// TestFeedTreeSeeds is TestLookupSeeds with so many lookup servers that they pass the feed to each other.
func TestFeedTreeSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.lookups = 17 + w.Rand.IntN(4)
			moveUnderFaults(t, w, s)
		})
	}
}

// pullers returns how many lookup servers pulled from each node during some step, and from all the replicas together.
func (c *cluster) pullers(step func()) (of map[string]int, ofReplicas int) {
	seen, atReplicas := map[[2]string]bool{}, map[string]bool{}
	of = map[string]int{}
	c.Net.Intercept = func(m sim.Message) bool {
		if pair := [2]string{m.From.Name, m.To.Name}; m.Method == protocol.Pull.Name && !m.Answer && m.From.Role == layout.Lookup && !seen[pair] {
			seen[pair] = true
			if of[m.To.Name]++; m.To.Role == layout.Replica {
				atReplicas[m.From.Name] = true
			}
		}
		return true
	}
	step()
	c.Net.Intercept = nil
	return of, len(atReplicas)
}

func TestManyLookupServersTakeTheFeedFromEachOther(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, lookups: 82, cells: []int{1, 1, 1}, bits: 3})
	log := c.Layout.Log("old")
	labels := c.accounts(4)
	whole := func(when string) {
		t.Helper()
		c.Sleep(8 * time.Second)
		of, ofReplicas := c.pullers(func() { atMost(c, "the oldest head "+when, c.oldestHead(log.Lookups, 3*time.Second), 2*time.Second) })
		for name, count := range of {
			if count > 8 || ofReplicas > 0 {
				t.Fatalf("%s, %d lookup servers pull from %s, and %d from replicas", when, count, name, ofReplicas)
			}
		}
	}
	whole("at first")
	for _, label := range labels {
		if a, err := c.newPhone("old-lookup-82").Lookup(ctx, []byte(label)); err != nil || !a.Found {
			t.Errorf("%s: found is %v, with %v", label, a.Found, err)
		}
	}

	// The first server has children and grandchildren.
	root := c.Machine("old-lookup-1")
	for _, fault := range []struct {
		name         string
		strike, mend func()
	}{
		{"dead", root.Kill, root.Restart},
		{"paused", root.Pause, root.Resume},
	} {
		_, ofReplicas := c.pullers(func() {
			fault.strike()
			atMost(c, "the oldest head below a server that is "+fault.name, c.oldestHead(log.Lookups[1:], 10*time.Second), 3*time.Second)
		})
		if ofReplicas > 0 {
			t.Errorf("%d servers turned to the replicas, for one that is %s", ofReplicas, fault.name)
		}
		fault.mend()
		whole("after one was " + fault.name)
	}

	c.Net.Partition([]*sim.Machine{root}, c.machines(append(log.Replicas(), log.Sequencers...)))
	atMost(c, "the oldest head below a server that gets no feed", c.oldestHead(log.Lookups[1:], 15*time.Second), 6*time.Second)
	c.Net.Heal()
	whole("after one was cut off")

	sequencers := c.machines(log.Sequencers)
	_, ofReplicas := c.pullers(func() {
		for _, m := range sequencers {
			m.Pause()
		}
		c.Sleep(8 * time.Second)
		for _, m := range sequencers {
			m.Resume()
		}
		c.Sleep(5 * time.Second)
	})
	atMost(c, "the servers that turned to the replicas in a stall", ofReplicas, 8)
	whole("after a stall")
}

func TestAServerIsConnectedToEverySequencerBeforeAnElection(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	log := c.Layout.Log("old")
	for _, m := range c.machines([]*layout.Node{log.Lookups[0], log.Replicas()[0]}) {
		connected := map[string]bool{}
		m.Kill()
		m.Restart()
		m.Env().Connect = func(node, method string) { connected[node] = method == protocol.Renew.Name }
		c.Sleep(6 * time.Second)
		for _, n := range log.Sequencers {
			if !connected[n.Name] {
				t.Errorf("%s would first call %s in an election", m.Name, n.Name)
			}
		}
	}
}

// If they all asked the holders of one partition, those would be too busy to vote on the next leader's first head.
func TestLeaderlessLookupServersSpreadTheirQuestionsOverTheVoters(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 3, lookups: 8, cells: []int{4, 4, 4}, bits: 3})
	log, askers := c.Layout.Log("old"), map[string]map[string]bool{}
	for _, n := range log.Replicas() {
		askers[n.Name] = map[string]bool{}
	}
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Renew.Name && m.From.Role == layout.Lookup && m.To.Role == layout.Replica {
			askers[m.To.Name][m.From.Name] = true
		}
		return true
	}
	for _, m := range c.machines(log.Sequencers) {
		m.Kill()
	}
	c.Sleep(log.IdleLease/3 + 2*time.Second)
	for replica, lookups := range askers {
		if len(lookups) != 2 {
			t.Errorf("%d lookup servers asked %s for a lease", len(lookups), replica)
		}
	}
}
