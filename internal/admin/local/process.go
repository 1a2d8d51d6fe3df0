package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/node"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
)

const (
	pollInterval = 20 * time.Millisecond
	readyLimit   = 5 * time.Minute
	// stopLimit is longer than a node takes to drain.
	stopLimit = 30 * time.Second
	// portLimit is far longer than the system takes to close a dead process's sockets.
	portLimit = 5 * time.Second
)

// The methods here also take the name of an instance in a shared lookup server. Start, Stop, Kill and Wipe
// then leave the server's other instances alone. Pause and Cut strike the whole process.

// instance returns the instance with a name, or nil if the name is not an instance's.
func (c *Cluster) instance(name string) *layout.Node {
	if n := c.Node(name); n != nil && n.Server != "" {
		return n
	}
	return nil
}

func (c *Cluster) process(name string) string {
	if n := c.instance(name); n != nil {
		return n.Server
	}
	return name
}

func (c *Cluster) nodeDir(name string) string {
	if isEdge(name) {
		return filepath.Join(c.Dir, name)
	}
	return deploy.NodeFolder(c.Dir, c.process(name))
}

// Data returns a node's data folder.
func (c *Cluster) Data(name string) string {
	data := deploy.Data(c.nodeDir(name))
	if n := c.instance(name); n != nil {
		return deploy.InstanceData(data, n.Log)
	}
	return data
}

// LogFile returns the file that a node's messages are appended to.
func (c *Cluster) LogFile(name string) string { return filepath.Join(c.nodeDir(name), "node.log") }

// PID returns a node's process, or zero if it is not running.
func (c *Cluster) PID(name string) int { return node.Holder(c.Data(name)) }

// Start starts those of the named nodes that are not running, or of all nodes if none is named.
// It runs this program as `node --dir BUNDLE`. The nodes may not be ready when it returns.
func (c *Cluster) Start(ctx context.Context, names ...string) error {
	if len(names) == 0 {
		names = c.names()
	}
	processes := map[string]bool{}
	for _, name := range names {
		if processes[c.process(name)] = true; c.instance(name) == nil {
			continue
		}
		if err := node.MarkStopped(c.Data(name), false); err != nil {
			return err
		}
	}
	return c.each(slices.Sorted(maps.Keys(processes)), func(name string) error {
		if c.PID(name) != 0 {
			return nil
		}
		return c.start(ctx, name)
	})
}

func (c *Cluster) start(ctx context.Context, name string) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(c.LogFile(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(cmp.Or(c.Program, program), "node", "--dir", c.nodeDir(name))
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), nodeFolderVariable+"="+c.nodeDir(name)), log, log
	// A Ctrl-C is for the parent, which stops the nodes in order. Linux shares processors out by
	// session, so with one each they would leave a parent that generates their load a single share.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: c.Detach, Setpgid: !c.Detach}
	if !c.Detach {
		dieWithParent(cmd.SysProcAttr)
	}
	if n := c.Node(name); n != nil && n.Role == layout.Witness {
		cmd.Env = append(cmd.Env, markVariable+"="+c.markOf(n))
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	return c.awaitLock(ctx, name, cmd)
}

// awaitLock returns once a new process holds its data folder, which is how PID finds it.
func (c *Cluster) awaitLock(ctx context.Context, name string, cmd *exec.Cmd) error {
	exited := make(chan struct{})
	c.exits.Store(name, exited)
	go func() {
		_ = cmd.Wait() // its log says why it ended
		close(exited)
	}()
	for c.PID(name) == 0 {
		if err := (host.OS{}).Wait(ctx, exited, pollInterval); err == nil {
			return c.obituary(name)
		} else if !errors.Is(err, host.ErrTimeout) {
			return errors.Join(err, cmd.Process.Kill())
		}
	}
	return nil
}

// obituary explains why a node is not running. A node lets go of its folder before it says why it ends.
func (c *Cluster) obituary(name string) error {
	if exited, ok := c.exits.Load(name); ok {
		_ = host.OS{}.Wait(context.Background(), exited.(chan struct{}), stopLimit) // either way its log is all that there is
	}
	log, _ := os.ReadFile(c.LogFile(name))
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	last := lines[len(lines)-1]
	if strings.Contains(last, syscall.EADDRINUSE.Error()) {
		return fmt.Errorf("%s has stopped: another program has one of its ports: %s", name, last)
	}
	return fmt.Errorf("%s has stopped; %s ends with: %s", name, c.LogFile(name), last)
}

