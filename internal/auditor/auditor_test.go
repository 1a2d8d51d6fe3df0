package auditor

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/kttest"
)

var key = kt.NewSigningKey(kt.Ed25519, [32]byte{7})

// world is an auditor, and three replicas that each show it whichever log the test gives them.
type world struct {
	*sim.World
	*kt.SigningKey
	t       *testing.T
	auditor *sim.Machine
	logs    [3]*kttest.Log
	held    [3]protocol.Audits // what each replica tells the auditor that it has signed
	signed  map[kt.Size]kt.Hash
	latest  kt.SignedRoot
}

func newWorld(t *testing.T) (*world, *kttest.Log) {
	log := kttest.New(kt.Ed25519, 1, time.Hour)
	log.Config.Auditor = &kt.Auditing{MaxLag: time.Hour, Key: key.Public()}
	w := &world{World: sim.New(t, 1), SigningKey: key, t: t, signed: map[kt.Size]kt.Hash{}}
	w.show(grown(log, 8))
	shape := &layout.Log{Name: "log", Configuration: log.Config.Encode(), Period: time.Second}
	w.Layout = &layout.Cluster{Logs: []*layout.Log{shape}}
	for i := range w.logs {
		node := &layout.Node{Identity: layout.Identity{Name: fmt.Sprint("replica-", i), Role: layout.Replica, Log: "log"}}
		shape.Cells = append(shape.Cells, &layout.Cell{Name: node.Name, Replicas: []*layout.Node{node}})
		w.Add(node.Identity).Start(func(ctx context.Context, env *role.Env) error { return w.serve(ctx, env, i) })
	}
	shape.Auditor = &layout.Node{Identity: layout.Identity{Name: "auditor", Role: layout.Auditor, Log: "log"}}
	w.auditor = w.Add(shape.Auditor.Identity)
	w.auditor.Start(func(ctx context.Context, env *role.Env) error {
		a, err := New(env, w)
		if err != nil {
			return err
		}
		return a.Run(ctx)
	})
	w.expect("at first", log)
	return w, log
}

func grown(log *kttest.Log, entries int) *kttest.Log {
	for range entries {
		log.Put(fmt.Append(nil, log.Size()), []byte("a"), []byte("b"))
		log.Commit(time.Second)
	}
	return log
}

func (w *world) show(log *kttest.Log) { w.logs = [3]*kttest.Log{log, log, log} }

// serve gives three entries at a time, so that most pages end short of a signed head.
func (w *world) serve(ctx context.Context, env *role.Env, i int) error {
	protocol.AuditorUpdates.Handle(env.Mux, func(_ context.Context, after *kt.Size) (*protocol.Updates, error) {
		page := &protocol.Updates{Head: w.logs[i].Head()}
		for size := *after; size < min(page.Head.Size, *after+3); size++ {
			page.Each = append(page.Each, w.logs[i].AuditorUpdate(kt.Position(size)))
		}
		return page, nil
	})
	protocol.ShowAudit.Handle(env.Mux, func(_ context.Context, head *kt.AuditorHead) (*rpc.None, error) {
		w.held[i] = protocol.Audits{*head}
		return &rpc.None{}, nil
	})
	protocol.AuditorHeads.Handle(env.Mux, func(context.Context, *kt.Size) (*protocol.Audits, error) { return &w.held[i], nil })
	return env.Host.Wait(ctx, make(chan struct{}), -1)
}

func (w *world) SignAudit(config *kt.Configuration, at kt.Timestamp, size kt.Size, root kt.Hash) kt.AuditorHead {
	if before, ok := w.signed[size]; ok && before != root {
		w.t.Errorf("two roots were signed for size %d", size)
	}
	head := w.SigningKey.SignAudit(config, at, size, root)
	if w.signed[size] = root; size >= w.latest.Size {
		w.latest = head.SignedRoot
	}
	return head
}

// expect checks that after a good while the greatest head signed is a log's.
func (w *world) expect(when string, log *kttest.Log) {
	w.t.Helper()
	w.Sleep(30 * time.Second)
	if w.latest.Size != log.Size() || w.latest.Root != log.Head().Root {
		w.t.Fatalf("%s, the auditor's head has size %d and is not the expected one of size %d", when, w.latest.Size, log.Size())
	}
}

