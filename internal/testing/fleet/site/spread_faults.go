package site

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/testing/fleet/measure"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Every machine is given the same schedule of faults before the run. Each follows the move by itself, and kills
// only its own nodes. No machine tells another what to do.

// The targets of a scheduled fault.
const (
	oldLeader    = "old-leader"
	newLeader    = "new-leader"
	voterMachine = "voter-machine" // every node on the machine of the old log's first replica
	lookupServer = "lookup-server" // the old log's first
)

var scheduledTargets = []string{oldLeader, newLeader, voterMachine, lookupServer}

// story loses a lookup server last, when the others have the least memory to spare.
const story = "30:old-leader:20s,45:new-leader:20s,60:voter-machine:20s,75:lookup-server:20s"

const (
	// A fault's period begins inFlight before the kill, since an operation counts in the second in which it was scheduled,
	// and an update takes up to that long. The period ends aftermath after the nodes are ready again.
	inFlight  = 3 * time.Second
	aftermath = 2 * time.Second
	// longestOutage is what those two leave of the longest period.
	longestOutage = measure.LongestFault - inFlight - aftermath
)

// ScheduledFault kills a target once some percentage of the labels has moved, and restarts it after a while.
type ScheduledFault struct {
	Percent float64
	Target  string
	Length  time.Duration
}

func (f ScheduledFault) String() string {
	return fmt.Sprintf("%g:%s:%v", f.Percent, f.Target, f.Length)
}

// Schedule is the faults of one run.
type Schedule []ScheduledFault

// ParseSchedule reads "story", or a list of PERCENT:TARGET:LENGTH with commas between.
func ParseSchedule(text string) (schedule Schedule, _ error) {
	if text == "story" {
		text = story
	}
	for entry := range strings.SplitSeq(text, ",") {
		parts := strings.Split(entry, ":")
		if len(parts) != 3 {
			return nil, fmt.Errorf("a fault is PERCENT:TARGET:LENGTH, not %q", entry)
		}
		percent, errPercent := strconv.ParseFloat(parts[0], 64)
		length, errLength := time.ParseDuration(parts[2])
		switch {
		case errPercent != nil || !(0 < percent && percent < 100):
			return nil, fmt.Errorf("%s: the percentage moved is between 0 and 100", entry)
		case !slices.Contains(scheduledTargets, parts[1]):
			return nil, fmt.Errorf("%s: the target is one of %v", entry, scheduledTargets)
		case errLength != nil || length <= 0 || length > longestOutage:
			return nil, fmt.Errorf("%s: the length is such as 20s, and at most %v", entry, longestOutage)
		}
		schedule = append(schedule, ScheduledFault{percent, parts[1], length})
	}
	return schedule, nil
}

// Follow makes the faults that fall on this machine, and returns once it has mended the last.
// When ctx ends it restarts at once whatever it has killed. It returns the log even beside an error.
func (m *Machine) Follow(ctx context.Context, schedule Schedule, progress io.Writer) (*measure.FaultLog, error) {
	var (
		watch   Watch
		mu      sync.Mutex
		faults  sync.WaitGroup
		failure error
	)
	m.Detach = true
	log := new(measure.FaultLog)
	for _, f := range schedule {
		log.Scheduled = append(log.Scheduled, f.String())
		if len(m.exposed(f.Target)) == 0 {
			continue
		}
		faults.Go(func() {
			made, err := m.make(ctx, &watch, f, progress)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failure = errors.Join(failure, fmt.Errorf("%v: %w", f, err))
			}
			if made != nil {
				log.Made = append(log.Made, *made)
			}
		})
	}
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { watch.Run(watching, &Site{Cluster: m.measured}) })
	faults.Wait()
	stop()
	watcher.Wait()
	return log, failure
}

// ledLog returns the log whose leader is the target, or nil for any other target.
func (m *Machine) ledLog(target string) *layout.Log {
	if i := slices.Index([]string{oldLeader, newLeader}, target); i >= 0 {
		return m.measured.Layout().Logs[i]
	}
	return nil
}

// exposed returns the nodes of this machine that a fault may kill. For a leader, those are the log's sequencers.
func (m *Machine) exposed(target string) []string {
	var names []string
	switch old := m.measured.Layout().Logs[0]; {
	case m.ledLog(target) != nil:
		names = layout.Names(m.ledLog(target).Sequencers)
	case target == lookupServer && len(old.ReadTier()) > 0:
		names = []string{old.ReadTier()[0].Process()}
	case target == voterMachine && slices.Contains(m.Nodes, old.Replicas()[0].Name):
		names = slices.Clone(m.Nodes)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(m.Nodes, name) })
}

// make waits until a fault is due, and makes it. It returns nil if it has killed nothing.
func (m *Machine) make(ctx context.Context, watch *Watch, f ScheduledFault, progress io.Writer) (*measure.MadeFault, error) {
	due := func(state *protocol.ReplicaState) bool {
		return state.Census.Labels > 0 && 100*float64(state.Census.Labels-state.Census.Live) >= f.Percent*float64(state.Census.Labels)
	}
	// A move that an earlier run has taken past the fault's share never gets the fault.
	if watch.Until(ctx, host.Forever, func(state *protocol.ReplicaState) bool { return state.Census.Labels > 0 }) != nil || due(watch.State()) || watch.Until(ctx, host.Forever, due) != nil {
		return nil, nil
	}
	names, period := m.exposed(f.Target), measure.Fault{}
	if log := m.ledLog(f.Target); log != nil {
		leader := m.leaderOfWholeLog(ctx, log)
		if !slices.Contains(names, leader) {
			return nil, nil
		}
		names, period.Leader = []string{leader}, log.Name
	}
	period.What, period.Replica = fmt.Sprintf("kill %s %v at %g%%", f.Target, names, f.Percent), period.Leader == ""
	began := time.Now()
	fmt.Fprintf(progress, "%s %s, for %v\n", began.UTC().Format(time.TimeOnly), period.What, f.Length)
	err := m.outage(ctx, names, f.Length)
	period.Span = measure.Span{From: -inFlight, To: min(time.Since(began), longestOutage) + aftermath}
	fmt.Fprintf(progress, "%s %v: the fault has ended, after %.1f s\n", time.Now().UTC().Format(time.TimeOnly), names, time.Since(began).Seconds())
	return &measure.MadeFault{Scheduled: f.String(), Began: began, Fault: period}, err
}

// leaderOfWholeLog returns "" if one of the log's sequencers does not answer. So a machine that sees
// the move a little later than the old leader's does not kill the new leader too.
func (m *Machine) leaderOfWholeLog(ctx context.Context, log *layout.Log) string {
	leader := leaderOf(ctx, m.measured, log, true)
	for _, state := range askAll(ctx, &Site{Cluster: m.measured}, protocol.SequencerStatus, log.Sequencers) {
		if state == nil {
			return ""
		}
	}
	return leader
}

// outage kills some nodes at once, restarts them after a while, and waits until they are ready.
func (m *Machine) outage(ctx context.Context, names []string, length time.Duration) error {
	err := host.Each(host.OS{}, len(names), len(names), func(i int) error { return m.Kill(names[i]) })
	_ = host.Sleep(ctx, host.OS{}, length) // the end of ctx only shortens the outage
	if err := errors.Join(err, m.Cluster.Start(context.WithoutCancel(ctx), names...)); err != nil {
		return err
	}
	return m.WaitReady(ctx, names...)
}