// WaitReady waits for the named nodes, or for all if none is named. It fails as soon as one stops.
// The witnesses restart with the rest of the folder, so it vouches for a log whose witnesses agree with its sequencers, or whose sequencers kept running.
func (c *Cluster) WaitReady(ctx context.Context, names ...string) error {
	return c.watchUntilReady(ctx, names, func(log *layout.Log, state *protocol.SequencerState) (bool, error) {
		return state.Unwitnessed && (witnessesAgree(log, state) || c.keptRunning(ctx, log)), nil
	})
}

func (c *Cluster) awaitNodes(ctx context.Context, names []string) error {
	if len(names) == 0 {
		names = c.names()
	}
	for _, name := range names { // a shared lookup server can be ready before all its logs are
		names = slices.Concat(names, layout.Names(c.Layout().Instances(name)))
	}
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	waits := make([]func(context.Context) error, len(names))
	for i, name := range names {
		waits[i] = func(ctx context.Context) error { return c.awaitReady(ctx, name) }
	}
	return host.All(ctx, host.OS{}, waits...)
}

func (c *Cluster) awaitReady(ctx context.Context, name string) error {
	for {
		if usage, err := deploy.Vitals.Call(ctx, c.Net(), name, &rpc.None{}, time.Second); err == nil && usage.Ready {
			return nil
		}
		if process := c.process(name); c.PID(process) == 0 {
			return c.obituary(process)
		}
		if err := host.Sleep(ctx, host.OS{}, 5*pollInterval); err != nil {
			return fmt.Errorf("%s is not ready (see %s): %w", name, c.LogFile(name), err)
		}
	}
}

// Stop lets the named nodes drain, and returns once they have ended.
// Any that is left when ctx ends, or after half a minute, is killed.
func (c *Cluster) Stop(ctx context.Context, names ...string) error {
	ctx, cancel := context.WithTimeout(ctx, stopLimit)
	defer cancel()
	return c.each(names, func(name string) error {
		if c.end(ctx, name, syscall.SIGTERM, syscall.SIGCONT) != nil {
			return c.Kill(name)
		}
		return nil
	})
}

// Kill ends a node as a crash would, and returns once it has ended.
func (c *Cluster) Kill(name string) error {
	ctx, cancel := context.WithTimeout(context.Background(), stopLimit)
	defer cancel()
	return c.end(ctx, name, syscall.SIGKILL)
}

func (c *Cluster) end(ctx context.Context, name string, signals ...syscall.Signal) error {
	if c.instance(name) != nil {
		return cmp.Or(node.MarkStopped(c.Data(name), true), c.awaitEnd(ctx, name))
	}
	if c.PID(name) == 0 {
		return nil
	}
	for _, s := range signals {
		_ = c.signal(name, s) // it may have ended already, and the wait below tells
	}
	if err := c.awaitEnd(ctx, name); err != nil {
		return err
	}
	c.awaitPorts(name)
	return nil
}

func (c *Cluster) awaitEnd(ctx context.Context, name string) error {
	for c.PID(name) != 0 {
		if err := host.Sleep(ctx, host.OS{}, pollInterval); err != nil {
			return fmt.Errorf("%s is still running: %w", name, err)
		}
	}
	return nil
}

// awaitPorts lets a node start again at once. A process that is killed loses its lock before its sockets.
func (c *Cluster) awaitPorts(name string) {
	n := c.Node(name)
	if e := c.LocalEdges()[name]; e != nil {
		n = &layout.Node{Public: e.Public, Metrics: e.Metrics}
	}
	if n == nil {
		return
	}
	taken := func(address string) bool { return address != "" && !free(address) }
	for began := time.Now(); slices.ContainsFunc([]string{n.Address, n.Public, n.Metrics}, taken) && time.Since(began) < portLimit; {
		time.Sleep(pollInterval)
	}
}

func (c *Cluster) signal(name string, s syscall.Signal) error {
	pid := c.PID(name)
	if pid <= 0 {
		return fmt.Errorf("%s is not running", name)
	}
	return syscall.Kill(pid, s)
}

// Pause freezes a node until Resume.
func (c *Cluster) Pause(name string) error { return c.signal(name, syscall.SIGSTOP) }

// Resume wakes a paused node.
func (c *Cluster) Resume(name string) error { return c.signal(name, syscall.SIGCONT) }

// Wipe kills a node and gives it an empty disk.
func (c *Cluster) Wipe(name string) error {
	if c.Node(name) == nil {
		return fmt.Errorf("there is no node called %q", name)
	}
	if err := c.Kill(name); err != nil {
		return err
	}
	data := c.Data(name)
	return errors.Join(os.RemoveAll(data), os.Mkdir(data, 0o700))
}
