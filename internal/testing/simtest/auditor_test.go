package simtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/auditor"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
)

const newAuditor = "new-auditor-1"

var (
	auditorKey  = kt.NewSigningKey(kt.Ed25519, [32]byte{'a'})
	auditorKeys = map[kt.Suite]*kt.SigningKey{
		kt.Ed25519: auditorKey, kt.P256: kt.NewSigningKey(kt.P256, [32]byte{2}), kt.Ed25519MLDSA44: kt.NewSigningKey(kt.Ed25519MLDSA44, [32]byte{3}),
	}
	audited = shape{logs: 2, sequencers: 3, movers: 1, lookups: 2, cells: []int{2, 1, 1}, bits: 2, auditorLag: 10 * time.Second}
)

// watchedAuditor objects to two roots for one size, and to a head that the log has not signed.
type watchedAuditor struct {
	*kt.SigningKey
	cluster *cluster
	log     string
}

func (k watchedAuditor) SignAudit(config *kt.Configuration, at kt.Timestamp, size kt.Size, root kt.Hash) kt.AuditorHead {
	k.watch(size, root)
	return k.SigningKey.SignAudit(config, at, size, root)
}

func (k watchedAuditor) SignReplay(config *kt.Configuration, size kt.Size, root kt.Hash) kt.SignedRoot {
	k.watch(size, root)
	return k.SigningKey.SignReplay(config, size, root)
}

func (k watchedAuditor) watch(size kt.Size, root kt.Hash) {
	c, id := k.cluster, headID{k.log, size}
	if before, ok := c.audited[id]; ok && before != root || c.oracle.signed[id] != root {
		c.fail("the auditor of log %s signed a wrong root for size %d", k.log, size)
	}
	c.audited[id] = root
}

func (c *cluster) runAuditor(ctx context.Context, env *role.Env) error {
	a, err := auditor.New(env, watchedAuditor{auditorKeys[c.config(env.Self.Log).Suite], c, env.Self.Log})
	if err != nil {
		return err
	}
	return a.Run(ctx)
}

func (c *cluster) auditedSize(log string) (size kt.Size) {
	for id := range c.audited {
		if id.log == log {
			size = max(size, id.size)
		}
	}
	return size
}

func (c *cluster) awaitAudit(log string) {
	c.t.Helper()
	size := c.oracle.last[log]
	c.eventually(time.Minute, "the auditor has caught up", func() bool { return c.auditedSize(log) >= size })
	c.Sleep(2 * time.Second)
}

// startAudited returns a cluster whose labels all live in the audited log.
func startAudited(t *testing.T, seed uint64, s shape) (*cluster, []string) {
	c := start(t, seed, s)
	labels := c.accounts(6)
	c.migrate("old", operator.Pace{Rate: 10})
	return c, labels
}

// TestAuditedSeeds is TestSeeds with an audited new log, whose auditor gets its share of the faults.
func TestAuditedSeeds(t *testing.T) {
	first, last := seedRange(t)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := sim.New(t, seed)
			s := drawShape(w)
			s.lookups, s.auditorLag = w.Rand.IntN(3), []time.Duration{4 * time.Second, time.Hour}[w.Rand.IntN(2)]
			s.closingAuditor = w.Chance(0.5)
			moveUnderFaults(t, w, s)
		})
	}
}

func TestALogOutlastsItsAuditorForTheGreatestLagAndNoLonger(t *testing.T) {
	c, labels := startAudited(t, 1, audited)
	owner := c.newPhone()
	c.Machine(newAuditor).Kill()
	c.Sleep(3 * time.Second)
	_, err := c.save(owner, labels[0])
	c.must(err)

	c.Sleep(audited.auditorLag)
	var refused *client.RefusedError
	for _, node := range slices.Concat(c.Layout.Log("new").Replicas(), c.Layout.Log("new").Lookups) {
		if _, err := c.lookUp(c.newPhone(node.Name), labels[0]); !errors.As(err, &refused) {
			t.Errorf("a lookup at %s: %v", node.Name, err)
		}
	}
	if _, err := c.save(owner, labels[0]); err == nil {
		t.Error("an update was confirmed with no auditor")
	}

	c.Machine(newAuditor).Restart()
	c.awaitAudit("new")
	_, err = c.save(owner, labels[0])
	c.must(err)
	c.Sleep(2 * time.Second)
	c.oracle.checkLabels()
}

