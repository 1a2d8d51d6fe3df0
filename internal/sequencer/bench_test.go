package sequencer_test

import (
	"context"
	"log/slog"
	"net"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sim"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// BenchmarkSubmit offers writes of 450 bytes, in batches of 1,000, to five sequencers with real
// TLS sockets and disks, while three cells pull and vote. All are in this process: in a CPU
// profile, the label "node" tells them apart. Use -benchtime 1500x or more, to take in trimming.
func BenchmarkSubmit(b *testing.B) {
	const batch, writers = 1000, 8
	log := newLayout(5)
	rig := newRealRig(b, log)
	for _, n := range log.Sequencers {
		rig.start(n, func(ctx context.Context, env *role.Env) error {
			rig.must(sequencer.Init(env.Disk, sequencer.Genesis{Log: log}))
			return sequencer.Run(ctx, env, key)
		})
	}
	for _, n := range log.Replicas() {
		v := &voter{t: b, Machine: &sim.Machine{Identity: n.Identity}, store: newStore(sequencer.Genesis{}), all: new([]*voter), patience: 5 * time.Second}
		rig.start(n, v.run)
	}
	operator, names := rig.connect(layout.Identity{Name: "operator", Role: layout.Operator}), layout.Names(log.Sequencers)
	var leader rpc.Rotation
	size := func() kt.Size {
		for ; ; time.Sleep(10 * time.Millisecond) {
			if promise, err := protocol.Lease.CallAny(b.Context(), operator, &leader, names, &rpc.None{}, time.Second); err == nil {
				return promise.Size
			}
		}
	}
	submit := func(first uint64) error {
		writes, checked, value := make(protocol.Writes, batch), size(), make([]byte, 115)
		for i := range writes {
			writes[i] = labelWrite(first+uint64(i), checked, value)
			writes[i].Steps = []kt.Step{{Proof: value[:80]}, {Proof: value[:80]}}
		}
		_, err := protocol.Submit.CallAny(b.Context(), operator, &leader, names, &writes, 5*time.Second)
		return err
	}
	size()
	b.ResetTimer()
	var next atomic.Uint64
	var running sync.WaitGroup
	for range writers {
		running.Go(func() {
			for i := next.Add(1); i <= uint64(b.N); i = next.Add(1) {
				for submit(i*batch) != nil {
					time.Sleep(50 * time.Millisecond)
				}
			}
		})
	}
	running.Wait()
	b.ReportMetric(float64(b.N*batch)/b.Elapsed().Seconds(), "writes/s")
	b.ReportMetric(float64(size())/b.Elapsed().Seconds(), "heads/s")
}

// realRig runs nodes on the real host.
type realRig struct {
	*testing.B
	cluster   *layout.Cluster
	authority *pki.Authority
	listeners map[string]net.Listener
}

func newRealRig(b *testing.B, log *layout.Log) *realRig {
	r := &realRig{B: b, cluster: &layout.Cluster{Logs: []*layout.Log{log}}, listeners: map[string]net.Listener{}}
	pair, err := pki.NewAuthority([32]byte{})
	r.must(err)
	r.authority, err = pki.ParseAuthority(pair)
	r.must(err)
	for _, n := range r.cluster.Nodes() {
		r.listeners[n.Name], err = net.Listen("tcp", "127.0.0.1:0")
		r.must(err)
	}
	return r
}

func (r *realRig) must(err error) {
	if err != nil {
		r.Error(err)
	}
}

func (r *realRig) credentials(id layout.Identity) func() *pki.Credentials {
	pair, err := r.authority.Issue(id, "")
	r.must(err)
	credentials, err := pki.ParseCredentials(pair, r.authority.Certificate())
	r.must(err)
	return func() *pki.Credentials { return credentials }
}

func (r *realRig) connect(id layout.Identity) rpc.Network {
	client := rpc.NewClient(r.credentials(id), func(node string) string { return r.listeners[node].Addr().String() })
	r.Cleanup(client.Close)
	return client
}

func (r *realRig) start(n *layout.Node, program sim.Program) {
	env := &role.Env{
		Self: n.Identity, Host: host.OS{}, Disk: host.Dir(r.TempDir()), Net: r.connect(n.Identity),
		Mux: &rpc.Mux{Log: n.Log}, Layout: func() *layout.Cluster { return r.cluster }, Logger: slog.New(slog.DiscardHandler),
		Scheduler: admission.New(host.OS{}, 1, admission.Unlimited),
	}
	server := &rpc.Server{Mux: env.Mux, Credentials: r.credentials(n.Identity), Node: r.cluster.Node, Logger: env.Logger}
	var running sync.WaitGroup
	pprof.Do(r.Context(), pprof.Labels("node", n.Name), func(ctx context.Context) {
		running.Go(func() { server.Serve(ctx, r.listeners[n.Name]) })
		running.Go(func() { r.must(program(ctx, env)) })
	})
	r.Cleanup(running.Wait)
}
