package simtest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/store/purge"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// eraseAndPurge erases as the command does. If that succeeds, it searches the servers' disks at that very instant.
func (c *cluster) eraseAndPurge(labels ...string) (operator.Erasure, error) {
	erasure, err := c.erase(labels...)
	if err = errors.Join(err, c.operator.Purge(ctx, &erasure)); err == nil {
		c.checkPurged(labels...)
	}
	return erasure, err
}

// checkPurged fails if the disk of a replica or a lookup server has a label's secret.
func (c *cluster) checkPurged(labels ...string) {
	for _, label := range labels {
		names := slices.DeleteFunc(c.disksWith(secretOf(label)), func(name string) bool { return c.Layout.Node(name).Role == layout.Sequencer })
		if len(names) > 0 {
			c.fail("the erasure of %s has succeeded, and the disks of %v have its value", label, names)
		}
	}
}

func TestNoServersDiskHasAValueOnceItsErasureSucceeds(t *testing.T) {
	s := usual
	s.lookups, s.followers = 2, 1
	c := start(t, 1, s)
	labels := c.confide(6)
	c.must(second(c.eraseAndPurge(labels[:2]...)))
	c.migrate("old", operator.Pace{})
	c.must(second(c.eraseAndPurge(labels[2:5]...)))
	for _, m := range c.machines(c.Layout.Nodes()) {
		m.PowerCut()
	}
	if c.checkPurged(labels[:5]...); len(c.disksWith(secretOf(labels[5]))) == 0 {
		t.Error("the search does not find a value that was kept")
	}
}

func TestAServerWithNoRoomToPurgeConfirmsNoErasure(t *testing.T) {
	s := usual
	s.lookups = 1
	c, labels := sealedWithSecrets(t, 2, s, 2)
	for i, full := range []*sim.Machine{c.Machine("old-c-1"), c.Machine(c.Layout.Log("old").Lookups[0].Name)} {
		c.Sleep(time.Minute)
		full.Disk.Fill(0)
		if erasure, err := c.eraseAndPurge(labels[i]); !api.Is(err, api.Unfinished) || !slices.Equal(erasure.Logs[0].Unconfirmed, []string{full.Name}) {
			t.Errorf("with the disk of %s full, the report is %+v, %v", full.Name, erasure.Logs[0], err)
		}
		full.Disk.Mend()
		c.persist(func() error { return second(c.eraseAndPurge(labels[i])) })
	}
}

func TestAReplicaThatKeepsRestartingPurgesUnasked(t *testing.T) {
	c := start(t, 3, usual)
	label, m := c.confide(1)[0], c.Machine("old-c-1")
	c.mustErase(label)
	for range 4 {
		m.Restart()
		c.Sleep(8 * time.Second)
	}
	c.checkPurged(label)
}

// Each label is erased at another moment of a slow resharding, in which one replica gains its cell's other partitions.
func TestAnErasureWaitsForTheCopiesThatAreUnderWay(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed=", sealed), func(t *testing.T) {
			c := start(t, 4, usual)
			labels := c.confide(48)
			if sealed {
				c.migrate("old", operator.Pace{})
			}
			c.must(second(c.eraseAndPurge(labels[32:]...))) // which saves every partition, so that a copy has values
			a := c.Layout.Log("old").Cells[0].Replicas
			c.Net.Delay = func(m sim.Message) time.Duration {
				if m.Answer && m.To.Name == a[0].Name && strings.HasPrefix(m.Method, "clone-") {
					return 1500 * time.Millisecond
				}
				return 0
			}
			a[0].Partitions.End, a[1].Partitions.First = 3, 3
			c.must(host.Each(c.Operator.Host, 32, 32, func(i int) error {
				c.Sleep(time.Duration(i) * 400 * time.Millisecond)
				c.persist(func() error { return second(c.eraseAndPurge(labels[i])) })
				return nil
			}))
		})
	}
}

// A server that has purged may go on to copy from one that has not.
func TestEachServerPurgesAgainOnceAllHavePurged(t *testing.T) {
	c := start(t, 5, usual)
	servers := len(c.Layout.Log("old").Replicas())
	done, again := map[string]bool{}, map[string]bool{}
	c.Net.Intercept = func(m sim.Message) bool {
		var message purge.State // a request has its ticket likewise
		if m.Method != purge.Call.Name || json.Unmarshal(m.Body, &message) != nil {
			return true
		}
		if message.Done && m.From.Log == "old" {
			done[m.From.Name] = true
		} else if m.To.Log == "old" && len(done) == servers && message.Ticket == (purge.Ticket{}) {
			again[m.To.Name] = true
		}
		return true
	}
	if c.must(second(c.eraseAndPurge(c.confide(1)...))); len(again) < servers {
		t.Errorf("only these were asked afresh: %v", again)
	}
}

// withoutPurges is a network on which one server lacks purge.Call, as one that is starting does.
type withoutPurges struct {
	rpc.Network
	server string
}

func (n withoutPurges) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if node == n.server && method == purge.Call.Name {
		return nil, api.UnknownCall.Refusal(method)
	}
	return n.Network.Call(ctx, node, method, request, limit)
}

func TestAServerThatCannotBeAskedToPurgeDoesNotCount(t *testing.T) {
	c := start(t, 5, usual)
	c.operator.Net = withoutPurges{c.operator.Net, "old-c-1"}
	erasure := c.mustErase(c.confide(1)...)
	if err := c.operator.Purge(ctx, &erasure); !api.Is(err, api.Unfinished) || !slices.Equal(erasure.Logs[0].Unconfirmed, []string{"old-c-1"}) {
		t.Errorf("the purge gives %v, and %q have not confirmed", err, erasure.Logs[0].Unconfirmed)
	}
}

func TestASealedLogsReplicaThatCannotReadErasuresGivesNoBackup(t *testing.T) {
	c, _ := sealedWithSecrets(t, 6, usual, 1)
	export := func() error {
		return second(store.ExportCall.Call(ctx, c.Operator.Net, "old-c-1", &store.ExportRequest{Size: c.oracle.final["old"]}, time.Minute))
	}
	c.must(export())
	c.Net.Partition([]*sim.Machine{c.Machine("old-c-1")}, c.machines(c.Layout.Log("new").Replicas()))
	if c.Sleep(3 * time.Second); !api.Is(export(), api.Unavailable) {
		t.Error("it exports values whose erasures it cannot know")
	}
	c.Net.Heal()
	c.persist(export)
}

// The replica purges, and goes down before it has stored the erasure's outcome. The command waits for it.
func TestAReplicaThatReturnsWithAnOldDiskDuringAnErasurePurgesAgain(t *testing.T) {
	c := start(t, 1, shape{logs: 1, sequencers: 1, cells: []int{1, 1, 1}, bits: 2})
	label, m := c.confide(1)[0], c.Machine("old-b-1")
	c.Sleep(2 * time.Second)
	old := m.Disk.Snapshot()
	afterThePurge := func(context.Context) error {
		m.Kill()
		m.Disk.Restore(old)
		c.After(2*time.Second, func() { c.revive(m) })
		c.Net.Intercept = func(message sim.Message) bool { return message.From != m || message.Method != protocol.Pull.Name }
		c.After(5*time.Second, func() { c.Net.Intercept = nil })
		return nil
	}
	_, _, err := c.begin(newFolder(t), c.operator, label).Erase(ctx, [][]byte{[]byte(label)}, "", afterThePurge)
	c.must(err)
	c.checkPurged(label)
}
