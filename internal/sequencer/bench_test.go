package sequencer_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/serve/cell"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

var (
	cpus     = flag.String("cpus", "0-1 2-3 4-5", "for BenchmarkFullSize: each sequencer's processors, as taskset takes them")
	moveRate = flag.Int("move-rate", 40_000, "for BenchmarkFullSize: the labels that movers offer each second")
)

// BenchmarkFullSize gives sequencers, each a process on its own processors, the work of a full-size move.
// They take 3,000 updates a second and the movers' batches, and feed 27 voters and 14 lookup servers.
// Those follow the log with the real code, but store nothing. One sequencer is restarted first, as in any long run.
// An iteration is a second: use -benchtime 60x.
func BenchmarkFullSize(b *testing.B) {
	if b.N == 1 {
		return // the trial run
	}
	r := newRig(b, fullSizeLayout(len(strings.Fields(*cpus))))
	for i := range r.log.Sequencers {
		r.startSequencer(i)
	}
	var followers []*follow.Follower
	for _, n := range slices.Concat(r.log.Replicas(), r.log.Lookups) {
		followers = append(followers, r.startFollower(n))
	}
	for r.status().Head.Size == 0 {
		protocol.Vouch.CallAny(r.Context(), r.operator, new(rpc.Rotation), layout.Names(r.log.Sequencers), new(kt.Size), time.Second)
		time.Sleep(100 * time.Millisecond)
	}
	awaitHeads := func(size kt.Size) {
		for _, f := range followers {
			for f.State().Head.Size < size {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
	awaitHeads(2)
	r.stopSequencer(0)
	awaitHeads(4)
	r.startSequencer(0)
	awaitHeads(7)

	var moved, updated, leased stopwatch
	voters, before, usedBefore := followers[:len(r.log.Replicas())], r.status(), r.usage()
	ctx, stop := context.WithTimeout(b.Context(), time.Duration(b.N)*time.Second)
	defer stop()
	var load sync.WaitGroup
	for _, f := range voters {
		load.Go(func() { moved.repeat(ctx, *moveRate/len(voters), 500, func(n int) error { return r.write(ctx, f, n) }) })
		load.Go(func() { updated.repeat(ctx, 3000/len(voters), 9, func(n int) error { return r.write(ctx, f, n) }) })
	}
	for _, f := range followers[len(voters):] {
		load.Go(func() { leased.repeat(ctx, 100, 1, func(int) error { _, err := f.ReadIndex(ctx); return err }) })
	}
	load.Wait()

	after, seconds := r.status(), float64(b.N)
	b.ReportMetric(float64(after.Term-before.Term), "elections")
	b.ReportMetric(float64(after.Head.Size-before.Head.Size)/seconds, "heads/s")
	b.ReportMetric(float64(moved.done)/seconds, "labels/s")
	b.ReportMetric(float64(updated.done)/seconds, "updates/s")
	b.ReportMetric(updated.p99(), "update-p99-ms")
	b.ReportMetric(leased.p99(), "lease-p99-ms")
	b.ReportMetric(float64(leased.failed), "leases-failed")
	for i, used := range r.usage() {
		b.Logf("%s (leads: %v) used %.2f cores and sent %.0f MB/s", r.log.Sequencers[i].Name, r.log.Sequencers[i].Name == after.Leader,
			(used.seconds-usedBefore[i].seconds)/seconds, (used.sent-usedBefore[i].sent)/seconds/1e6)
	}
}

func fullSizeLayout(sequencers int) *layout.Log {
	const replicas, lookups = 9, 14
	log := newLayout(sequencers)
	log.PartitionBits = 8
	for _, c := range log.Cells {
		c.Replicas = nil
		for i := range replicas {
			n := node(fmt.Sprint(c.Name, "-", i), layout.Replica)
			n.Partitions = epoch.Range{First: epoch.Partition(256 * i / replicas), End: epoch.Partition(256 * (i + 1) / replicas)}
			c.Replicas = append(c.Replicas, n)
		}
	}
	for i := range lookups {
		n := node(fmt.Sprint("lookup-", i), layout.Lookup)
		n.Partitions = log.PartitionBits.All()
		log.Lookups = append(log.Lookups, n)
	}
	return log
}

// stopwatch times calls that are made at a steady rate.
type stopwatch struct {
	mu           sync.Mutex
	took         []time.Duration
	done, failed int
}

// repeat offers so many items a second, in batches, with at most 8 calls under way.
func (s *stopwatch) repeat(ctx context.Context, rate, batch int, call func(batch int) error) {
	var callers sync.WaitGroup
	defer callers.Wait()
	due := time.NewTicker(time.Second * time.Duration(batch) / time.Duration(rate))
	defer due.Stop()
	for range 8 {
		callers.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case began := <-due.C:
					if err := call(batch); ctx.Err() == nil {
						s.record(time.Since(began), batch, err)
					}
				}
			}
		})
	}
	<-ctx.Done()
}

