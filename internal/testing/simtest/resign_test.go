package simtest

import (
	"context"
	"slices"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// startStoppable starts a machine's program again. Its result ends that program's context, as a signal or `lookup-servers stop` does.
func (c *cluster) startStoppable(m *sim.Machine) (stop func()) {
	var cancel context.CancelFunc
	m.OnExit = nil
	m.Start(func(ctx context.Context, env *role.Env) error {
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		return c.program(ctx, env)
	})
	return func() {
		cancel()
		c.eventually(10*time.Second, "it has stopped", func() bool { return !m.Up() })
	}
}

func (c *cluster) expectAnUnhinderedMove() {
	c.t.Helper()
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	if c.awaitStandstill(); !c.progress().Done {
		c.t.Errorf("the move waits for %v", c.heldUpBy())
	}
}

func TestAServerResignsHoweverItIsStopped(t *testing.T) {
	for _, server := range []string{"old-lookup-1", "old-d-1"} {
		for stage, loads := range map[string]bool{"while it loads": false, "once it serves": true} {
			t.Run(server+" "+stage, func(t *testing.T) {
				c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, followers: 1, cells: []int{1, 1, 1}, bits: 2})
				c.accounts(4)
				m := c.Machine(server)
				c.Net.Intercept = func(sent sim.Message) bool {
					return loads || sent.From != m || sent.To.Role == layout.Sequencer || sent.Method == protocol.Lease.Name
				}
				m.Kill()
				m.Disk.Wipe()
				stop := c.startStoppable(m)
				if loads {
					c.awaitServing()
				}
				c.Sleep(300 * time.Millisecond)
				stop()
				c.expectAnUnhinderedMove()
			})
		}
	}
}

func TestARenewalThatWaitedInAPausedUpstreamEnrolsNoServerThatHasResigned(t *testing.T) {
	for stage, served := range map[string]bool{"its first": false, "a later one": true} {
		t.Run(stage, func(t *testing.T) {
			c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, cells: []int{1, 1, 1}, bits: 2})
			c.accounts(4)
			c.changeOld(func(l *layout.Log) { l.Cells = append(l.Cells, cutCell(l, "d", "a", 1)) })
			c.awaitServing()
			upstream, waiting := c.Machine("old-a-1"), 0
			stop := c.startStoppable(c.Machine("old-d-1"))
			if served {
				c.awaitServing()
			}
			upstream.Pause()
			c.Net.Intercept = func(m sim.Message) bool {
				if m.To == upstream && m.Method == protocol.Lease.Name && !m.Answer {
					waiting++
				}
				return true
			}
			c.Sleep(3 * time.Second)
			if stop(); waiting == 0 {
				t.Fatal("no renewal waits")
			}
			upstream.Resume()
			c.Sleep(3 * time.Second)
			c.expectAnUnhinderedMove()
		})
	}
}

func TestAServerThatIsDeclaredOffAndKeepsAskingIsEnrolledAgain(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	c.accounts(4)
	c.declareOff("old-lookup-1")
	c.Sleep(3 * time.Second)
	c.Machine("old-lookup-1").PowerCut()
	c.must(c.operator.Start(ctx, "old", operator.Pace{}))
	if c.awaitStandstill(); !slices.Equal(c.heldUpBy(), []string{"old-lookup-1"}) {
		t.Errorf("the move waits for %v", c.heldUpBy())
	}
}

func TestAResignationWaitsOutAnElection(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, cells: []int{1, 1, 1}, bits: 2})
	c.accounts(4)
	stop := c.startStoppable(c.Machine("old-lookup-1"))
	c.awaitServing()
	c.leader("old").Kill()
	stop()
	c.expectAnUnhinderedMove()
}

// replaceDeadFollower returns a follower's dead machine, and what stops the replacement that runs at another address.
func replaceDeadFollower(t *testing.T) (c *cluster, dead *sim.Machine, stop func()) {
	c = start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, followers: 1, cells: []int{1, 1, 1}, bits: 2})
	c.accounts(4)
	dead = c.Machine("old-d-1")
	replacement := c.replaceElsewhere(dead)
	dead.OnExit = nil
	dead.Kill()
	stop = c.startStoppable(replacement)
	c.awaitServing()
	return c, dead, stop
}