func TestNoLabelMovesToALogThatIsNotAudited(t *testing.T) {
	c := start(t, 2, audited)
	c.accounts(6)
	c.Machine(newAuditor).Kill()
	c.Sleep(2 * audited.auditorLag)
	c.must(c.operator.Start(ctx, "old", operator.Pace{Rate: 10}))
	c.Sleep(20 * time.Second)
	if census := c.logState("old").Move.Census; census.Live != census.Labels {
		t.Fatalf("only %d of %d labels are left", census.Live, census.Labels)
	}
	c.Machine(newAuditor).Restart()
	c.eventually(time.Minute, "all have moved", func() bool { return c.progress().Done })
}

func TestReplicasKeepTheAuditorsHeadThroughAColdStart(t *testing.T) {
	s := audited
	s.auditorLag = time.Hour
	c, labels := startAudited(t, 3, s)
	c.Machine(newAuditor).Kill()
	c.Sleep(10 * time.Second)
	for _, m := range slices.Concat(c.nodesOf("new"), c.machines(c.Layout.Log("new").Lookups)) {
		m.PowerCut()
		m.Restart()
	}
	c.awaitServing()
	c.Sleep(2 * time.Second)
	for _, server := range []string{"new-a-2", "new-lookup-1"} {
		_, err := c.lookUp(c.newPhone(server), labels[0])
		c.must(err)
	}
}

// The replicas' budget is so small that the replay takes many windows.
func TestAnAuditorCatchesUpFromAnOldOrEmptyDisk(t *testing.T) {
	c := start(t, 4, audited)
	m := c.Machine(newAuditor)
	c.awaitAudit("new")
	backup := m.Disk.Snapshot()
	c.accounts(150)
	c.migrate("old", operator.Pace{Rate: 30})
	for _, lose := range []func(){func() { m.Disk.Restore(backup) }, m.Disk.Wipe} {
		m.Kill()
		lose()
		c.Sleep(3 * time.Second)
		m.Restart()
		c.awaitAudit("new")
	}
}

func TestAnAuditedLogIsSealedAndClosed(t *testing.T) {
	s := audited
	s.logs = 3
	c, labels := startAudited(t, 5, s)
	sleeper := c.newPhone()
	_, err := c.save(sleeper, labels[0])
	c.must(err)
	c.migrate("new", operator.Pace{Rate: 10})
	c.Sleep(10 * time.Second)
	c.Machine(newAuditor).Kill()
	c.Sleep(2 * s.auditorLag)
	if report, err := sleeper.Monitor(ctx); err != nil || !report.Closed(1) {
		t.Fatalf("the phone did not close the audited log: %v", err)
	}
	c.oracle.checkLabels()
}

// No other voting cell has the auditor's last head, and the auditor has gone for good.
func TestAReplicaGetsTheAuditorsHeadFromWhoeverItCopies(t *testing.T) {
	for name, change := range map[string]func(*cluster){
		"a neighbour": func(c *cluster) {
			log := *c.Layout.Log("new")
			log.Cells = []*layout.Cell{cutCell(&log, "a", "", 2)}
			c.Layout = &layout.Cluster{Logs: []*layout.Log{c.Layout.Logs[0], &log, c.Layout.Logs[2]}}
			c.boot(log.Cells[0].Replicas[1])
		},
		"a follower": func(c *cluster) {
			m := c.Machine("new-a-1")
			m.Kill()
			m.Disk.Wipe()
			m.Restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startAudited(t, 5, shape{logs: 3, sequencers: 1, movers: 1, followers: 1, cells: []int{1}, bits: 2, auditorLag: audited.auditorLag})
			c.migrate("new", operator.Pace{Rate: 10})
			c.awaitAudit("new")
			c.Machine(newAuditor).Kill()
			change(c)
			c.Sleep(5 * time.Second)
			for _, node := range c.Layout.Log("new").Replicas() {
				c.eventually(time.Minute, node.Name+" is ready", func() bool { return c.ready[node.Name]() })
			}
		})
	}
}