func (s *stopwatch) record(took time.Duration, batch int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.took = append(s.took, took)
	if err == nil {
		s.done += batch
	} else {
		s.failed += batch
	}
}

func (s *stopwatch) p99() float64 {
	slices.Sort(s.took)
	return s.took[len(s.took)*99/100].Seconds() * 1000
}

// write submits new labels, of about 450 bytes each, with the limits that a replica gives such a batch.
func (r *rig) write(ctx context.Context, f *follow.Follower, n int) error {
	writes, value, limit := make(protocol.Writes, n), make([]byte, 115), 600*time.Millisecond
	for i := range writes {
		writes[i] = labelWrite(r.labels.Add(1), f.State().Head.Size, value)
		writes[i].Steps = []kt.Step{{Proof: value[:80]}, {Proof: value[:80]}}
	}
	if n > 64 {
		limit = 2 * time.Second
	}
	_, err := follow.ToLeader(ctx, f, protocol.Submit, &writes, limit)
	return err
}

// hollow is a follow.Storage and its store, which takes a while over each epoch and votes for empty partitions.
type hollow struct {
	ctx      context.Context
	env      *role.Env
	follower *follow.Follower
	share    *epoch.Share
	cursor   epoch.Cursor
	chain    kt.Hash
	head     atomic.Pointer[epoch.Head]
}

func (h *hollow) Open() (follow.Store, error)              { return h, nil }
func (h *hollow) Copy(context.Context, *layout.Cell) error { return follow.ErrCannotCopy }
func (h *hollow) Share() *epoch.Share                      { return h.share }
func (h *hollow) Range() epoch.Range                       { return h.follower.Place().Self.Partitions }
func (h *hollow) FeedRange() epoch.Range                   { return h.Range() }
func (h *hollow) Cursor() epoch.Cursor                     { return h.cursor }
func (h *hollow) Chain() kt.Hash                           { return h.chain }
func (h *hollow) Head() *epoch.Head                        { return h.head.Load() }
func (h *hollow) Log() kt.LogReader                        { return nil }
func (h *hollow) Err() error                               { return nil }
func (h *hollow) Run(context.Context) error                { return nil }
func (h *hollow) Close() error                             { return nil }

func (h *hollow) Confirm(head *epoch.Head) error {
	h.cursor.Heads++
	h.head.Store(head)
	return nil
}

func (h *hollow) Apply(e *epoch.Epoch) error {
	time.Sleep(150 * time.Millisecond)
	h.cursor.Epochs++
	h.chain = e.Chain()
	size, ballot := h.cursor.Epochs, &protocol.Ballot{Cell: h.follower.Place().Own().Name, Chain: h.chain, Range: e.Range, States: make([]epoch.State, e.Range.Len())}
	go func() {
		for h.share == nil && h.ctx.Err() == nil && h.follower.State().Head.Size < size {
			roster := incarnation.New(h.env, "incarnation") // as the follower has stored it
			roster.Load()
			ballot.Incarnation = roster.Stamp().Known[h.env.Self.Name]
			follow.ToLeader(h.ctx, h.follower, protocol.Vote, ballot, 500*time.Millisecond)
			time.Sleep(200 * time.Millisecond)
		}
	}()
	return nil
}

