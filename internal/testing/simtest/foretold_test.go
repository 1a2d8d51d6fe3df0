package simtest

import (
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// reseedBehindALookupServer loses the sequencers when a lookup server has a head that no replica has, and returns
// its size. The reseeded ones get no votes until the test clears c.Net.Intercept.
func reseedBehindALookupServer(t *testing.T, s shape) (*cluster, kt.Size) {
	s.lookups = 1
	c := start(t, 1, s)
	c.accounts(3)
	c.Sleep(300 * time.Millisecond)
	voted, size := map[string]bool{}, c.oracle.last["old"]+1
	c.Net.Intercept = func(m sim.Message) bool {
		voted[m.From.Name] = voted[m.From.Name] || m.Method == protocol.Vote.Name
		return m.Method != protocol.Pull.Name || !m.Answer || !voted[m.To.Name]
	}
	c.Until(3*time.Second, func() bool { return status(c, protocol.ReplicaStatus, "old-lookup-1").Head.Size == size })
	c.loseSequencers("old")
	if held := status(c, protocol.ReplicaStatus, "old-b-1").Cursor; c.oracle.last["old"] != size || held.Heads != size-1 {
		t.Fatalf("the log has signed size %d, and a replica is at %v", c.oracle.last["old"], held)
	}
	c.Net.Intercept = func(m sim.Message) bool { return m.Method != protocol.Vote.Name }
	c.reseedAll("old")
	return c, size
}

func TestAReseededLogSignsAgainTheHeadThatOnlyALookupServerHas(t *testing.T) {
	c, size := reseedBehindALookupServer(t, lone)
	c.Sleep(10 * time.Second)
	if promise, err := protocol.Lease.Call(ctx, c.Operator.Net, c.leader("old").Name, &rpc.None{}, time.Second); err == nil {
		t.Errorf("with head %d signed, the leader says that %d is the latest", size, promise.Size)
	}
	c.Net.Intercept = nil
	_, err := c.save(c.newPhone(), "after the reseeding")
	c.must(err)
	c.finish()
}

func TestAReseededLogHaltsBeforeItContradictsAHeadThatItWasShown(t *testing.T) {
	c, size := reseedBehindALookupServer(t, lone)
	c.Machine("old-lookup-1").Kill()
	c.Sleep(5 * time.Second)
	other := kt.NewSigningKey(kt.P256, c.secrets["old"]).Sign(c.config("old"), size, kt.Hash{1})
	if _, err := protocol.Report.Call(ctx, c.Operator.Net, c.leader("old").Name, &other, time.Second); err != nil && !api.Is(err, api.Halted) {
		t.Fatal(err)
	}
	c.Net.Intercept = nil
	c.Sleep(5 * time.Second)
	if state := c.logState("old"); state.Halted == "" || state.Head.Size >= size {
		t.Errorf("the log has signed size %d, and its reason to halt is %q", state.Head.Size, state.Halted)
	}
}