func TestSleepersCloseOnTheAuditorsWordOrWithout(t *testing.T) {
	for name, present := range map[string]bool{"with its word": true, "with the auditor gone": false} {
		t.Run(name, func(t *testing.T) {
			s := audited
			s.closingAuditor = true
			c := start(t, 8, s)
			labels, writer := c.accounts(4), c.newPhone()
			sleepers := []*client.Client{c.newPhone("old-a-2"), c.newPhone("old-lookup-1")}
			c.Sleep(20 * time.Second)
			for _, sleeper := range sleepers {
				_, errOwn := sleeper.Own(ctx, []byte(labels[0]))
				_, errMonitor := sleeper.Monitor(ctx)
				c.must(errors.Join(errOwn, errMonitor))
			}
			const missed = 5
			for range missed {
				_, err := c.save(writer, labels[0])
				c.must(err)
			}
			if !present {
				c.Machine("old-auditor-1").Kill()
			}
			c.migrate("old", operator.Pace{Rate: 10})
			c.Sleep(10 * time.Second)
			for _, sleeper := range sleepers {
				report, err := sleeper.Monitor(ctx)
				if err != nil || !report.Closed(0) || len(report.Changes) != missed {
					t.Errorf("a sleeper heard of %d changes, with %v", len(report.Changes), err)
				}
			}
			request := kt.OwnerCloseRequest{Label: []byte(labels[0]), Replayed: true}
			for _, server := range []string{"old-a-2", "old-lookup-1"} {
				_, err := c.RoundTrip(ctx, server, &api.Request{Op: api.OpOwnerClose, Body: request.Encode(), Closing: true})
				if present && err != nil || !present && !api.Is(err, api.NotFound) {
					t.Errorf("%s answered with %v", server, err)
				}
			}
		})
	}
}

func TestAnAuditorCanAskForNoLabel(t *testing.T) {
	c := start(t, 6, audited)
	net := c.Machine(newAuditor).Env().Net
	search := api.Request{Op: api.OpSearch, Body: kt.SearchRequest{Label: []byte("user-0")}.Encode()}
	_, errAsk := protocol.Ask.Call(ctx, net, "new-b-1", &protocol.Question{Request: search}, time.Second)
	_, errPull := protocol.Pull.Call(ctx, net, "new-b-1", &protocol.PullRequest{}, time.Second)
	_, errRecord := protocol.ReadRecord.Call(ctx, net, "new-b-1", &protocol.Labels{}, time.Second)
	for _, err := range []error{errAsk, errPull, errRecord} {
		if !api.Is(err, api.Forbidden) {
			t.Errorf("the auditor got: %v", err)
		}
	}
}

func TestAReplicaTakesNoWrongHeadFromItsAuditor(t *testing.T) {
	c := start(t, 7, audited)
	c.Machine(newAuditor).Kill()
	c.Sleep(3 * time.Second)
	state, config := status(c, protocol.ReplicaStatus, "new-b-1"), c.config("new")
	for name, head := range map[string]kt.AuditorHead{
		"root": auditorKey.SignAudit(config, state.Timestamp, state.Head.Size, kt.Hash{1}),
		"time": auditorKey.SignAudit(config, state.Timestamp+1, state.Head.Size, state.Head.Root),
		"key":  kt.NewSigningKey(kt.Ed25519, [32]byte{}).SignAudit(config, state.Timestamp, state.Head.Size, state.Head.Root),
	} {
		if _, err := protocol.ShowAudit.Call(ctx, c.Operator.Net, "new-b-1", &head, time.Second); !api.Is(err, api.Invalid) {
			t.Errorf("with a wrong %s: %v", name, err)
		}
	}
}

// The delays put the seal at different points between two periodic saves.
func TestReplicasKeepTheAuditorsFinalHeadAtOnce(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 3 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			s := audited
			s.logs = 3
			c, labels := startAudited(t, 5, s)
			c.Sleep(delay)
			c.migrate("new", operator.Pace{Rate: 10})
			c.eventually(time.Minute, "the final head is audited", func() bool { return c.auditedSize("new") >= c.oracle.last["new"] })
			c.Sleep(500 * time.Millisecond)
			c.Machine(newAuditor).Kill()
			for _, m := range slices.Concat(c.nodesOf("new"), c.machines(c.Layout.Log("new").Lookups)) {
				m.PowerCut()
				m.Restart()
			}
			c.awaitServing()
			c.Sleep(2 * time.Second)
			_, err := c.lookUp(c.newPhone(), labels[0])
			c.must(err)
		})
	}
}

func TestAStaleReplicaDoesNotPassForAFollowingAuditor(t *testing.T) {
	s := audited
	s.logs, s.auditorLag = 3, time.Hour
	c, _ := startAudited(t, 5, s)
	c.must(c.operator.Start(ctx, "new", operator.Pace{Rate: 10}))
	c.must(second(c.operator.Await(ctx, "new", func(operator.Progress) {})))
	c.Net.Isolate(c.Machine("new-a-1"))
	c.Sleep(10 * time.Second)
	c.Machine(newAuditor).Kill()
	c.Sleep(10 * time.Second)
	if _, err := c.operator.Seal(ctx, "new"); c.logState("new").Sealed || !strings.Contains(fmt.Sprint(err), "is not following") {
		t.Errorf("the seal gave %v", err)
	}
}
