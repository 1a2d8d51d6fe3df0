package site

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// controlGroups makes named groups in version 1 of Linux's control groups, which needs root. Each lies inside the group
// that this process began in, so the machine's own limits still hold. The zero value is ready, and safe for concurrent use.
type controlGroups struct {
	mu      sync.Mutex
	homes   map[string]string    // the folder of this process's first group, by controller
	folders map[[2]string]string // by controller and group
}

// set writes a file of a group, such as "memory.limit_in_bytes". It makes the group if it must.
func (c *controlGroups) set(controller, group, file string, value any) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.folders == nil {
		c.homes, c.folders = map[string]string{}, map[[2]string]string{}
	}
	key := [2]string{controller, group}
	if c.folders[key] == "" {
		folder, err := c.create(controller, group)
		if err != nil {
			return fmt.Errorf("limiting the nodes needs root, and version 1 of Linux's control groups: %w", err)
		}
		c.folders[key] = folder
	}
	return writeValue(c.folders[key], file, value)
}

func (c *controlGroups) create(controller, group string) (string, error) {
	if c.homes[controller] == "" {
		list, err := os.ReadFile("/proc/self/cgroup")
		if err != nil {
			return "", err
		}
		_, rest, _ := strings.Cut(string(list), ":"+controller+":")
		home, _, _ := strings.Cut(rest, "\n")
		c.homes[controller] = filepath.Join("/sys/fs/cgroup", controller, home)
	}
	return os.MkdirTemp(c.homes[controller], fmt.Sprintf("keyferry-%d-%s-", os.Getpid(), group))
}

// join puts a process in a group.
func (c *controlGroups) join(controller, group string, pid int) error {
	if pid <= 0 { // to the kernel, zero is this process
		return fmt.Errorf("a process of %s is not running", group)
	}
	return c.set(controller, group, "cgroup.procs", pid)
}

// leave takes this process back to the group that it began in.
func (c *controlGroups) leave(controller string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return writeValue(c.homes[controller], "cgroup.procs", os.Getpid())
}

func writeValue(folder, file string, value any) error {
	return os.WriteFile(filepath.Join(folder, file), fmt.Append(nil, value), 0o600)
}

// Close removes the groups. Call it once their processes have stopped.
func (c *controlGroups) Close() (err error) {
	for controller := range c.homes {
		err = errors.Join(err, c.leave(controller))
	}
	for _, folder := range c.folders {
		// A node gives up its data folder, and so counts as stopped, a moment before its process has gone.
		failure := os.Remove(folder)
		for tries := 0; failure != nil && tries < 100; tries++ {
			time.Sleep(100 * time.Millisecond)
			failure = os.Remove(folder)
		}
		err = errors.Join(err, failure)
	}
	return err
}
