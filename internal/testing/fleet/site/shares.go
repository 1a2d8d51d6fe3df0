package site

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"time"
)

const (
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
	controlGroups
	// Period, if set, replaces quotaPeriod.
	Period time.Duration
}

// Join puts a process in a group.
func (s *Shares) Join(group string, pid int) error {
	return errors.Join(s.set("cpu", group, "cpu.shares", quotaWeight), s.join("cpu", group, pid))
}

// JoinSelf gives this process the weight of a group for each of its cores, and no limit. Otherwise the held nodes,
// and whatever else runs on the machine, would make it send late and see time-outs that no server caused.
func (s *Shares) JoinSelf() error {
	const group = "generator"
	return errors.Join(s.set("cpu", group, "cpu.shares", quotaWeight*runtime.GOMAXPROCS(0)), s.join("cpu", group, os.Getpid()))
}

// Hold gives a group so much processor time.
func (s *Shares) Hold(group string, cores float64) error {
	period := max(cmp.Or(s.Period, quotaPeriod), time.Duration(float64(leastQuota)/cores))
	quota := max(leastQuota, time.Duration(cores*float64(period)))
	return errors.Join(s.set("cpu", group, "cpu.cfs_period_us", period.Microseconds()), s.set("cpu", group, "cpu.cfs_quota_us", quota.Microseconds()))
}

// Lift lets a group use any processor time.
func (s *Shares) Lift(group string) error { return s.set("cpu", group, "cpu.cfs_quota_us", -1) }

// Pin keeps every thread of a process on some processors.
func Pin(pid int, processors []uint64) error {
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(processors), "[]"), " ", ",")
	if out, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", list, strconv.Itoa(pid)).CombinedOutput(); err != nil {
		return fmt.Errorf("keeping process %d on processors %s: %w: %s", pid, list, err, out)
	}
	return nil
}