// rig runs one log on real sockets and disks.
type rig struct {
	*testing.B
	log       *layout.Log
	listeners map[string]*net.TCPListener
	folder    string
	processes []*exec.Cmd
	operator  rpc.Network
	labels    atomic.Uint64
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newRig(b *testing.B, log *layout.Log) *rig {
	r := &rig{B: b, log: log, listeners: map[string]*net.TCPListener{}, folder: b.TempDir(), processes: make([]*exec.Cmd, len(log.Sequencers))}
	for _, n := range slices.Concat(log.Sequencers, log.Replicas(), log.Lookups) {
		r.listeners[n.Name] = must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		n.Address = r.listeners[n.Name].Addr().String()
	}
	env, _ := realEnv(log, layout.Identity{Name: "operator", Role: layout.Operator})
	r.operator = env.Net
	b.Cleanup(func() {
		for i := range r.processes {
			r.stopSequencer(i)
		}
	})
	return r
}

func realEnv(log *layout.Log, self layout.Identity) (*role.Env, *rpc.Server) {
	cluster, authority := &layout.Cluster{Logs: []*layout.Log{log}}, must(pki.ParseAuthority(must(pki.NewAuthority([32]byte{}))))
	issued := must(pki.ParseCredentials(must(authority.Issue(self, "")), authority.Certificate()))
	credentials := func() *pki.Credentials { return issued }
	env := &role.Env{
		Self: self, Host: host.OS{}, Net: rpc.NewClient(credentials, func(name string) string { return cluster.Node(name).Address }),
		Mux: &rpc.Mux{Log: log.Name}, Layout: func() *layout.Cluster { return cluster }, Logger: slog.New(slog.DiscardHandler),
		Scheduler: admission.New(host.OS{}, 2, admission.Unlimited),
	}
	return env, &rpc.Server{Mux: env.Mux, Credentials: credentials, Node: cluster.Node, Logger: env.Logger}
}

func (r *rig) startFollower(n *layout.Node) *follow.Follower {
	env, server := realEnv(r.log, n.Identity)
	env.Disk = host.Dir(r.TempDir()) // for its incarnation
	store := &hollow{ctx: r.Context(), env: env}
	if n.Role == layout.Lookup {
		store.share = new(epoch.Share)
		for p, holders := range r.log.LookupHolders() {
			if slices.Contains(holders, n) {
				store.share.Partitions = append(store.share.Partitions, epoch.Partition(p))
			}
		}
	}
	store.follower = follow.New(env, cell.Locate(env), follow.Options{Configuration: config, Storage: store})
	go server.Serve(r.Context(), r.listeners[n.Name])
	go store.follower.Run(r.Context())
	r.Cleanup(env.Net.(*rpc.Client).Close)
	return store.follower
}

// child is what a sequencer's process is told, in the variable childVariable.
type child struct {
	Log    *layout.Log
	Index  int
	Folder string
}

const childVariable = "KEYFERRY_BENCH_SEQUENCER"

func TestMain(m *testing.M) {
	var c child
	if json.Unmarshal([]byte(os.Getenv(childVariable)), &c) != nil {
		os.Exit(m.Run())
	}
	debug.SetGCPercent(400) // as a node does
	env, server := realEnv(c.Log, c.Log.Sequencers[c.Index].Identity)
	env.Disk = host.Dir(c.Folder)
	go server.Serve(context.Background(), must(net.FileListener(os.NewFile(3, "listener"))))
	go func() {
		os.Stdin.Read(make([]byte, 1)) // until the benchmark has gone
		os.Exit(1)
	}()
	panic(sequencer.Run(context.Background(), env, key))
}

func (r *rig) startSequencer(i int) {
	c := child{r.log, i, fmt.Sprint(r.folder, "/", i)}
	if os.Mkdir(c.Folder, 0o700) == nil {
		must(0, sequencer.Init(host.Dir(c.Folder), sequencer.Genesis{Log: r.log}))
	}
	socket := must(r.listeners[r.log.Sequencers[i].Name].File())
	defer socket.Close()
	p := exec.Command("taskset", "-c", strings.Fields(*cpus)[i], os.Args[0])
	p.Env, p.ExtraFiles, p.Stderr = append(os.Environ(), childVariable+"="+string(must(json.Marshal(c)))), []*os.File{socket}, os.Stderr
	must(p.StdinPipe())
	r.processes[i] = must(p, p.Start())
}

func (r *rig) stopSequencer(i int) {
	r.processes[i].Process.Signal(syscall.SIGKILL)
	r.processes[i].Wait()
}

func (r *rig) status() *protocol.SequencerState {
	return must(protocol.SequencerStatus.CallAny(r.Context(), r.operator, new(rpc.Rotation), layout.Names(r.log.Sequencers), &rpc.None{}, 5*time.Second))
}

type usage struct{ seconds, sent float64 }

// usage reads what Linux has counted. Sockets are written with write, and the disk with pwrite, which also counts as written to storage.
func (r *rig) usage() (each []usage) {
	for _, p := range r.processes {
		read := func(file string, field int) (n float64) {
			fmt.Sscan(strings.Fields(string(must(os.ReadFile(fmt.Sprint("/proc/", p.Process.Pid, "/", file)))))[field], &n)
			return n
		}
		const userTicks, systemTicks, written, stored = 13, 14, 3, 11
		each = append(each, usage{(read("stat", userTicks) + read("stat", systemTicks)) / 100, read("io", written) - read("io", stored)})
	}
	return each
}
