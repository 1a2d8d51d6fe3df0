package site

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"time"
)

const (
	// controlGroups is the processor controller of Linux's first version of them, which needs root.
	controlGroups = "/sys/fs/cgroup/cpu"
	// quotaPeriod is short, since a group that has used its share waits for the next period.
	quotaPeriod = 20 * time.Millisecond
	// leastQuota is the kernel's. A smaller share gets a longer period.
	leastQuota = time.Millisecond
	// quotaWeight is that of eight processes, so that a group gets its share on a busy machine too.
	quotaWeight = 8 * 1024
)

// Shares holds named groups of processes to shares of this machine's processors.
// The zero value is ready, and safe for concurrent use.
type Shares struct {
	mu      sync.Mutex
	folders map[string]string // by group
}

// Join puts a process in a group.
func (s *Shares) Join(group string, pid int) error {
	if pid <= 0 { // to the kernel, zero is this process
		return fmt.Errorf("a process of %s is not running", group)
	}
	return s.set(group, "cgroup.procs", int64(pid))
}

// ownGroup is that of this process.
const ownGroup = "generator"

// JoinSelf gives this process the weight of a group for each of its cores, and no limit. Otherwise the held nodes,
// and whatever else runs on the machine, would make it send late and see time-outs that no server caused.
func (s *Shares) JoinSelf() error {
	return errors.Join(s.set(ownGroup, "cpu.shares", quotaWeight*int64(runtime.GOMAXPROCS(0))), s.Join(ownGroup, os.Getpid()))
}

// Hold gives a group so much processor time.
func (s *Shares) Hold(group string, cores float64) error {
	period := max(quotaPeriod, time.Duration(float64(leastQuota)/cores))
	quota := max(leastQuota, time.Duration(cores*float64(period)))
	return errors.Join(s.set(group, "cpu.cfs_period_us", period.Microseconds()), s.set(group, "cpu.cfs_quota_us", quota.Microseconds()))
}

// Lift lets a group use any processor time.
func (s *Shares) Lift(group string) error { return s.set(group, "cpu.cfs_quota_us", -1) }

func (s *Shares) set(group, file string, value int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.folders == nil {
		s.folders = map[string]string{}
	}
	if s.folders[group] == "" {
		folder, err := os.MkdirTemp(controlGroups, fmt.Sprintf("keyferry-%d-%s-", os.Getpid(), group))
		if err != nil {
			return fmt.Errorf("holding nodes to shares of the processors needs root, and version 1 of Linux's control groups: %w", err)
		}
		s.folders[group] = folder
		if err := writeNumber(folder, "cpu.shares", quotaWeight); err != nil {
			return err
		}
	}
	return writeNumber(s.folders[group], file, value)
}

func writeNumber(folder, file string, value int64) error {
	return os.WriteFile(filepath.Join(folder, file), strconv.AppendInt(nil, value, 10), 0o600)
}

// Close removes the groups. Call it once their processes have stopped.
func (s *Shares) Close() (err error) {
	if s.folders[ownGroup] != "" {
		err = writeNumber(controlGroups, "cgroup.procs", int64(os.Getpid()))
	}
	for _, folder := range s.folders {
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
