// Package node runs one role as a process: its sockets, its folder, its reloading and its stopping.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/transport/admission"
	"keyferry.example/keyferry/internal/transport/gateway"
	"keyferry.example/keyferry/internal/transport/incarnation"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/kt"
)

const (
	reloadInterval = 500 * time.Millisecond
	// drainLimit bounds each of the two waits of a stopping node: for phones, then for its peers.
	drainLimit = 10 * time.Second
)

// Options are the surroundings of a node. Every field may be left out.
type Options struct {
	// Data replaces the node folder's data folder.
	Data   string
	Logger *slog.Logger
	// Release is the program's, which the node reports.
	Release string
	// Linger is how long a stopping node goes on serving after it reports that it is not ready.
	Linger time.Duration
	// MemoryLimit is the memory limit of a container that the node has to itself. It replaces the cluster file's memory.
	MemoryLimit int64
	// Dial opens connections to other nodes.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Wrap is given the listeners for other nodes and for phones.
	Wrap func(l net.Listener, phones bool) net.Listener
	// Witnessed is told the size of the latest head that a witness has synced.
	Witnessed func(kt.Size)
}

type node struct {
	Options
	folder  *deploy.Folder
	self    *layout.Node // as it was at the start
	started time.Time
	memory  int64  // the most that it has been given
	mirror  string // the cluster file's mirror_data, as it was at the start

	held           *holdings
	data, overflow *host.Held // the second is nil unless the node is a replica that has one

	scheduler *admission.Scheduler
	mux       *rpc.Mux
	peers     *rpc.Server
	gateway   *gateway.Gateway // nil unless the role serves phones
	tokens    *token.Source    // likewise
	// peerHasKeys says that it lacks the token keys, and that another server which phones call has them.
	peerHasKeys atomic.Bool

	service *service
	shared  *sharedServer // nil unless the node is one
	// traffic has the gateway's metrics, metrics the role's, and process those that take system calls to read.
	traffic, metrics, process *prometheus.Registry
	stalls                    stallMeter
	record                    loadRecord
	stopping                  atomic.Bool
	forecast                  atomic.Pointer[forecast] // nil at first
}

// Run runs the node whose folder is given. When ctx ends, it finishes what it was asked and returns nil.
// A process runs only one node, which sets the Go runtime's limits.
func Run(ctx context.Context, nodeDir string, o Options) error {
	if deploy.IsEdge(nodeDir) {
		return RunEdge(ctx, nodeDir, EdgeOptions{Data: o.Data, Memory: o.MemoryLimit, Linger: o.Linger, Logger: o.Logger})
	}
	held, dataDir := new(holdings), cmp.Or(o.Data, deploy.Data(nodeDir))
	defer held.close()
	data, errData := held.open(dataDir) // before anything is read from it
	folder, err := deploy.OpenNodeFolder(nodeDir, dataDir)
	if err != nil {
		return err
	}
	defer folder.Close()
	n, err := newNode(folder, o)
	if err != nil {
		return err
	} else if errData != nil {
		return errNoDataFolder(errData)
	}
	n.held, n.data = held, data
	lock, err := Lock(n.Data)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := Claim(n.Data, folder.Layout(), n.self); err != nil {
		return err
	}
	if err := refuseSuperseded(n.Data); err != nil {
		return err
	}
	if err := n.prepareStore(); err != nil {
		return err
	}
	if err := deploy.Flush(n.Data); err != nil { // a new log's first files were copied here, not written
		return err
	}
	n.noteTrouble(folder.KeepIn(data))
	if folder.Credentials().Untimely() {
		n.Logger.Warn("this machine's clock is outside the life of the node's certificate: set the clock, or rotate the certificates")
	}
	n.limitRuntime()
	if err := n.assemble(); err != nil {
		return err
	}
	return n.run(ctx)
}

