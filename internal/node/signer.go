package node

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/role"
)

// A server needs its signer only to start, so nothing but a rehearsal shows that the signer has stopped working.
const (
	// rehearsalSpacing is how often a log's key service hears from one of its servers, however many there are.
	rehearsalSpacing = 2 * time.Second
	// One server rehearses at most this often, and again within slowestRetrial of a failure.
	fastestRehearsal, slowestRetrial = 10 * time.Second, 2 * time.Minute
)

// rehearsingStart has a server unwrap its keys from time to time while it runs, if its log has a signer.
func (s *service) rehearsingStart(folder *deploy.Folder, env *role.Env, held deploy.LogKeys) *service {
	if folder.Signer(env.Self.Log) == "" {
		return s
	}
	run := s.run
	s.run = func(ctx context.Context) error {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		go s.rehearse(ctx, folder, env, held)
		return run(ctx)
	}
	return s
}

func (s *service) rehearse(ctx context.Context, folder *deploy.Folder, env *role.Env, held deploy.LogKeys) {
	for log := env.Log(); log != nil; log = env.Log() {
		pause := max(fastestRehearsal, time.Duration(len(log.Replicas())+len(log.Lookups))*rehearsalSpacing)
		if s.lacksSigner.Load() {
			pause = min(pause, slowestRetrial)
		}
		if host.Sleep(ctx, env.Host, pause) != nil {
			return
		}
		_, err := folder.Unwrap(ctx, log, held)
		if lacked := s.lacksSigner.Swap(err != nil); err != nil && !lacked && ctx.Err() == nil {
			env.Logger.Warn("this server could not start again, since its signer fails", "error", err)
		}
	}
}
