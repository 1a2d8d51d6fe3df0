package node

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/auditor"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/lookup"
	"keyferry.example/keyferry/internal/model/tokenkey"
	"keyferry.example/keyferry/internal/mover"
	"keyferry.example/keyferry/internal/replica"
	"keyferry.example/keyferry/internal/retire"
	"keyferry.example/keyferry/internal/role"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/sequencer/consensus"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/serve/query"
	"keyferry.example/keyferry/internal/serve/route"
	"keyferry.example/keyferry/internal/transport/gateway"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/retry"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/internal/transport/token"
	"keyferry.example/keyferry/internal/witness"
	"keyferry.example/keyferry/kt"
)

// service is what a node needs to know of its role.
type service struct {
	run   func(context.Context) error
	ready func() bool
	// handOver, if set, passes the node's duties to a peer before it stops.
	handOver func(context.Context) error
	// A role that serves phones has these too.
	ops      []api.Op
	backend  gateway.Backend  // nil in a shared lookup server, whose instances have their own
	loading  func() bool      // may be nil
	follower *follow.Follower // of a replica, or of one log's lookup server

	lacksSigner atomic.Bool // see rehearsingStart
}

// servedOps are the operations of a log's servers.
var servedOps = api.ServerOps

func always() bool { return true }

func (n *node) newService(env *role.Env) (*service, error) {
	folder := n.folder
	env.TokenKeys = folder.NewTokenKeys()
	switch env.Self.Role {
	case layout.Sequencer:
		return sequencerService(folder, env)
	case layout.Replica:
		return replicaService(folder, env)
	case layout.Lookup:
		if env.Self.IsShared() {
			return n.sharedService(env), nil
		}
		return lookupService(folder, env, folder.Keys())
	case layout.Registrar:
		return registrarService(folder, env)
	case layout.Mover:
		return &service{run: func(ctx context.Context) error { return mover.Run(ctx, env) }, ready: always}, nil
	case layout.Auditor:
		return auditorService(folder, env)
	case layout.Witness:
		return witnessService(env), nil
	default:
		return nil, fmt.Errorf("this program has no role %q", env.Self.Role)
	}
}

func sequencerService(folder *deploy.Folder, env *role.Env) (*service, error) {
	return &service{
		run: func(ctx context.Context) error {
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			env.Host.Go(func() { sequencer.StandBy(ctx, env, folder.Net().Connect) })
			if key := folder.ServiceKey(env.Log()); key != nil {
				return sequencer.RunWithSigner(ctx, env, key)
			}
			return sequencer.Run(ctx, env, kt.NewSigningKey(env.Log().Config().Suite, folder.Keys().Signing))
		},
		handOver: func(ctx context.Context) error {
			_, err := consensus.HandOver.Call(ctx, loopback{env.Mux}, env.Self.Name, &rpc.None{}, consensus.HandOverLimit)
			return err
		},
		ready: func() bool {
			s, err := protocol.SequencerStatus.Call(context.Background(), loopback{env.Mux}, env.Self.Name, &rpc.None{}, time.Second)
			// Until it is warm, restarting the next sequencer could turn a rolling restart into a cold start.
			return err == nil && (s.Warm || s.Sealed) && !s.Recovering && s.Leader != "" && s.Halted == "" && s.Waiting == "" && !s.Signer.Troubled()
		},
	}, nil
}

// witnessService is ready once the witness holds a head and its seat. Until then, stopping the next witness would stop updates.
func witnessService(env *role.Env) *service {
	return &service{
		run: func(ctx context.Context) error { return witness.Run(ctx, env) },
		ready: func() bool {
			seen, err := protocol.WitnessStatus.Call(context.Background(), loopback{env.Mux}, env.Self.Name, &rpc.None{}, time.Second)
			return err == nil && seen.Head.Size > 0 && seen.Joined
		},
	}
}

func auditorService(folder *deploy.Folder, env *role.Env) (*service, error) {
	key, err := deploy.ReadAuditorKey(folder.Dir)
	if err != nil {
		return nil, err
	}
	a, err := auditor.New(env, key)
	if err != nil {
		return nil, err
	}
	return &service{run: a.Run, ready: a.Ready}, nil
}

// loopback is the network on which a node asks itself.
type loopback struct{ mux *rpc.Mux }

func (l loopback) Call(ctx context.Context, _, method string, request []byte, limit time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return l.mux.Serve(ctx, layout.Identity{Role: layout.Operator}, method, request)
}