func newNode(folder *deploy.Folder, o Options) (*node, error) {
	self := folder.Node(folder.Credentials().Identity.Name)
	if self == nil {
		return nil, fmt.Errorf("%s is not a node's folder: give one of the folders under nodes/", folder.Dir)
	}
	o.Data = cmp.Or(o.Data, deploy.Data(folder.Dir))
	o.Logger = cmp.Or(o.Logger, slog.New(slog.NewTextHandler(os.Stderr, nil))).With("node", self.Name)
	if o.MemoryLimit != 0 {
		if err := folder.FitMemory(o.MemoryLimit); err != nil {
			return nil, err
		}
	}
	if o.Dial != nil {
		folder.Net().Dial = o.Dial
	}
	return &node{
		Options: o, folder: folder, self: self, started: time.Now(), mirror: folder.Resources(self.Name).MirrorData,
		mux: &rpc.Mux{Log: self.Log}, traffic: prometheus.NewRegistry(), metrics: prometheus.NewRegistry(), process: prometheus.NewRegistry(),
	}, nil
}

func (n *node) assemble() (err error) {
	var mirror host.Disk
	if !n.self.IsShared() { // each instance takes its own
		if mirror, err = takeFolder(n.mirrorOf(n.self), n.folder.Layout(), n.self, n.held); err != nil {
			return err
		}
	}
	disk, err := n.roleDisk()
	if err != nil {
		return err
	}
	n.scheduler = admission.New(host.OS{}, runtime.GOMAXPROCS(0), n.gatewayMemory()/2)
	n.scheduler.Register(n.traffic)
	incarnation.RefuseWhileStarting(n.mux) // before the role, whose own answers replace these
	n.service, err = n.newService(&role.Env{
		Self: n.self.Identity, Host: host.OS{}, Disk: disk, SecondDisk: mirror, Net: timedNetwork{n.folder.Net()}, Connect: n.folder.Net().Connect, Mux: n.mux,
		Layout: n.folder.Layout, Revision: n.folder.Revision, Logger: n.Logger, Metrics: n.metrics, Scheduler: n.scheduler, CheckFolders: n.checkFolders, Witnessed: n.Witnessed,
		Stolen: deploy.StolenTime,
	})
	if err != nil {
		return err
	}
	n.peers = &rpc.Server{Mux: n.mux, Credentials: n.folder.Credentials, Node: n.folder.Node, Logger: n.Logger, Heard: n.folder.Net().Heard}
	mount, useful := mountOf(n.self.Log, unwatched(host.Blocked).guard(n.service.backend)), n.service.ready
	if n.shared != nil {
		// One connection carries every log's requests, so it is kept while the server is ready for any.
		n.peers.Instance, mount, useful = n.shared.callee, n.shared.mount, n.shared.ReadyForAny
	}
	if n.service.ops != nil {
		n.tokens = n.newTokenSource()
		n.gateway = gateway.New(gateway.Config{
			Ops: n.service.ops, Mount: mount, Ready: func() bool { return n.open() && useful() }, Loading: n.service.loading,
			Leased:   func() bool { return n.open() && slices.ContainsFunc(n.followers(), (*follow.Follower).Unconfirmed) },
			Verifier: n.tokens.Verifier, Certificate: n.folder.WebCertificate, Origins: n.folder.Origins,
			TicketSecret: n.folder.TicketSecret, Scheduler: n.scheduler, Memory: n.gatewayMemory() / 2, Metrics: n.traffic, Logger: n.Logger,
		})
	}
	deploy.Vitals.Handle(n.mux, n.vitals)
	n.registerMetrics()
	return nil
}