func forkAt(log *kttest.Log, size kt.Size) *kttest.Log {
	fork := log.At(size)
	fork.Put([]byte("forged"), nil)
	return fork
}

var lies = map[string]func(*kttest.Log) *kttest.Log{
	"remove":  func(l *kttest.Log) *kttest.Log { l.Remove([]byte("3"), 1); return grown(l, 1) },
	"replace": func(l *kttest.Log) *kttest.Log { l.Swap([]byte("3"), 1, []byte("c")); return grown(l, 1) },
	"reorder": func(l *kttest.Log) *kttest.Log { l.Commit(-time.Second); return l },
	"fork":    func(l *kttest.Log) *kttest.Log { return grown(forkAt(l, 6), 2) },
	"show a version in one entry": func(l *kttest.Log) *kttest.Log {
		l.Put([]byte("3"), []byte("forged"))
		grown(l, 1).Remove([]byte("3"), 2)
		return grown(l, 1)
	},
}

func TestALieIsNeverSigned(t *testing.T) {
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			w, honest := newWorld(t)
			liar := lie(honest.Fork())
			w.show(liar)
			w.expect("after the lie", honest)
			grown(liar, 10)
			w.auditor.PowerCut()
			w.auditor.Restart()
			w.expect("after a restart", honest)
			w.logs[1] = grown(honest, 10)
			w.expect("with one honest replica", honest)
		})
	}
}

func TestAnOldDiskSignsNoOtherBranch(t *testing.T) {
	for name, wiped := range map[string]bool{"old": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			w, log := newWorld(t)
			backup := w.auditor.Disk.Snapshot()
			w.expect("later", grown(log, 5))
			w.auditor.Kill()
			w.auditor.Disk.Restore(backup)
			if wiped {
				w.auditor.Disk.Wipe()
			}
			// The log was restored too, and only one replica remembers.
			fork := grown(forkAt(log, 8), 2)
			w.show(fork)
			w.held[0], w.held[1] = nil, nil
			w.auditor.Restart()
			for range 3 {
				w.expect("on the other branch", log)
				if _, signed := w.signed[10]; signed {
					t.Fatal("a head of the other branch was signed")
				}
				grown(fork, 3)
				w.held[2] = nil
				w.auditor.PowerCut()
				w.auditor.Restart()
			}
			w.show(grown(log, 2))
			w.expect("back on its own branch", log)
		})
	}
}

// The power fails before each write or sync in turn. What was signed by then must bind the auditor by its disk alone.
func TestAPowerCutForgetsNoSignature(t *testing.T) {
	for step := range 6 {
		w, log := newWorld(t)
		w.auditor.Disk.Before(sim.Write|sim.Sync, step, w.auditor.PowerCut)
		fork := grown(forkAt(log, 8), 1)
		grown(log, 1)
		w.Sleep(5 * time.Second)
		w.auditor.Disk.Mend()
		w.auditor.PowerCut()
		w.show(fork)
		w.held = [3]protocol.Audits{}
		w.auditor.Restart()
		w.Sleep(5 * time.Second)
		if w.latest.Size != 9 {
			t.Errorf("after a cut at step %d, the auditor is at size %d", step, w.latest.Size)
		}
	}
}

// A page has three entries, so the slow replica gives fewer than the log adds.
func TestTheAuditorLeavesAReplicaThatIsSlowerThanTheLog(t *testing.T) {
	w, log := newWorld(t)
	w.Layout.Logs[0].Period = 250 * time.Millisecond
	w.Net.Delay = func(m sim.Message) time.Duration {
		if m.To.Name == "replica-0" {
			return 2 * time.Second
		}
		return 0
	}
	for range 240 {
		w.Sleep(250 * time.Millisecond)
		if lag := grown(log, 1).Size() - w.latest.Size; lag > 32 {
			t.Fatalf("the auditor is %d entries behind", lag)
		}
	}
}