// signerPatience lets a server start at the same time as its signer.
var signerPatience = retry.Policy{Pause: 250 * time.Millisecond, Patience: 5 * time.Second}

// unwrap returns a server's keys, ready for use. It cannot start without the log's signer, if there is one.
func unwrap(folder *deploy.Folder, env *role.Env, held deploy.LogKeys) (deploy.LogKeys, error) {
	ctx := context.Background()
	return retry.Do(ctx, env.Host, signerPatience, func(int) (deploy.LogKeys, error) { return folder.Unwrap(ctx, env.Log(), held) })
}

func replicaService(folder *deploy.Folder, env *role.Env) (*service, error) {
	keys, err := unwrap(folder, env, folder.Keys())
	if err != nil {
		return nil, err
	}
	plan := memoryPlan(folder.Resources(env.Self.Name))
	r, err := replica.New(env, replica.Options{
		VRFSeed: keys.VRF, Placement: keys.PlacementKey(),
		Budget: folder.Budget(env.Self.Name), Spare: plan.spare(), FileCache: plan.fileCache(host.UsableMemory()), Workers: runtime.GOMAXPROCS(0),
	})
	if err != nil {
		return nil, err
	}
	return (&service{
		run: r.Run, follower: r.Router().Follower,
		// A roll goes on to the next voter once this one is ready.
		ready: func() bool { return r.Ready() && r.Router().Follower.Uncounted() == "" },
		ops:   servedOps, backend: serverBackend(folder, env, r.Router(), r.Ready), loading: r.Router().Follower.Loading,
	}).rehearsingStart(folder, env, folder.Keys()), nil
}

func lookupService(folder *deploy.Folder, env *role.Env, held deploy.LogKeys) (*service, error) {
	keys, err := unwrap(folder, env, held)
	if err != nil {
		return nil, err
	}
	process := folder.Credentials().Identity.Name
	plan := memoryPlan(folder.Resources(process))
	s, err := lookup.New(env, lookup.Options{
		VRFSeed: keys.VRF, Placement: keys.PlacementKey(),
		Budget: plan.lookupBudget() / memoryShares(env.Layout(), process), MostCache: plan.lookupCache(), Workers: runtime.GOMAXPROCS(0),
	})
	if err != nil {
		return nil, err
	}
	return (&service{
		run: s.Run, ready: s.Ready, follower: s.Router().Follower,
		ops: servedOps, backend: serverBackend(folder, env, s.Router(), s.Ready), loading: s.Router().Follower.Loading,
	}).rehearsingStart(folder, env, held), nil
}

// mountOf returns the gateway.Config.Mount of a server that belongs to one log, or of the registrar. It answers with
// or without the log's path, so that a balancer can treat it as it does a shared lookup server.
func mountOf(log string, backend gateway.Backend) func(gateway.Address) *gateway.Mount {
	mount, path := &gateway.Mount{Backend: backend}, layout.PathOf(log)
	return func(at gateway.Address) *gateway.Mount {
		if len(at.Path) > 0 && string(at.Path) != path {
			return nil
		}
		return mount
	}
}

func backendOf(folder *deploy.Folder, router *route.Router) gateway.Backend {
	return func(ctx context.Context, request *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
		var grant query.Grant
		if pass != nil {
			grant = query.Grant{Label: pass.Label, Owner: pass.Owner, Lookups: pass.Lookups, Key: tokenkey.Use{Revision: folder.Revision(), Key: pass.Signer}}
		}
		return router.Answer(ctx, request, grant, out)
	}
}

func registrarService(folder *deploy.Folder, env *role.Env) (*service, error) {
	r, err := retire.NewRegistrar(env)
	if err != nil {
		return nil, err
	}
	keys := &registrarKeys{env: env, replicas: env.Peers()}
	phones := func(ctx context.Context, request *api.Request, pass *token.Pass, out []byte) (api.Reply, error) {
		if pass != nil {
			if err := keys.check(ctx, tokenkey.Use{Revision: folder.Revision(), Key: pass.Signer}); err != nil {
				return api.Reply{}, err
			}
		}
		reply, err := r.Answer(ctx, request)
		reply.Body = append(out, reply.Body...)
		return reply, err
	}
	return &service{run: r.Run, ready: r.Ready, ops: append([]api.Op{api.OpRoutes}, api.RegistrarOps...), backend: describingCluster(folder, phones)}, nil
}
