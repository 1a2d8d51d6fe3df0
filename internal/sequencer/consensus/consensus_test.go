package consensus

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer/wal"
	"keyferry.example/keyferry/internal/sim"
)

// Most stories about this package are told of whole sequencers, in the package above.

type echo struct{}

func (echo) Restore([]byte) error                          { return nil }
func (echo) Apply(_ Entry, command []byte) ([]byte, error) { return command, nil }

// hangingDisk is a disk whose syncs do not return while hung is set, and then take as long as slow says.
type hangingDisk struct {
	host.Disk
	host host.Host
	hung *bool
	slow func() time.Duration
}

type hangingFile struct {
	host.File
	disk hangingDisk
}

func (d hangingDisk) Create(name string) (host.File, error) {
	file, err := d.Disk.Create(name)
	return hangingFile{file, d}, err
}

func (d hangingDisk) Sync() error {
	d.linger()
	return d.Disk.Sync()
}

func (f hangingFile) Sync() error {
	f.disk.linger()
	return f.File.Sync()
}

func (d hangingDisk) linger() {
	for *d.hung {
		host.Sleep(context.Background(), d.host, tick)
	}
	if pause := d.slow(); pause > 0 {
		host.Sleep(context.Background(), d.host, pause)
	}
}

// group is three nodes that have recovered in term 1. Whichever leads keeps proposing its own name.
type group struct {
	*sim.World
	nodes     map[string]*Node[[]byte] // each machine's latest
	hung      map[string]*bool
	slow      map[string]time.Duration // while any disk is, proposals overlap
	committed []string
}

func newGroup(t *testing.T) *group {
	g, log := &group{World: sim.New(t, 1), nodes: map[string]*Node[[]byte]{}, hung: map[string]*bool{}}, &layout.Log{Name: "log"}
	g.Layout = &layout.Cluster{Logs: []*layout.Log{log}}
	for _, name := range []string{"a", "b", "c"} {
		self := layout.Identity{Name: name, Role: layout.Sequencer, Log: "log"}
		log.Sequencers, g.hung[name] = append(log.Sequencers, &layout.Node{Identity: self}), new(false)
		m := g.Add(self)
		first := wal.NewWriter(m.Disk)
		first.SetTerm(1)
		first.Replace(&wal.Log{Snapshot: wal.Entry{ID: wal.ID{Term: 1, Index: 1}}})
		m.Start(func(ctx context.Context, env *role.Env) error {
			env.Disk = hangingDisk{env.Disk, env.Host, g.hung[name], func() time.Duration { return g.slow[name] }}
			n, err := Open(env, echo{})
			if err != nil {
				return err
			}
			g.nodes[name] = n
			return n.Run(ctx, func(ctx context.Context, reign *Reign[[]byte]) {
				for host.Sleep(ctx, env.Host, tick) == nil {
					propose := func() {
						if result, err := reign.Propose(ctx, []byte(name), tick/4); err == nil {
							g.committed = append(g.committed, string(result))
						}
					}
					if g.slow == nil {
						propose()
					} else {
						env.Host.Go(propose)
					}
				}
			})
		})
	}
	// A node that is killed in a slow write would wait for that write's lock as it closes its log.
	t.Cleanup(func() { g.slow = nil; g.Sleep(3 * time.Second) })
	recovering := func(n *Node[[]byte]) bool { return n.Status().Recovering }
	if !g.Until(3*tick, func() bool {
		return len(g.nodes) == 3 && !slices.ContainsFunc(slices.Collect(maps.Values(g.nodes)), recovering)
	}) {
		t.Fatal("the nodes are still recovering")
	}
	return g
}

func TestALeaderWhoseDiskHangsHandsOver(t *testing.T) {
	g := newGroup(t)
	if !g.Until(5*time.Second, func() bool { return len(g.committed) > 0 }) {
		t.Fatal("nothing was committed")
	}
	*g.hung[g.committed[0]] = true
	if !g.Until(3*time.Second, func() bool { return g.committed[len(g.committed)-1] != g.committed[0] }) {
		t.Error("no other node took over")
	}
	*g.hung[g.committed[0]] = false
	g.Sleep(time.Second)
}

