package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// ErrUnwitnessed reports a log that cannot start until the operator vouches for it.
var ErrUnwitnessed = errors.New("no witness can tell whether it was restored from a backup")

// awaitLogs is WaitReady for every node, except that it does not wait for a log that cannot start
// by itself. If vouch is set, it gives the operator's word to each leader that asks for it.
func (c *Cluster) awaitLogs(ctx context.Context, vouch bool) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(c.watchLogs(ctx, vouch)) }()
	err := c.WaitReady(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (c *Cluster) watchLogs(ctx context.Context, vouch bool) error {
	for {
		for _, log := range c.Layout().Logs {
			switch state := c.leaderState(ctx, log); {
			case state.Halted != "":
				return fmt.Errorf("log %s has halted: %s", log.Name, state.Halted)
			case state.Unwitnessed && !vouch:
				return fmt.Errorf("log %s stopped at size %d, and %w", log.Name, state.Head.Size, ErrUnwitnessed)
			case state.Unwitnessed:
				_, _ = protocol.Vouch.Call(ctx, c.Net(), state.Leader, &state.Head.Size, time.Second) // a leader that missed it asks again
			}
		}
		if err := host.Sleep(ctx, host.OS{}, 10*pollInterval); err != nil {
			return err
		}
	}
}

// versionFile marks a folder whose logs have the witnesses that their operator chose. Release 0.2.0
// wrote none, and gave a log no witness unless asked to.
const versionFile = "local.version"

func markVersion(dir string) error {
	return os.WriteFile(filepath.Join(dir, versionFile), []byte("2\n"), 0o644)
}

func predatesWitnesses(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, versionFile))
	return errors.Is(err, fs.ErrNotExist)
}

// addWitnesses gives one to each running log that has none.
func addWitnesses(spec *deploy.Spec) {
	for _, log := range spec.Logs {
		if len(log.Witnesses) == 0 && len(log.Sequencers) > 0 {
			log.Witnesses = Shape{}.witnesses(log.Name)
		}
	}
}
