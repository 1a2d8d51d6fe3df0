package consensus

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/wire"
)

// Most stories about this package are told of whole sequencers, in the package above.

type echo struct{}

func (echo) Restore([]byte) error                          { return nil }
func (echo) Apply(_ Entry, command []byte) ([]byte, error) { return command, nil }

// hangingDisk is a disk whose syncs do not return while hung is set.
type hangingDisk struct {
	host.Disk
	host host.Host
	hung *bool
}

type hangingFile struct {
	host.File
	disk hangingDisk
}

func (d hangingDisk) Create(name string) (host.File, error) {
	file, err := d.Disk.Create(name)
	return hangingFile{file, d}, err
}

func (f hangingFile) Sync() error {
	for *f.disk.hung {
		host.Sleep(context.Background(), f.disk.host, tick)
	}
	return f.File.Sync()
}

func TestALeaderWhoseDiskHangsHandsOver(t *testing.T) {
	w, log := sim.New(t, 1), &layout.Log{Name: "log"}
	w.Layout = &layout.Cluster{Logs: []*layout.Log{log}}
	hung, committed := map[string]*bool{}, []string{}
	for _, name := range []string{"a", "b", "c"} {
		self := layout.Identity{Name: name, Role: layout.Sequencer, Log: "log"}
		log.Sequencers, hung[name] = append(log.Sequencers, &layout.Node{Identity: self}), new(false)
		m := w.Add(self)
		first := wal.NewWriter(m.Disk)
		first.SetTerm(1)
		first.Replace(&wal.Log{Snapshot: wal.Entry{ID: wal.ID{Term: 1, Index: 1}}})
		m.Start(func(ctx context.Context, env *role.Env) error {
			env.Disk = hangingDisk{env.Disk, env.Host, hung[name]}
			n, err := Open(env, echo{})
			if err != nil {
				return err
			}
			return n.Run(ctx, func(ctx context.Context, reign *Reign[[]byte]) {
				for host.Sleep(ctx, env.Host, tick) == nil {
					if result, err := reign.Propose(ctx, []byte(name)); err == nil {
						committed = append(committed, string(result))
					}
				}
			})
		})
	}
	if !w.Until(5*time.Second, func() bool { return len(committed) > 0 }) {
		t.Fatal("nothing was committed")
	}
	*hung[committed[0]] = true
	if !w.Until(3*time.Second, func() bool { return committed[len(committed)-1] != committed[0] }) {
		t.Error("no other node took over")
	}
	*hung[committed[0]] = false
	w.Sleep(time.Second)
}

// FuzzCalls decodes any bytes as each message between sequencers.
func FuzzCalls(f *testing.F) {
	heartbeat, _ := proto.Marshal(&pb.Message{Responses: []*pb.Message{{Type: pb.MsgHeartbeat.Enum()}}})
	f.Add(wire.Append(nil, &envelope{1, heartbeat}))
	f.Add(wire.Append(nil, &position{2, wal.ID{Term: 2, Index: 9}}))
	f.Add(wire.Append(nil, &wal.Log{Entries: []wal.Entry{{ID: wal.ID{Index: 1}, Data: []byte{1, 2}}}}))
	f.Fuzz(func(t *testing.T, in []byte) {
		SplitEntry(in)
		for _, m := range []wire.Message{new(envelope), new(question), new(position), new(wal.Log)} {
			if wire.Parse(in, m) == nil && wire.Parse(wire.Append(nil, m), m) != nil {
				t.Errorf("%T does not survive encoding", m)
			}
		}
	})
}