func TestALeaderStaysWhileItsFollowersDisksHang(t *testing.T) {
	g := newGroup(t)
	if !g.Until(5*time.Second, func() bool { return len(g.committed) > 0 }) {
		t.Fatal("nothing was committed")
	}
	for name, hung := range g.hung {
		*hung = name != g.committed[0]
	}
	beats := 0
	g.Sleep(10 * time.Second)
	g.Net.Intercept = func(m sim.Message) bool {
		if m.Method == control.Name && !m.Answer && m.From.Name == g.committed[0] {
			beats++
		}
		return true
	}
	if g.Sleep(10 * time.Second); beats < 190 {
		t.Errorf("it sent %d heartbeats of 200", beats)
	}
	for _, hung := range g.hung {
		*hung = false
	}
	g.Sleep(time.Second)
}

// A node may have voted in its last term and forgotten it, so it must not vote in that term again.
func TestANodeStartsWithItsVoteSpent(t *testing.T) {
	g := newGroup(t)
	granted := map[uint64]bool{}
	g.Net.Intercept = func(m sim.Message) bool { // keeps the nodes from holding an election of their own
		var e envelope
		var all pb.Message
		if m.Method != control.Name || m.Answer || m.From.Role == layout.Operator {
			return true
		}
		wire.Parse(m.Body, &e)
		proto.Unmarshal(e.guarded, &all)
		for _, vote := range all.GetResponses() {
			if vote.GetType() == pb.MsgVoteResp {
				granted[vote.GetTerm()] = !vote.GetReject()
			}
		}
		return false
	}
	for _, term := range []uint64{1, 2} {
		g.Sleep(tick)
		request, _ := proto.Marshal(&pb.Message{Responses: []*pb.Message{{
			Type: pb.MsgVote.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: &term, LogTerm: &term, Index: new(uint64(9)),
		}}})
		control.Call(t.Context(), g.Operator.Net, "a", &envelope{messages: request}, time.Second)
	}
	if g.Sleep(tick); !maps.Equal(granted, map[uint64]bool{1: false, 2: true}) {
		t.Errorf("votes granted, by term: %v", granted)
	}
}

func TestAHeartbeatFromBeforeARestoreIsIgnored(t *testing.T) {
	g := newGroup(t)
	g.Sleep(tick)
	heartbeat, _ := proto.Marshal(&pb.Message{Responses: []*pb.Message{{
		Type: pb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(1)), Commit: new(uint64(60)),
	}}})
	if _, err := control.Call(t.Context(), g.Operator.Net, "a", &envelope{messages: heartbeat}, time.Second); err != nil {
		t.Fatal(err)
	}
	if !g.Until(5*time.Second, func() bool { return len(g.committed) > 0 }) {
		t.Error("nothing was committed")
	}
}

// FuzzCalls decodes any bytes as each message between sequencers.
func FuzzCalls(f *testing.F) {
	heartbeat, _ := proto.Marshal(&pb.Message{Responses: []*pb.Message{{Type: pb.MsgHeartbeat.Enum()}}})
	f.Add(wire.Append(nil, &envelope{unixMilli: 1, messages: heartbeat}))
	f.Add(wire.Append(nil, &position{term: 2, last: wal.ID{Term: 2, Index: 9}}))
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

// A node that starts outruns a silent candidate by leaping from its peers' terms. So none may help one far past its own.
func TestNoPreVoteIsGrantedBeyondTheReachOfALeap(t *testing.T) {
	g, granted := newGroup(t), map[uint64]bool{}
	g.Net.Intercept = func(m sim.Message) bool {
		var e envelope
		var all pb.Message
		if m.Method != control.Name || m.Answer || m.From.Role == layout.Operator {
			return true
		}
		wire.Parse(m.Body, &e)
		proto.Unmarshal(e.guarded, &all)
		for _, vote := range all.GetResponses() {
			if vote.GetType() == pb.MsgPreVoteResp && !vote.GetReject() {
				granted[vote.GetTerm()] = true
			}
		}
		return false
	}
	for _, term := range []uint64{3, 2 + termLeap} {
		g.Sleep(tick)
		request, _ := proto.Marshal(&pb.Message{Responses: []*pb.Message{{
			Type: pb.MsgPreVote.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: &term, LogTerm: new(uint64(1)), Index: new(uint64(9)),
		}}})
		control.Call(t.Context(), g.Operator.Net, "a", &envelope{messages: request}, time.Second)
	}
	if g.Sleep(tick); !maps.Equal(granted, map[uint64]bool{3: true}) {
		t.Errorf("pre-votes granted, by term: %v", granted)
	}
}
