package consensus

import (
	"bytes"
	"context"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer/wal"
)

// trimmer asks for a trim at every entry, and takes so long over each that they come in batches.
type trimmer struct {
	echo
	host    host.Host
	applied queue[wal.ID]
}

func (m *trimmer) Apply(at Entry, command []byte) ([]byte, error) {
	m.applied.push(at.ID)
	return command, host.Sleep(context.Background(), m.host, 2*tick)
}

func TestTrimmingNeverPassesWhatRaftKnowsToBeApplied(t *testing.T) {
	g, trims := newGroup(t), 0
	for _, node := range g.Layout.Logs[0].Sequencers {
		m := g.Machine(node.Name)
		m.Kill()
		m.Start(func(ctx context.Context, env *role.Env) error {
			machine := &trimmer{host: env.Host}
			n, err := Open(env, machine)
			if err != nil {
				return err
			}
			trim := func(ids []wal.ID) error {
				at := ids[len(ids)-1]
				err := n.Trim(wal.Entry{ID: at})
				if applied := n.raft.BasicStatus().Applied; applied < at.Index && ctx.Err() == nil {
					t.Errorf("%s trimmed to %d with %d applied", node.Name, at.Index, applied)
				}
				trims++
				return err
			}
			return host.All(ctx, env.Host,
				func(ctx context.Context) error { return machine.applied.serve(ctx, env.Host, trim) },
				func(ctx context.Context) error { return n.Run(ctx, proposeInThrees(env.Host)) })
		})
	}
	if !g.Until(time.Minute, func() bool { return trims >= 30 }) {
		t.Errorf("only %d trims finished", trims)
	}
}

func proposeInThrees(h host.Host) func(context.Context, *Reign[[]byte]) {
	return func(ctx context.Context, reign *Reign[[]byte]) {
		for ctx.Err() == nil {
			host.Each(h, 3, 3, func(int) error {
				_, err := reign.Propose(ctx, []byte("command"), tick/4)
				return err
			})
		}
	}
}

func TestAPurgeKeepsEntriesThatTheDiskHasDamaged(t *testing.T) {
	g := newGroup(t)
	g.Layout.Logs[0].Sequencers = g.Layout.Logs[0].Sequencers[:1]
	m, node := g.Machine("a"), (*Node[[]byte])(nil)
	m.Start(func(ctx context.Context, env *role.Env) (err error) {
		if node, err = Open(env, echo{}); err != nil {
			return err
		}
		return node.Run(ctx, func(ctx context.Context, reign *Reign[[]byte]) { reign.Propose(ctx, []byte("the last command"), 0) })
	})
	g.Machine("b").Kill()
	g.Machine("c").Kill()
	g.Sleep(3 * time.Second)
	want, err := wal.Read(m.Disk)
	for name, content := range m.Disk.Snapshot() {
		if at := bytes.Index(content, []byte("the last command")); at >= 0 {
			m.Disk.FlipBit(name, 8*at)
		}
	}
	if damaged, _ := wal.Read(m.Disk); err != nil || !damaged.Torn {
		t.Fatalf("the last frame was not damaged: %v", err)
	}
	node.Purge()
	g.Sleep(time.Second)
	if got, err := wal.Read(m.Disk); err != nil || got.Torn || got.Last() != want.Last() {
		t.Errorf("the log ended at %v, and now holds %+v, with %v", want.Last(), got, err)
	}
}