func TestASupersededFollowerDoesNotReleaseItsReplacement(t *testing.T) {
	c, dead, _ := replaceDeadFollower(t)
	// The replacement keeps its lease and answers its peers, but cannot renew, which would enrol it again.
	c.Net.Intercept = func(m sim.Message) bool { return m.From == dead || m.From.Name != dead.Name || m.Answer }
	dead.Restart()
	c.eventually(15*time.Second, "it is superseded", func() bool { return !dead.Up() })
	c.expectAMoveToWaitFor(dead.Name)
}

func (c *cluster) expectAMoveToWaitFor(server string) {
	c.t.Helper()
	c.must(c.operator.Start(ctx, "old", operator.Pace{Percent: 100}))
	if c.awaitStandstill(); !slices.Equal(c.heldUpBy(), []string{server}) {
		c.t.Errorf("the move waits for %v, not for %s", c.heldUpBy(), server)
	}
}

// bootBesideACutOffReplacement returns what stops a follower's earlier machine. No peer can tell that one that it has been replaced.
func bootBesideACutOffReplacement(t *testing.T) (c *cluster, stop func()) {
	c, dead, _ := replaceDeadFollower(t)
	c.Net.Intercept = func(m sim.Message) bool { return m.From == dead || m.From.Name != dead.Name }
	stop = c.startStoppable(dead)
	c.Sleep(2 * time.Second)
	return c, stop
}

func TestAnEarlierMachineThatIsStoppedDoesNotReleaseItsReplacement(t *testing.T) {
	c, stop := bootBesideACutOffReplacement(t)
	stop()
	c.expectAMoveToWaitFor("old-d-1")
}

func TestAnEarlierMachineThatRunsLetsNoMovePassItsReplacement(t *testing.T) {
	c, _ := bootBesideACutOffReplacement(t)
	c.expectAMoveToWaitFor("old-d-1")
}

func TestAnEarlierMachineAcknowledgesForNoReplacement(t *testing.T) {
	for _, server := range []string{"old-c-1", "old-d-1", "old-lookup-1"} {
		for stage, elects := range map[string]bool{"under one leader": false, "after an election": true} {
			t.Run(server+" "+stage, func(t *testing.T) {
				c := start(t, 1, shape{logs: 2, sequencers: 3, movers: 1, lookups: 1, followers: 1, cells: []int{1, 1, 1}, bits: 2})
				c.accounts(20)
				c.must(c.operator.Start(ctx, "old", operator.Pace{Percent: 10}))
				c.eventually(time.Minute, "the move rests", func() bool { return c.progress().Resting }) // so the leader has found the earlier process
				earlier := c.Machine(server)
				replacement := c.replaceElsewhere(earlier)
				earlier.OnExit = nil
				earlier.Kill()
				restartAll([]*sim.Machine{replacement})
				c.awaitServing()
				c.Net.Intercept = func(m sim.Message) bool { return m.From != replacement }
				if earlier.Restart(); elects {
					restartAll([]*sim.Machine{c.leader("old")})
					c.Sleep(5 * time.Second)
				}
				c.expectAMoveToWaitFor(server)
				c.Net.Intercept = nil
				c.eventually(time.Minute, "the move ends", func() bool { return c.progress().Done })
			})
		}
	}
}

func TestAReplacementResignsOnceItsEarlierMachineHasBeenStopped(t *testing.T) {
	c, dead, stop := replaceDeadFollower(t)
	c.Net.Intercept = func(m sim.Message) bool { return m.From != dead || m.Method != "address-holder" }
	stopEarlier := c.startStoppable(dead)
	c.Sleep(2 * time.Second)
	stopEarlier()
	c.Sleep(5 * time.Second)
	stop()
	c.expectAnUnhinderedMove()
}

func TestASupersededFollowerLetsItsReplacementResign(t *testing.T) {
	c, dead, stop := replaceDeadFollower(t)
	dead.Restart()
	c.eventually(15*time.Second, "it is superseded", func() bool { return !dead.Up() })
	c.Sleep(5 * time.Second)
	stop()
	c.expectAnUnhinderedMove()
}

func TestAnEarlierMachinesResignationsCostItsReplacementNoLease(t *testing.T) {
	c, dead, _ := replaceDeadFollower(t)
	label := c.accounts(5)[4]
	c.Net.Intercept = func(m sim.Message) bool { return m.From != dead || m.Method != "address-holder" }
	for range 5 {
		stop := c.startStoppable(dead)
		c.Sleep(500 * time.Millisecond)
		stop()
		c.Sleep(1500 * time.Millisecond)
		if !c.givesValue("old-d-1", label, c.Now().Add(time.Hour)) {
			t.Fatal("the replacement cannot reach the leader")
		}
	}
}
