package simtest

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

var threeWholeCells = shape{logs: 1, sequencers: 3, cells: []int{1, 1, 1}, bits: 2}

// backUp copies some disks, and returns what stops their machines and puts the copies back.
func backUp(machines []*sim.Machine) (restore func()) {
	var backups []sim.Snapshot
	for _, m := range machines {
		backups = append(backups, m.Disk.Snapshot())
	}
	return func() {
		for i, m := range machines {
			m.Kill()
			m.Disk.Restore(backups[i])
		}
	}
}

func (c *cluster) reviveAll() {
	for _, m := range c.machines(c.Layout.Nodes()) {
		c.revive(m)
	}
}

func TestEachRoleMakesOnlyItsOwnWrites(t *testing.T) {
	c := start(t, 1, shape{logs: 2, sequencers: 1, movers: 1, cells: []int{1}, bits: 1})
	registrar := c.Add(layout.Identity{Name: "registrar", Role: layout.Registrar})
	registrar.Start(func(ctx context.Context, env *role.Env) error { return env.Host.Wait(ctx, nil, time.Hour) })
	for _, call := range []struct {
		from, to string
		may      []protocol.Intent
	}{
		{"old-mover-1", "old-a-1", []protocol.Intent{protocol.Tombstone, protocol.Precompute}},
		{"old-mover-1", "new-a-1", []protocol.Intent{protocol.Copy, protocol.Precompute}},
		{"registrar", "new-a-1", []protocol.Intent{protocol.Record}},
		{"old-a-1", "new-a-1", nil},
		{"new-a-1", "old-a-1", nil},
	} {
		for intent := range protocol.Precompute + 1 {
			for _, here := range []bool{false, true} {
				_, err := protocol.Put.Call(ctx, c.Machine(call.from).Env().Net, call.to, &protocol.Puts{Intent: intent, Here: here}, time.Second)
				if api.Is(err, api.Forbidden) == slices.Contains(call.may, intent) {
					t.Errorf("intent %d from %s to %s gave: %v", intent, call.from, call.to, err)
				}
			}
		}
	}
}

func TestOnlyTheNodesThatNeedToMayAskAboutLabels(t *testing.T) {
	c := start(t, 1, shape{logs: 3, sequencers: 1, movers: 1, witnesses: 1, cells: []int{1}, bits: 1})
	ask := func(op api.Op) func(rpc.Network) error {
		return func(net rpc.Network) error {
			_, err := protocol.Ask.Call(ctx, net, "new-a-1", &protocol.Question{Request: api.Request{Op: op}}, time.Second)
			return err
		}
	}
	for _, call := range []struct {
		name string
		do   func(rpc.Network) error
		may  []string
	}{
		{"update", ask(api.OpUpdate), []string{"new-a-1"}},
		{"search", ask(api.OpSearch), []string{"new-a-1"}},
		{"batch", ask(api.OpBatch), []string{"new-a-1"}},
		{"consistency", ask(api.OpConsistency), []string{"new-a-1", "new-seq-1", "new-witness-1"}},
		{"left", func(net rpc.Network) error {
			_, err := protocol.Left.Call(ctx, net, "new-a-1", &protocol.Labels{}, time.Second)
			return err
		}, []string{"new-a-1", "third-a-1"}},
		{"used", func(net rpc.Network) error {
			_, err := protocol.Used.Call(ctx, net, "new-a-1", &protocol.Labels{}, time.Second)
			return err
		}, []string{"old-a-1", "new-a-1"}},
		{"include", func(net rpc.Network) error {
			_, err := protocol.Include.Call(ctx, net, "new-a-1", &protocol.Keys{Keys: make([]kt.SearchKey, 1)}, time.Second)
			return err
		}, []string{"old-mover-1"}},
	} {
		for _, m := range c.machines(c.Layout.Nodes()) {
			if err := call.do(m.Env().Net); api.Is(err, api.Forbidden) == slices.Contains(call.may, m.Name) {
				t.Errorf("%s from %s gave: %v", call.name, m.Name, err)
			}
		}
	}
}

// The first mover's successor is listed last, so the mover that stays has another place in the list.
func TestAReplacedMoversLaneIsTakenUp(t *testing.T) {
	s := usual
	s.movers = 2
	c := start(t, 3, s)
	c.accounts(10)
	log := c.Layout.Log("old")
	c.Machine("old-mover-1").Kill()
	log.Movers = nodes("old", layout.Mover, "mover", 3)[1:]
	c.boot(log.Movers[1])
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 1}))
	c.Sleep(5 * time.Second)
	state, err := protocol.Sweep.Call(ctx, c.Operator.Net, c.leader("old").Name, &protocol.Swept{}, time.Second)
	if err != nil || len(state.Attended) != 2 {
		t.Errorf("the state of the move is %+v: %v", state, err)
	}
}

// One cell goes back with the sequencers, and another was down. The third has the only copy of the
// later heads, and is re-cut just then.
func TestARecutCellStillStopsRestoredSequencers(t *testing.T) {
	c := start(t, 1, threeWholeCells)
	log := *c.Layout.Log("old")
	c.Machine("old-c-1").Kill()
	restore := backUp(c.machines(slices.Concat(log.Sequencers, log.Cells[0].Replicas)))
	_, err := c.save(c.newPhone("old-b-1"), "after the backup")
	c.must(err)
	c.Sleep(3 * time.Second)
	restore()

	log.Cells = []*layout.Cell{log.Cells[0], cutCell(&log, "b", "", 2), log.Cells[2]}
	c.Layout = &layout.Cluster{Logs: []*layout.Log{&log}}
	c.boot(log.Cells[1].Replicas[1])
	c.Sleep(3 * time.Second)
	c.reviveAll()
	c.expectHalt()
}

