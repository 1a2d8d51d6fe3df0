package simtest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// feedOnly lets one more head be signed, which only some servers get, and returns its size. The others hold its epoch.
func (c *cluster) feedOnly(servers ...string) (last kt.Size) {
	votes, feed := false, true
	c.Net.Intercept = func(m sim.Message) bool {
		return (votes || m.Method != protocol.Vote.Name) && (feed || m.Method != protocol.Pull.Name || !m.Answer || slices.Contains(servers, m.To.Name))
	}
	c.Sleep(2 * time.Second)
	last = status(c, protocol.ReplicaStatus, "old-b-1").Cursor.Epochs
	votes, feed = true, false
	return last
}

func TestReseedingBehindAWitnessSeeds(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		c := start(t, seed, shape{logs: 1, sequencers: 1 + 2*int(seed%2), witnesses: 1 + int(seed&2), lookups: 1, cells: []int{1, 2, 1}, bits: 2})
		load, _ := c.traffic(c.accounts(8))
		c.Sleep(c.Between(time.Second, 3*time.Second))
		last, witness := c.feedOnly("old-a-1", pick(c, []string{"old-lookup-1", ""})), c.Layout.Log("old").Witnesses[0].Name
		c.eventually(time.Minute, "the witness has the head", func() bool { return status(c, protocol.WitnessStatus, witness).Head.Size == last })
		c.loseSequencers("old")
		c.decommission("old-a-1")
		c.Sleep(2 * time.Second)
		c.Net.Intercept = nil
		c.revive(c.Machine("old-a-1"))
		c.reseedAll("old")
		c.eventually(time.Minute, "a write is saved", func() bool { return second(c.save(c.newPhone("old-c-1"), "afterwards")) == nil })
		load.stop()
		c.finish()
	})
}

// The witness that showed the head to the reseed then loses it, and the other two would reserve the cells' head.
func TestAReseededLogHaltsBeforeItOutvotesTheWitnessThatHadAnotherHead(t *testing.T) {
	for _, seedsApart := range []bool{false, true} {
		t.Run(fmt.Sprint("seeds apart ", seedsApart), func(t *testing.T) {
			c := start(t, 1, shape{logs: 1, sequencers: 3, witnesses: 3, cells: []int{1, 1, 1}, bits: 2})
			c.accounts(3)
			c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Vote.Name }
			c.Sleep(3 * time.Second)
			size, log := status(c, protocol.ReplicaStatus, "old-b-1").Cursor.Epochs, c.Layout.Log("old")
			c.loseSequencers("old")
			c.Net.Intercept = nil
			witness, sequencers := c.Machine(log.Witnesses[0].Name), c.machines(log.Sequencers)
			showing := func(head kt.SignedRoot) {
				witness.Kill()
				witness.Start(witnessShowing(head))
				c.Sleep(time.Second)
			}
			showing(kt.NewSigningKey(kt.P256, c.secrets["old"]).Sign(c.config("old"), size, kt.Hash{1}))
			c.must(c.reseed("old", sequencers[2:]))
			if seedsApart {
				showing(kt.SignedRoot{})
			}
			c.must(c.reseed("old", sequencers[:2]))
			showing(kt.SignedRoot{})
			c.reviveAll()
			c.Sleep(20 * time.Second)
			if state := c.logState("old"); !strings.Contains(state.Halted, "not the one that the cells vote for") || state.Head.Size >= size {
				t.Errorf("the log has signed size %d of %d, and its reason to halt is %q", state.Head.Size, size, state.Halted)
			}
		})
	}
}

// A lookup cell pulls from the sequencers, and no voter pulls from it.
func TestAReseedSignsAgainAHeadThatOnlyALookupCellHas(t *testing.T) {
	for _, further := range []kt.Size{0, 1} {
		t.Run(fmt.Sprint(further, " further epochs"), func(t *testing.T) {
			eachSeed(t, func(t *testing.T, seed uint64) {
				c := start(t, seed, shape{logs: 1, sequencers: 3, witnesses: int(seed % 2), cells: []int{1, 1, 1}, lookupCells: []int{2}, bits: 2})
				load, _ := c.traffic(c.accounts(8))
				c.Sleep(c.Between(time.Second, 3*time.Second))
				last := c.feedOnly("old-d-1", "old-d-2")
				c.eventually(time.Minute, "the lookup cell is ahead", func() bool {
					at := status(c, protocol.ReplicaStatus, "old-d-1").Cursor
					return at.Heads == last && at.Epochs >= last+further
				})
				c.loseSequencers("old")
				c.Sleep(2 * time.Second)
				c.Net.Intercept = nil
				if voter := status(c, protocol.ReplicaStatus, "old-b-1").Cursor; voter.Heads != last-1 {
					t.Fatalf("a voter is at %v, and the lookup cell has head %d", voter, last)
				}
				c.reseedAll("old")
				c.eventually(time.Minute, "a write is saved", func() bool { return second(c.save(c.newPhone(), "afterwards")) == nil })
				load.stop()
				c.finish()
			})
		})
	}
}

func witnessShowing(head kt.SignedRoot) func(context.Context, *role.Env) error {
	return func(ctx context.Context, env *role.Env) error {
		protocol.WitnessStatus.Handle(env.Mux, func(context.Context, *rpc.None) (*protocol.WitnessState, error) {
			return &protocol.WitnessState{Head: head}, nil
		})
		return env.Host.Wait(ctx, nil, host.Forever)
	}
}
