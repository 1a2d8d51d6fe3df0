// Package local runs a whole deployment on this machine, one process for each node.
package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// Cluster is a deployment on this machine, whether or not its nodes are running.
type Cluster struct {
	*deploy.Folder
	// Detach lets the nodes that are started from now on outlive this process.
	Detach bool
	// Program, if set, is the keyferry that those nodes run, in place of this program.
	Program string

	exits sync.Map // by name, a channel that is closed when the process that was last started here has ended
}

// Open opens a folder that Up or Prepare made.
func Open(dir string) (*Cluster, error) {
	folder, err := deploy.Open(dir)
	if err != nil {
		return nil, err
	}
	if !Is(dir) {
		folder.Close()
		return nil, fmt.Errorf("%s was made by `keyferry init`: start and stop its nodes on their own machines", dir)
	}
	return &Cluster{Folder: folder}, nil
}

// Is reports whether a deployment's nodes are on this machine.
func Is(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, specFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// Prepare makes a deployment in a new folder, but creates no log and starts no node.
func Prepare(dir string, shape Shape) (*Cluster, error) {
	if deploy.Exists(dir) {
		return nil, fmt.Errorf("%s holds a deployment already", dir)
	}
	return found(dir, shape, deploy.Prepare)
}

type writer = func(dir string, spec *deploy.Spec, o deploy.Options) error

func found(dir string, shape Shape, write writer) (*Cluster, error) {
	if !deploy.Exists(dir) {
		if err := create(dir, shape, write); err != nil {
			return nil, err
		}
	}
	c, err := Open(dir)
	if err == nil {
		c.Detach, c.Program = shape.Detach, shape.Program
	}
	return c, err
}

// Up starts every node that is not running, and waits until all are ready. A folder that holds no
// deployment gets one of the given shape. If Up fails, it stops the nodes that it started.
func Up(ctx context.Context, dir string, shape Shape) (*Cluster, error) {
	c, err := found(dir, shape, func(dir string, spec *deploy.Spec, o deploy.Options) error {
		o.Context = ctx
		return deploy.Init(dir, spec, o)
	})
	if err != nil {
		return nil, err
	}
	if err := c.up(ctx, shape.Vouch); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// up gives the logs of an older folder their witnesses. That needs the operator's word first, since a
// new witness would take a restored log's head for its latest.
func (c *Cluster) up(ctx context.Context, vouch bool) error {
	stopped := c.stopped()
	upgrading, allStopped := predatesWitnesses(c.Dir), len(stopped) == len(c.names())
	for _, log := range c.Layout().Logs {
		if upgrading && !vouch && len(log.Witnesses) == 0 && len(log.Sequencers) > 0 {
			return fmt.Errorf("log %s is from release 0.2.0 or earlier, and %w", log.Name, ErrUnwitnessed)
		}
	}
	if allStopped { // or a running edge's ports would seem taken by a stranger
		if err := c.Stop(ctx, c.edgeFolders()...); err != nil {
			return err
		}
	}
	err := c.change(ctx, allStopped, func(spec *deploy.Spec) {
		if upgrading {
			addWitnesses(spec)
		}
	})
	if err == nil {
		err = c.ensureRecoveryKeys()
	}
	if err == nil {
		stopped = c.stopped() // the change may have added nodes
		err = c.Start(ctx)
	}
	if err == nil {
		err = c.awaitLogs(ctx, vouch)
	}
	if err == nil {
		stopped = append(stopped, c.stoppedEdges()...)
		err = c.StartEdges(ctx)
	}
	if err != nil {
		// An instance ends with its process. Stopped by itself, it would stay so when that is next started.
		started := slices.DeleteFunc(stopped, func(name string) bool { return c.instance(name) != nil })
		return errors.Join(err, c.each(started, c.Kill))
	}
	dropOldMarks()
	if upgrading {
		return markVersion(c.Dir)
	}
	return nil
}

// Down stops every edge and node, those removed from the layout included, and keeps their data.
func (c *Cluster) Down(ctx context.Context) error {
	names, err := deploy.NodeFolders(c.Dir)
	return errors.Join(err, c.Stop(ctx, c.edgeFolders()...), c.Stop(ctx, names...))
}

// Leader returns the sequencer that leads a log in the latest term.
func (c *Cluster) Leader(ctx context.Context, log string) (string, error) {
	l := c.Layout().Log(log)
	if l == nil {
		return "", fmt.Errorf("there is no log called %q", log)
	}
	leader := c.leaderState(ctx, l).Leader
	if leader == "" {
		return "", api.Errorf(api.Unavailable, "log %q has no leader", log)
	}
	return leader, nil
}

// leaderState is zero if the log has no leader.
func (c *Cluster) leaderState(ctx context.Context, l *layout.Log) protocol.SequencerState {
	states := make([]protocol.SequencerState, len(l.Sequencers)+1)
	_ = host.Each(host.OS{}, len(l.Sequencers), len(l.Sequencers), func(i int) error { // those that answer are enough
		name := l.Sequencers[i].Name
		s, err := protocol.SequencerStatus.Call(ctx, c.Net(), name, &rpc.None{}, time.Second)
		if err == nil && s.Leader == name {
			states[i] = *s
		}
		return err
	})
	return slices.MaxFunc(states, func(a, b protocol.SequencerState) int { return int(a.Term - b.Term) })
}

func (c *Cluster) names() []string { return layout.Names(c.Layout().NodesAndInstances()) }

func (c *Cluster) stopped() []string {
	return slices.DeleteFunc(c.names(), func(name string) bool { return c.PID(name) != 0 })
}

func (c *Cluster) each(names []string, do func(name string) error) error {
	return host.Each(host.OS{}, len(names), 64, func(i int) error { return do(names[i]) })
}
