package node

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/lookup/shared"
	"keyferry.example/keyferry/internal/platform/pki"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/transport/gateway"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/token"
)

// sharedServer gives the instances of a shared lookup server their folders, keys and metrics, and its sockets.
type sharedServer struct {
	*shared.Server
	node    *node
	running sync.Map       // *instance by log
	idle    *gateway.Mount // of every log whose instance is not running
}

// instance is one that is running.
type instance struct {
	*service
	started time.Time
	mux     *rpc.Mux
	mount   *gateway.Mount
	metrics *prometheus.Registry
	record  loadRecord
	disks   ownDisks
}

func (n *node) sharedService(env *role.Env) *service {
	s := &sharedServer{node: n, idle: &gateway.Mount{Backend: describingCluster(n.folder, notServing)}}
	s.Server = shared.New(env, shared.Options{
		Open: s.open, Delete: n.deleteInstance,
		Stopped: func(log string) bool { return IsStopped(deploy.InstanceData(n.Data, log)) },
	})
	StopInstance.Handle(env.Mux, s.serveStop)
	n.shared = s
	return &service{run: s.Run, ready: s.Ready, ops: servedOps, loading: s.loading}
}

// open implements shared.Options.Open.
func (s *sharedServer) open(self *layout.Node, source layout.Source) (_ *shared.Instance, err error) {
	n, held := s.node, new(holdings)
	defer func() {
		if err != nil {
			held.close()
		}
	}()
	keys, net, err := n.folder.OpenInstance(self.Log)
	if err != nil {
		return nil, err
	}
	held.add(net.Close)
	i := &instance{started: time.Now(), mux: s.newMux(self.Log), metrics: prometheus.NewRegistry()}
	env := &role.Env{
		Self: self.Identity, Host: host.OS{}, Net: timedNetwork{net}, Connect: net.Connect, Mux: i.mux, Layout: source, Logger: n.Logger.With("log", self.Log), Scheduler: n.scheduler.ForLog(self.Log),
		CheckFolders: func() error { return cmp.Or(held.check(), n.checkFolders()) }, Revision: n.folder.Revision,
		Metrics: prometheus.WrapRegistererWith(prometheus.Labels{"node": self.Name, "log": self.Log}, i.metrics), TokenKeys: n.folder.NewTokenKeys(),
	}
	if env.Disk, err = takeFolder(deploy.InstanceData(n.Data, self.Log), source(), self, held); err != nil {
		return nil, err
	}
	if env.SecondDisk, err = takeFolder(n.mirrorOf(self), source(), self, held); err != nil {
		return nil, err
	}
	if i.service, err = lookupService(n.folder, env, keys); err != nil {
		return nil, err
	}
	i.disks = findOwnDisks(self, n.Data, n.mirror)
	i.mux.Refusal = i.disks.refusal
	i.mount = &gateway.Mount{Backend: i.disks.guard(i.backend), Log: self.Log, Meters: gateway.NewMeters(i.ops, env.Metrics), Loading: i.loading}
	sealed := func() bool { return i.follower.State().Sealed }
	ready := func() bool { return !i.disks.hung() && i.ready() }
	withdraw := func() { s.running.Delete(self.Log) }
	return &shared.Instance{Ready: ready, Sealed: sealed, Withdraw: withdraw, Run: func(ctx context.Context) error {
		defer held.close()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for _, disk := range i.disks {
			go disk.watch(ctx)
		}
		s.running.Store(self.Log, i)
		defer withdraw()
		return held.run(ctx, i.run)
	}}, nil
}

// newMux returns the calls that a log's instance answers even while it is not running.
func (s *sharedServer) newMux(log string) *rpc.Mux {
	mux := &rpc.Mux{Log: log}
	deploy.Vitals.Handle(mux, func(context.Context, *rpc.None) (*deploy.Usage, error) {
		i := cmp.Or(s.instance(log), &instance{metrics: prometheus.NewRegistry()})
		u, err := s.node.usage(deploy.InstanceData(s.node.Data, log), i.metrics, &i.record)
		if err == nil {
			u.Started, u.Ready, u.Idle = i.started, s.node.readyFor(log), s.Idle(log)
			u.LacksSigner = i.service != nil && i.lacksSigner.Load()
		}
		return u, err
	})
	return mux
}

// instance returns nil unless the log's is running.
func (s *sharedServer) instance(log string) *instance {
	found, _ := s.running.Load(log)
	i, _ := found.(*instance)
	return i
}

// instances yields those that are running. A nil server has none.
func (s *sharedServer) instances(yield func(*instance) bool) {
	if s != nil {
		s.running.Range(func(_, i any) bool { return yield(i.(*instance)) })
	}
}

// callee implements rpc.Server.Instance.
func (s *sharedServer) callee(name string) (*rpc.Mux, *pki.Credentials) {
	self := s.node.folder.Node(name)
	if self == nil || self.Server != s.node.self.Name {
		return nil, nil
	}
	switch i, credentials := s.instance(self.Log), s.node.folder.InstanceCredentials(self.Log); {
	case credentials == nil:
		return nil, nil
	case i == nil:
		return s.newMux(self.Log), credentials
	default:
		return i.mux, credentials
	}
}

// notServing answers for a log whose instance is not running. Phones of every release take this refusal as they
// take a closed port: they ask another server, and look for the log's archive or a recovery's notice.
func notServing(context.Context, *api.Request, *token.Pass, []byte) (api.Reply, error) {
	return api.Reply{}, api.Errorf(api.Unavailable, "this server is not serving that log")
}

// mount implements gateway.Config.Mount.
func (s *sharedServer) mount(at gateway.Address) *gateway.Mount {
	log := s.node.folder.LogAt(at.Host, at.Path, at.Piped)
	switch i := s.instance(log); {
	case i != nil && !i.disks.hung():
		return i.mount
	case log != "", len(at.Path) > 0: // the path may be of a log that a revision is about to bring
		return s.idle
	}
	return nil
}

// loading reports whether no instance has anything to answer from.
func (s *sharedServer) loading() bool {
	for i := range s.instances {
		if !i.loading() {
			return false
		}
	}
	return true
}

var instanceReady = prometheus.NewDesc("keyferry_lookup_ready", "1 if a shared lookup server is ready for a log.", []string{"node", "log"}, nil)

func (s *sharedServer) collectReadiness(metrics chan<- prometheus.Metric) {
	for _, self := range s.node.folder.Layout().Instances(s.node.self.Name) {
		metrics <- prometheus.MustNewConstMetric(instanceReady, prometheus.GaugeValue, oneIf(s.node.readyFor(self.Log)), self.Name, self.Log)
	}
}
