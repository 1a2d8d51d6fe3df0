package simtest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

// cutMover leaves a mover in touch with the sequencers alone.
func (c *cluster) cutMover(name string) {
	servers := slices.DeleteFunc(c.Layout.Nodes(), func(n *layout.Node) bool { return n.Role == layout.Sequencer })
	c.Net.Partition([]*sim.Machine{c.Machine(name)}, c.machines(servers))
}

func TestAMoverThatReachesNoReplicaHoldsNothingUp(t *testing.T) {
	s := usual
	s.movers = 2
	c := start(t, 1, s)
	c.accounts(60)
	c.cutMover("old-mover-1")
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	c.eventually(40*time.Second, "all have moved", func() bool { return c.progress().Done })
}

// twoMovers starts a move that takes 40 s, and returns once it is well under way.
func twoMovers(t *testing.T, seed uint64) *cluster {
	c := start(t, seed, shape{logs: 2, sequencers: 1, movers: 2, lookups: 2, cells: []int{1, 1, 1}, bits: 2})
	c.accounts(80)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 2}))
	c.eventually(time.Minute, "some have moved", func() bool { return c.progress().Moved > 10 })
	return c
}

func TestAMoverThatAloneCannotSeeALogWorkHoldsNothingUp(t *testing.T) {
	for name, lost := range map[string]func(old, next *layout.Log) []*layout.Node{
		"the new log":           func(_, next *layout.Log) []*layout.Node { return slices.Concat(next.Replicas(), next.Lookups) },
		"its replicas":          func(_, next *layout.Log) []*layout.Node { return next.Replicas() },
		"its lookup servers":    func(_, next *layout.Log) []*layout.Node { return next.Lookups },
		"the old log's servers": func(old, _ *layout.Log) []*layout.Node { return slices.Concat(old.Replicas(), old.Lookups) },
	} {
		t.Run(name, func(t *testing.T) {
			c := twoMovers(t, 1)
			c.Net.Partition([]*sim.Machine{c.Machine("old-mover-2")}, c.machines(lost(c.Layout.Logs[0], c.Layout.Logs[1])))
			c.Sleep(15 * time.Second)
			for moved := c.progress().Moved; !c.progress().Done; moved = c.progress().Moved {
				if c.Sleep(6 * time.Second); c.progress().Moved == moved {
					t.Fatalf("the move stands still: %+v", c.progress())
				}
			}
			c.finish()
		})
	}
}

// The movers see the outage at different times, and none may leave the fence to the other.
func TestTwoMoversHoldTheFenceThroughAnOutageAndSayWhy(t *testing.T) {
	c := twoMovers(t, 1)
	movers, lookups := c.machines(c.Layout.Log("old").Movers), c.machines(c.Layout.Log("new").Lookups)
	trouble := func() string { return status(c, protocol.SequencerStatus, "old-seq-1").MoversTrouble }
	c.Net.Partition(movers[:1], lookups)
	if c.Sleep(5 * time.Second); trouble() != "" {
		t.Errorf("one mover goes on, and the leader says: %s", trouble())
	}
	c.Net.Partition(movers, lookups)
	c.Sleep(12 * time.Second)
	held := c.progress()
	if c.Sleep(20 * time.Second); c.progress().Fenced != held.Fenced || c.progress().Frozen > 0 || held.Done {
		t.Errorf("the move went from %+v to %+v", held, c.progress())
	}
	if !strings.Contains(trouble(), "old-mover-") || !strings.Contains(trouble(), "lookup servers") {
		t.Errorf("the leader says %q", trouble())
	}
	c.Net.Heal()
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
}

func TestTheLastMoverHoldsTheFenceThoughItReachesNoReplica(t *testing.T) {
	c := start(t, 1, usual)
	c.accounts(60)
	c.cutMover("old-mover-1")
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	if c.Sleep(30 * time.Second); c.progress().Fenced > 0 {
		t.Errorf("labels are frozen that nobody can move: %+v", c.progress())
	}
}

// The replica has restarted, and cannot read its sealed log's erasures.
func TestRequestsThatWaitForTheNextLogHoldNoProcessor(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}})
	labels := c.accounts(2)
	c.migrate("old", operator.Pace{})
	c.Machine("new-a-1").Pause()
	c.Machine("old-a-1").Restart()
	c.eventually(time.Minute, "it serves", func() bool { return c.ready["old-a-1"]() })
	closing := api.Request{Op: api.OpOwnerClose, Body: kt.OwnerCloseRequest{Label: []byte(labels[0])}.Encode()}
	for range 32 {
		c.Operator.Host.Go(func() { c.RoundTrip(ctx, "old-a-1", &closing) })
	}
	c.Sleep(100 * time.Millisecond)
	env, ran := c.Machine("old-a-1").Env(), false
	env.Host.Go(func() {
		_ = env.Scheduler.Each(ctx, admission.Monitor, 1, func(int, *admission.Turn) error { ran = true; return nil })
	})
	if c.Sleep(100 * time.Millisecond); !ran {
		t.Error("other work got no turn")
	}
}