// garbleEpochs makes every epoch that reaches a replica from the chosen sources break the chain.
func (c *cluster) garbleEpochs(to string, from func(*sim.Machine) bool) {
	c.Net.Intercept = func(m sim.Message) bool {
		var feed epoch.Feed
		if m.Answer && m.Method == protocol.Pull.Name && m.To.Name == to && from(m.From) && wire.Parse(m.Body, &feed) == nil {
			for i := range feed.Epochs {
				feed.Epochs[i].Previous[0]++
			}
			copy(m.Body, wire.Append(nil, &feed))
		}
		return true
	}
}

func TestAWrongSourceDoesNotStopAReplicaForGood(t *testing.T) {
	c := start(t, 1, threeWholeCells)
	state := func() *protocol.ReplicaState { return status(c, protocol.ReplicaStatus, "old-a-1") }

	c.garbleEpochs("old-a-1", func(m *sim.Machine) bool { return m.Role == layout.Sequencer })
	c.Sleep(10 * time.Second)
	if now := state(); now.Phase != protocol.Serving || now.Head.Size+3 < c.oracle.last["old"] {
		t.Errorf("with sound cells to pull from, it is %s at size %d of %d", now.Phase, now.Head.Size, c.oracle.last["old"])
	}

	c.garbleEpochs("old-a-1", func(*sim.Machine) bool { return true })
	c.eventually(10*time.Second, "it stops serving", func() bool { return state().Phase == protocol.Forked })
	c.Net.Intercept = nil
	c.eventually(10*time.Second, "it serves and votes again", func() bool { return state().Phase == protocol.Serving && state().Voting })
}

// The log is restored whole and forks while a follower is down. The follower returns so late that
// no journal has the epoch after its head.
func TestAReplicaLeftBehindOnAForkHaltsTheLog(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, followers: 1, cells: []int{1}, bits: 1})
	log := c.Layout.Log("old")
	restore := backUp(c.machines(slices.Concat(log.Sequencers, log.Cells[0].Replicas)))
	_, err := c.save(c.newPhone(), "after the backup")
	c.must(err)
	c.Sleep(2 * time.Second)
	held := status(c, protocol.ReplicaStatus, "old-b-1").Head
	for _, m := range c.machines(log.Cells[1].Replicas) {
		m.Kill()
	}
	restore()
	c.oracle = newOracle(c) // nothing can prevent this fork
	c.Machine("old-seq-1").Restart()
	c.Machine("old-a-1").Restart()
	c.eventually(20*time.Minute, "the journal is trimmed", func() bool {
		next := protocol.PullRequest{After: epoch.Cursor{Epochs: held.Size + 2, Heads: held.Size + 2}, Range: log.PartitionBits.All()}
		c.Sleep(10 * time.Second)
		_, err := protocol.Pull.Call(ctx, c.Operator.Net, "old-a-1", &next, time.Second)
		return api.Is(err, api.NotFound)
	})

	c.reviveAll()
	c.eventually(time.Minute, "the log halts", func() bool { return status(c, protocol.SequencerStatus, "old-seq-1").Halted != "" })
	if now := status(c, protocol.ReplicaStatus, "old-b-1"); now.Phase != protocol.Forked || now.Head.Size < held.Size || now.Rebuilds > 0 {
		t.Errorf("the follower is %s at size %d, after %d rebuilds", now.Phase, now.Head.Size, now.Rebuilds)
	}
}

// Of the two cells that voted for the later heads, one loses its disk and the other is down.
func TestAnEmptyCellDoesNotHelpRestoredSequencers(t *testing.T) {
	c := start(t, 1, threeWholeCells)
	c.Machine("old-c-1").Kill()
	restore := backUp(c.machines(c.Layout.Log("old").Sequencers))
	c.Sleep(4 * time.Second)
	c.Machine("old-a-1").Kill()
	c.Machine("old-a-1").Disk.Wipe()
	restore()
	c.Net.Isolate(c.Machine("old-b-1"))
	c.reviveAll()
	c.Sleep(20 * time.Second)
	c.Net.Heal()
	c.expectHalt()
}

func TestAReplicaEarnsItsVoteWhileItsPeerCopies(t *testing.T) {
	c := start(t, 1, threeWholeCells)
	c.Net.Intercept = func(m sim.Message) bool { return !strings.HasPrefix(m.Method, "clone-") }
	log := *c.Layout.Log("old")
	log.Cells = []*layout.Cell{log.Cells[0], cutCell(&log, "b", "", 2), log.Cells[2]}
	c.Layout = &layout.Cluster{Logs: []*layout.Log{&log}}
	c.boot(log.Cells[1].Replicas[1])
	peer := c.Machine("old-b-1") // a sound one would stay in service
	peer.Kill()
	peer.Disk.Restore(sim.Snapshot{store.LogFile: nil})
	peer.Restart()
	c.Sleep(3 * time.Second)
	c.Machine("old-a-1").Kill()
	c.Machine("old-a-1").Restart()
	signed := c.oracle.last["old"]
	c.eventually(10*time.Second, "heads resume", func() bool { return c.oracle.last["old"] > signed+2 })
	if phase := status(c, protocol.ReplicaStatus, "old-b-1").Phase; phase != protocol.Copying {
		t.Errorf("the peer is %s", phase)
	}
}
