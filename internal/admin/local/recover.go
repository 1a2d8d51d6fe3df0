package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A local cluster has nowhere offline to keep recovery keys, so they lie in its folder.
const (
	recoveryKeys      = 3
	recoveryThreshold = 2
)

func (c *Cluster) recoveryKeyFile(i int) string {
	return filepath.Join(c.Dir, deploy.RecoveryDir, fmt.Sprintf("local-%d.key", i+1))
}

// ensureRecoveryKeys gives the cluster recovery keys, unless its operator has chosen some.
func (c *Cluster) ensureRecoveryKeys() error {
	current, err := deploy.ReadRecovery(c.Dir)
	if err != nil || len(current.Keys) > 0 {
		return err
	}
	logs := c.Layout().Logs
	hybrid := logs[len(logs)-1].Suite() == kt.Ed25519MLDSA44
	for i := range recoveryKeys {
		_, err := deploy.ReadRecoveryKey(c.recoveryKeyFile(i))
		if errors.Is(err, fs.ErrNotExist) {
			_, err = deploy.NewRecoveryKey(c.recoveryKeyFile(i), hybrid)
		}
		if err != nil {
			return err
		}
	}
	keys, err := c.RecoveryKeys()
	if err != nil {
		return err
	}
	trusted := chain.RecoveryKeys{Threshold: recoveryThreshold}
	for _, key := range keys {
		trusted.Keys = append(trusted.Keys, key.Public())
	}
	return c.ChangeRecovery(func(r *deploy.Recovery) { r.RecoveryKeys = trusted })
}

// RecoveryKeys returns those of the keys that Up made which are still in the folder.
func (c *Cluster) RecoveryKeys() (keys []*deploy.RecoveryKey, _ error) {
	for i := range recoveryKeys {
		key, err := deploy.ReadRecoveryKey(c.recoveryKeyFile(i))
		if err == nil {
			keys = append(keys, key)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return keys, nil
}

// Working reports whether a log has a leader that has not halted, can sign, and waits for nothing.
func (c *Cluster) Working(ctx context.Context, log *layout.Log) bool {
	state := c.leaderState(ctx, log)
	return state.Leader != "" && state.Halted == "" && state.Waiting == "" && !state.Signer.Failed()
}

// Restarter returns a function that starts the nodes which run now. If those are all the nodes, and every log is working,
// it also waits until they are ready, since the witnesses will have restarted with their logs.
func (c *Cluster) Restarter(ctx context.Context) func() error {
	all := layout.Names(c.Layout().NodesAndInstances())
	running := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return c.PID(name) == 0 })
	sound := len(running) == len(all) && !slices.ContainsFunc(c.Layout().Logs, func(log *layout.Log) bool { return len(log.Sequencers) > 0 && !c.Working(ctx, log) })
	return func() error {
		if len(running) == 0 {
			return nil
		}
		if err := c.Start(ctx, running...); err != nil || !sound {
			return err
		}
		return c.awaitUnrestored(ctx, running...)
	}
}

// NextLog returns the name that AddLog would give.
func (c *Cluster) NextLog() string { return Shape{}.log(len(c.Layout().Logs)).Name }

// Lacks reports whether a log is the next to be added to the cluster file. The folder may have it already, since that file is written last.
func (c *Cluster) Lacks(log string) (bool, error) {
	spec, err := deploy.ReadSpec(filepath.Join(c.Dir, specFile))
	return err == nil && Shape{}.log(len(spec.Logs)).Name == log && !slices.ContainsFunc(spec.Logs, func(l *deploy.LogSpec) bool { return l.Name == log }), err
}

// AddLog adds an empty log, with the pace of the last one, and starts no node.
func (c *Cluster) AddLog(ctx context.Context) error {
	return c.change(ctx, false, func(spec *deploy.Spec) {
		last := spec.Logs[len(spec.Logs)-1]
		next := Shape{Sequencers: len(last.Sequencers)}.log(len(spec.Logs))
		next.PartitionBits, next.Period, next.Window, next.IdleLease = last.PartitionBits, min(last.Period, deploy.MaxPeriod), last.Window, last.IdleLease
		spec.Logs = append(spec.Logs, next)
	})
}

// RunFrom stops the nodes of the logs before one, and returns once that one is ready.
func (c *Cluster) RunFrom(ctx context.Context, log string) error {
	var earlier, own []string
	for _, n := range c.Layout().NodesAndInstances() { // oldest first
		if n.Log == log {
			own = append(own, n.Name)
		} else if len(own) == 0 {
			earlier = append(earlier, n.Name)
		}
	}
	if len(own) == 0 {
		return fmt.Errorf("log %q has no nodes", log)
	}
	if err := errors.Join(c.Stop(ctx, earlier...), c.Start(ctx, own...)); err != nil {
		return err
	}
	if err := c.awaitUnrestored(ctx, own...); err != nil || len(c.stoppedEdges()) == 0 {
		return err
	}
	return c.StartEdges(ctx) // phones reach the log only through them
}

// Abandon takes the nodes of some logs out of the cluster file, and starts all that remain.
// Their data folders stay.
func (c *Cluster) Abandon(ctx context.Context, logs []string) error {
	err := c.change(ctx, false, func(spec *deploy.Spec) {
		for _, l := range spec.Logs {
			if slices.Contains(logs, l.Name) {
				l.Sealed, l.Sequencers, l.Cells, l.Movers, l.Witnesses, l.Lookups, l.Auditor = true, nil, nil, nil, nil, nil, nil
			}
		}
	}, logs...)
	if err != nil {
		return err
	}
	if err := c.Start(ctx); err != nil {
		return err
	}
	return c.awaitUnrestored(ctx)
}