// run keeps the role going under a context of its own, which outlives stop for as long as draining takes.
func (n *node) run(stop context.Context) error {
	alive, end := context.WithCancel(context.WithoutCancel(stop))
	defer end()
	tasks, ctx := errgroup.WithContext(alive)
	if err := n.followTokens(ctx); err != nil {
		return err
	}
	if err := n.listen(ctx, tasks); err != nil {
		return err
	}
	tasks.Go(func() error { return n.runRole(ctx) })
	tasks.Go(func() error { n.reload(ctx); return nil })
	tasks.Go(func() error { n.watchRoom(ctx); return nil })
	if n.gateway != nil {
		tasks.Go(func() error { n.stalls.watch(ctx); return nil })
		tasks.Go(func() error { n.recordLoad(ctx); return nil })
		tasks.Go(func() error { n.watchTokenKeys(ctx); return nil })
	}
	n.Logger.Info("started", "role", n.self.Role, "log", n.self.Log, "address", n.self.Address, "revision", n.folder.Revision())
	select {
	case <-stop.Done():
		n.drain(ctx)
	case <-ctx.Done():
	}
	end()
	return tasks.Wait()
}

func (n *node) runRole(ctx context.Context) error {
	err := n.held.run(ctx, n.service.run)
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return markIfSuperseded(n.data, err)
}

// open reports whether the process can take new callers, whatever the state of its role.
func (n *node) open() bool { return !n.stopping.Load() && n.expired() == "" }

func (n *node) ready() bool { return n.open() && n.service.ready() && !n.peerHasKeys.Load() }

func (n *node) readyFor(log string) bool {
	if n.shared != nil {
		return n.open() && n.shared.ReadyFor(log) && !n.peerHasKeys.Load()
	}
	return log == n.self.Log && n.ready()
}

// drain lets phones go first, since their requests may still need the node's peers.
func (n *node) drain(ctx context.Context) {
	n.Logger.Info("draining")
	n.stopping.Store(true)
	_ = host.Sleep(ctx, host.OS{}, n.Linger) // if ctx has ended, so do the waits below
	if n.gateway != nil {
		limited, cancel := context.WithTimeout(ctx, drainLimit)
		defer cancel()
		if err := n.gateway.Drain(limited); err != nil {
			n.Logger.Warn("cutting off unfinished requests", "error", err)
		}
	}
	n.resign(ctx)
	if n.service.handOver != nil {
		if err := n.service.handOver(ctx); err != nil {
			n.Logger.Warn("no peer took over", "error", err)
		}
	}
	limited, cancel := context.WithTimeout(ctx, drainLimit)
	defer cancel()
	n.peers.Drain(limited)
}

// followers returns the follower of each log that the process serves.
func (n *node) followers() (all []*follow.Follower) {
	if n.service.follower != nil {
		all = append(all, n.service.follower)
	}
	for i := range n.shared.instances {
		all = append(all, i.follower)
	}
	return all
}

// resign does not wait for the role's end, since a supervisor may kill a process that is slow to drain.
func (n *node) resign(ctx context.Context) {
	all := n.followers()
	_ = host.Each(host.OS{}, len(all), len(all), func(i int) error { all[i].Leave(ctx); return nil }) // each failure is logged
}

func (n *node) reload(ctx context.Context) {
	var expired string
	for host.Sleep(ctx, host.OS{}, reloadInterval) == nil {
		logged := expired
		if expired = n.expired(); expired != logged && expired != "" {
			n.Logger.Error("not ready, since a certificate has expired: renew it, or set this machine's clock right", "certificate", expired)
		}
		changed, err := n.folder.Reload()
		if n.noteTrouble(err); changed {
			n.adopt(ctx)
		}
	}
}

func (n *node) noteTrouble(reloading error) {
	if reloading != nil {
		n.Logger.Error("keeping the earlier configuration", "revision", n.folder.Revision(), "error", reloading)
	}
}

func (n *node) adopt(ctx context.Context) {
	n.Logger.Info("reloaded the configuration", "revision", n.folder.Revision())
	n.limitRuntime()
	if err := n.followTokens(ctx); err != nil {
		n.Logger.Error("keeping the earlier policy for tokens", "error", err)
	}
	now := cmp.Or(n.folder.Node(n.self.Name), new(layout.Node))
	if now.Address != n.self.Address || now.Public != n.self.Public || now.Metrics != n.self.Metrics {
		n.Logger.Warn("this node's addresses have changed: restart it")
	}
}