// All of the replica's turns for monitoring are taken for a while, as if its disk were slow.
func TestAJammedReplicaServesUpdatesFirstAndNoCallerThatHasGone(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, lookups: 1, cells: []int{1}})
	for range 3 {
		phone := c.newPhone()
		c.must(second(phone.Own(ctx, []byte("label"))))
		c.must(second(c.save(phone, "label")))
	}
	env := c.Machine("old-a-1").Env()
	jam := func(d time.Duration) {
		env.Host.Go(func() {
			_ = env.Scheduler.Each(ctx, admission.Monitor, env.Scheduler.Cores(), func(int, *admission.Turn) error { return host.Sleep(ctx, env.Host, d) })
		})
		c.Sleep(10 * time.Millisecond)
	}
	monitoring := kt.OwnerMonitorRequest{Label: []byte("label"), Start: kt.Some[kt.Position](0)}.Encode()
	ask := func() error { // as a lookup server does that passes a sleeper's monitoring on
		question := &protocol.Question{Request: api.Request{Op: api.OpOwnerMonitor, Body: monitoring}}
		return second(protocol.Ask.Call(ctx, c.Machine("old-lookup-1").Env().Net, "old-a-1", question, 2*time.Second))
	}

	// A sleeper's values are asked for first, and an update that comes later is saved while they still wait.
	phone := c.newPhone()
	c.must(second(phone.Own(ctx, []byte("other"))))
	jam(1400 * time.Millisecond)
	answered := false
	c.Operator.Host.Go(func() { c.must(ask()); answered = true })
	c.Sleep(100 * time.Millisecond)
	if c.must(second(c.save(phone, "other"))); answered {
		t.Error("a sleeper was answered ahead of an update")
	}
	if c.Sleep(2 * time.Second); !answered {
		t.Error("the sleeper was never answered")
	}

	var longest, sent time.Duration
	c.Net.Intercept = func(m sim.Message) bool {
		if m.Method == protocol.Ask.Name && m.Answer {
			longest = max(longest, c.Elapsed()-sent)
		} else if m.Method == protocol.Ask.Name {
			sent = c.Elapsed()
		}
		return true
	}
	jam(6 * time.Second)
	if _ = ask(); longest == 0 || longest > 1600*time.Millisecond {
		t.Errorf("the replica kept a call for %v, where its caller waits for 2 s", longest)
	}
	c.Sleep(6 * time.Second)
	c.must(ask())
}

// A label that is absent and below the fence has no lease, so it needs the leader.
func TestLookupsOfAbsentLabelsWaitOutASlowElection(t *testing.T) {
	for name, lose := range map[string]func(*sim.Machine){"killed": (*sim.Machine).Kill, "dark": (*sim.Machine).PowerCut} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, withLookups)
			c.moveHalf(c.accounts(20))
			c.Sleep(10 * time.Second)
			leader, sequencers := c.leader("old"), c.machines(c.Layout.Log("old").Sequencers)
			slow := sequencers[(slices.Index(sequencers, leader)+1)%len(sequencers)]
			slow.Pause()
			lose(leader)
			c.After(2*time.Second, slow.Resume)
			c.must(host.Each(c.Operator.Host, 32, 32, func(i int) error {
				_, err := c.lookUp(c.newPhone(), fmt.Sprint("nobody ", i))
				return err
			}))
		})
	}
}

func TestWithNoLeaderForLongALookupIsRefusedAtOnce(t *testing.T) {
	c := start(t, 1, usual)
	c.Sleep(time.Second)
	for _, m := range c.machines(c.Layout.Log("old").Sequencers) {
		m.Kill()
	}
	c.Sleep(c.Layout.Log("old").IdleLease + api.ElectionLimit)
	search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte("anybody")}.Encode()}
	if _, err := protocol.Ask.Call(ctx, c.Operator.Net, "old-c-1", &protocol.Question{Request: search}, time.Second); err == nil || api.IsLeaderless(err) {
		t.Errorf("got %v", err)
	}
}

// A lease does not tell whether somebody has signed up with a label below the fence.
func TestWithNoLeaderALabelBelowTheFenceIsRefusedOrAnsweredRightly(t *testing.T) {
	for name, signUps := range map[string]bool{"no sequencer runs": false, "the server is cut off while they sign up": true} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, bits: 2})
			c.Layout.Log("old").IdleLease = 40 * time.Second
			c.Sleep(2 * time.Second)
			unmoved, _ := c.moveHalf(c.accounts(20))
			c.Sleep(15 * time.Second)
			log, secret, sequencers := c.Layout.Log("old"), c.secrets["old"], c.machines(c.Layout.Log("old").Sequencers)
			placement, fence := epoch.PlacementKey(secret[:]), status(c, protocol.ReplicaStatus, "old-c-1").Marks.Fenced
			if c.Net.Isolate(c.Machine("old-c-1")); !signUps {
				c.Net.Heal()
				for _, m := range sequencers {
					m.Kill()
				}
			}
			var refused []string
			c.must(host.Each(c.Operator.Host, 16, 16, func(i int) error {
				label := fmt.Sprint("nobody ", i)
				below := log.PartitionBits.Rank(placement.Hash([]byte(label))) < fence
				if below {
					refused = append(refused, label)
				}
				if below && signUps {
					c.must(second(c.save(c.newPhone("old-a-1"), label)))
				}
				a, err := c.lookUp(c.newPhone("old-c-1"), label)
				right, excused := err == nil && a.Found == (below && signUps), below && errors.As(err, new(*client.RefusedError))
				if !right && !excused {
					t.Errorf("a lookup of %q, which is below the fence (%v), gave %v", label, below, err)
				}
				return nil
			}))
			if _, err := c.lookUp(c.newPhone("old-c-1"), unmoved[0]); err != nil || len(refused) == 0 || len(refused) == 16 {
				t.Fatalf("%d of 16 are below the fence, and a leased label gave %v", len(refused), err)
			}
			c.Net.Heal()
			for _, m := range sequencers {
				c.revive(m)
			}
			c.eventually(20*time.Second, "it answers again", func() bool {
				a, err := c.lookUp(c.newPhone("old-c-1"), refused[0])
				return err == nil && a.Found == signUps
			})
		})
	}
}
